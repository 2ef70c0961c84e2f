// Quotas, and the sums of what runs take. The coordinator and `cairn du` both use these.
#pragma once

#include <cairn/status.hpp>

#include <span>

namespace cairn::commit {

/// Limits what all runs under a prefix take together. It is stored: see base/serial.hpp before changing it.
struct Quota {
  std::string prefix;
  std::optional<std::uint64_t> buffer_bytes;
  std::optional<std::uint64_t> archive_bytes;

  bool limits_any() const { return buffer_bytes || archive_bytes; }
  bool operator==(const Quota&) const = default;
};

struct RunUsage {
  std::string run;
  Usage usage;
};

void add(Usage& sum, const Usage& more);

/// In the order of their names: `under` itself, each folder just below it, and the quotas' own sums.
/// The runs must be in that order too.
std::vector<PrefixUsage> sum_by_prefix(std::span<const RunUsage> runs, std::span<const PrefixUsage> quotas,
                                       const std::string& under);

}  // namespace cairn::commit
