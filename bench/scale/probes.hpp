// Clocks, and what the processes of a local cluster use.
#pragma once

#include <cairn/cairn.hpp>

#include <filesystem>

namespace cairn::scale {

double wall_s();
double thread_cpu_s();
double median(std::vector<double> values);

struct Use {
  double cpu_s = 0;
  double resident_mib = 0;
  double peak_mib = 0;
  std::size_t descriptors = 0;
};

Use own_use();
/// One for each node of the cluster that `cairn up` made in the folder.
std::vector<Use> node_use(const std::filesystem::path& cluster);
Store connect_to(const std::filesystem::path& cluster);

}  // namespace cairn::scale
