#include "node/identity/cluster_line.hpp"

#include "base/ids.hpp"
#include "base/keys.hpp"

namespace cairn::node {
namespace {

constexpr std::string_view marked_prefix = "c7-";
constexpr const char* founders_prefix = "founders/";

/// A name may have any characters, and an object's may not.
std::string founder_name(std::string_view line) {
  return founders_prefix + hex_of(hmac_sha256(line, "founder").substr(0, 8));
}

}  // namespace

std::string draw_cluster_line() { return std::string(marked_prefix) + random_token(8); }

bool is_always_marked(std::string_view line) { return line.starts_with(marked_prefix); }

void add_founder(archive::Archive& archive, std::string_view line, const archive::Patience& patience) {
  archive.put(founder_name(line), {Buffer::copy_of(bytes_of("\n"))}, patience);
}

bool awaits_other_founder(archive::Archive& archive, std::string_view line,
                          const archive::Patience& patience) {
  return !archive.size_of(founder_name(line), patience) && !archive.list(founders_prefix, patience).empty();
}

}  // namespace cairn::node
