#include "commit/protocol/usage.hpp"

#include <algorithm>
#include <map>

#include "commit/protocol/grant.hpp"

namespace cairn::commit {

void add(Usage& sum, const Usage& more) {
  sum.buffer_bytes += more.buffer_bytes;
  sum.archive_bytes += more.archive_bytes;
  sum.draining_bytes += more.draining_bytes;
}

std::vector<PrefixUsage> sum_by_prefix(std::span<const RunUsage> runs, std::span<const PrefixUsage> quotas,
                                       const std::string& under) {
  std::map<std::string, const PrefixUsage*> prefixes{{under, nullptr}};
  for (const PrefixUsage& quota : quotas) prefixes[quota.prefix] = &quota;
  for (const auto& [run, usage] : runs) {
    const std::size_t slash = run.find('/', under.size() + 1);
    // A quota for "ada" stands for that folder.
    if (slash != std::string::npos && covers(under, run) && !prefixes.contains(run.substr(0, slash)))
      prefixes.try_emplace(run.substr(0, slash + 1));
  }
  std::vector<PrefixUsage> sums;
  for (const auto& [prefix, quota] : prefixes) {
    PrefixUsage& sum = sums.emplace_back(quota != nullptr ? *quota : PrefixUsage{prefix});
    if (quota != nullptr) continue;
    for (auto next = std::ranges::lower_bound(runs, prefix, {}, &RunUsage::run);
         next != runs.end() && next->run.starts_with(prefix); ++next) {
      if (!covers(prefix, next->run)) continue;
      ++sum.runs;
      add(sum.usage, next->usage);
    }
  }
  return sums;
}

}  // namespace cairn::commit
