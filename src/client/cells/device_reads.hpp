// Reads into a device's memory: plain reads into the host's, some at a time, and a copy after each.
#pragma once

#include <cairn/cairn.hpp>

namespace cairn::client {

/// `plain` reads into the host's memory.
void read_to_device(const Version& plain, const DeviceCopy& copy, const std::vector<ReadRequest>& requests);
void read_to_device(const Version& plain, const DeviceCopy& copy, const std::vector<BlockRequest>& requests);
/// Returns each request's gaps.
std::vector<std::vector<Box>> read_to_device(const Array& plain, const DeviceCopy& copy,
                                             const std::vector<RegionRequest>& requests);

}  // namespace cairn::client
