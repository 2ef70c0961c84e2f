#include "upgrade/summary.hpp"

#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/serial.hpp"

namespace cairn::upgrade {

Digest digest_of(const KeyValues& records) {
  Digest sum;
  for (const auto& record : records) {
    const std::string bytes = serial::encode(record);
    const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
    sum = {sum.first + hash.high64, sum.second + hash.low64};
  }
  return sum;
}

Summary summary_of(const OldMember& member) {
  return {member.incarnation, member.end, member.applied, member.last_write, digest_of(member.records)};
}

bool have_diverged(const Summaries& members, std::uint64_t term) {
  for (const auto& [one, a] : members) {
    for (const auto& [other, b] : members) {
      // The end of a later term's log may rightly differ from that of the trusted one.
      if (a.end.term > term || b.end.term > term) continue;
      if (a.applied >= b.applied && a.last_write < b.last_write) return true;
      if (a.last_write == b.last_write && a.digest != b.digest) return true;
    }
  }
  return false;
}

bool is_outvoted(const Summaries& members, const Digest& digest, WriteNumber last_write) {
  const auto all = members | std::views::values;
  if (std::ranges::count(all, digest, &Summary::digest) > 1) return false;
  std::set<Digest> seen;
  return std::ranges::any_of(all, [&](const Summary& other) {
    return other.last_write == last_write && !seen.insert(other.digest).second;
  });
}

std::optional<NodeId> choose_base(const Summaries& members, WriteNumber least) {
  const auto rank = [&](const Summaries::value_type& member) {
    const auto same = [&](const auto& other) { return other.second.digest == member.second.digest; };
    return std::pair(member.second.last_write, std::ranges::count_if(members, same));
  };
  const auto best = std::ranges::max_element(members, {}, rank);
  if (best == members.end() || best->second.last_write < least) return std::nullopt;
  return best->first;
}

}  // namespace cairn::upgrade
