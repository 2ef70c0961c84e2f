#include "commit/protocol/needs.hpp"

#include <sstream>

#include "base/limits.hpp"

namespace cairn::commit {

std::string encode_needs(const std::set<VersionId>& versions) {
  std::string text;
  for (const VersionId version : versions) {
    if (!versions.contains(version - 1)) text += fmt::format("{}{}", text.empty() ? "" : " ", version);
    if (!versions.contains(version + 1)) text += fmt::format("-{}", version);
  }
  return text.size() < KiB ? text : fmt::format("{}-{}", *versions.begin(), *versions.rbegin());
}

std::vector<std::pair<VersionId, VersionId>> decode_needs(const std::string& text) {
  std::vector<std::pair<VersionId, VersionId>> ranges;
  std::istringstream list(text);
  VersionId first = 0;
  VersionId last = 0;
  for (char dash = 0; list >> first >> dash >> last;) ranges.emplace_back(first, last);
  return ranges;
}

}  // namespace cairn::commit
