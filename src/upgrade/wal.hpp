// Reads etcd's write-ahead log.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace cairn::upgrade {

/// Of two logs, Raft takes the one that ends at the greater position.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct Wal {
  struct Entry {
    std::uint64_t term = 0;
    std::string request;  ///< Empty for a change of members.
  };

  LogPosition snapshot;                    ///< The last one, taken here or sent by a leader.
  std::map<std::uint64_t, Entry> entries;  ///< Those after it, by index.
  std::uint64_t committed = 0;             ///< etcd does not sync this index, so it may be too low.

  LogPosition end() const {
    return entries.empty() ? snapshot : LogPosition{entries.rbegin()->second.term, entries.rbegin()->first};
  }
};

/// Stops at the first record that is torn or damaged, which gives the log as it once was. Throws Corrupt
/// if there is none before that, or IoError.
Wal read_wal(const std::filesystem::path& folder);

}  // namespace cairn::upgrade
