#include "probes.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/result.hpp"

namespace cairn::scale {
namespace {

namespace fs = std::filesystem;

double read_clock(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) fail(Errc::unavailable, "a measured process has ended");
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

Use use_of(pid_t pid) {
  clockid_t clock = 0;
  if (clock_getcpuclockid(pid, &clock) != 0) fail(Errc::unavailable, "process {} is not running", pid);
  Use use{read_clock(clock)};
  const fs::path folder = fmt::format("/proc/{}", pid);
  std::ifstream status(folder / "status");
  for (std::string word; status >> word;) {
    if (word == "VmRSS:") status >> use.resident_mib;
    if (word == "VmHWM:") status >> use.peak_mib;
  }
  use.resident_mib /= 1024;
  use.peak_mib /= 1024;
  use.descriptors = std::distance(fs::directory_iterator(folder / "fd"), {});
  return use;
}

}  // namespace

double wall_s() { return read_clock(CLOCK_MONOTONIC); }
double thread_cpu_s() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.at(values.size() / 2);
}

Use own_use() { return use_of(getpid()); }

std::vector<Use> node_use(const fs::path& cluster) {
  std::vector<Use> nodes;
  for (pid_t pid = 0; std::ifstream(cluster / fmt::format("node-{}.pid", nodes.size())) >> pid;)
    nodes.push_back(use_of(pid));
  if (nodes.empty())
    fail(Errc::invalid, "no cluster runs in {}; start one with `cairn up`", cluster.string());
  return nodes;
}

Store connect_to(const fs::path& cluster) { return Store::connect({.config = cluster / "client.toml"}); }

}  // namespace cairn::scale
