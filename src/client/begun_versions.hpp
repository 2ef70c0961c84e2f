// The highest ID that each rank in this process has begun. It outlives a Store, so that a rank which connects
// anew after an abort begins a new version. A forked child starts with none.
#pragma once

#include <cairn/types.hpp>

#include "base/config.hpp"

namespace cairn::client {

/// A view of one cluster's.
class BegunVersions {
 public:
  explicit BegunVersions(const ClientConfig& config);

  /// 0 if it has begun none.
  VersionId highest(const std::string& run, const Participant& me) const;
  void note(const std::string& run, const Participant& me, VersionId version) const;

 private:
  std::string cluster_;
};

}  // namespace cairn::client
