// What releases 0.1.0 and 0.2.0 kept in a node's folder `catalog`: a file `memory`, and the data of an etcd
// member. An upgrade leaves that data where it is.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "upgrade/etcd_data.hpp"

namespace cairn::upgrade {

/// Whether an old release was the last to use the folder. Throws Refused if a later one than this was.
bool is_old(const std::filesystem::path& node_folder);
/// Makes that false, and has the old releases refuse the folder.
void mark_upgraded(const std::filesystem::path& node_folder);

/// A coordinator's term, and its count of writes.
using WriteNumber = std::pair<Term, std::uint64_t>;

struct OldSeat {
  NodeId node = 0;
  std::uint64_t token = 0;
  bool voter = true;
};

struct OldMember {
  Incarnation incarnation = 0;
  std::vector<OldSeat> seats;  ///< The newest that the node had heard of.
  LogPosition end;
  std::uint64_t applied = 0;
  WriteNumber last_write;
  NodeId coordinator = 0;
  KeyValues records;
};

/// Empty if the node had no member that had caught up, if no coordinator had written to it, or if its files
/// are damaged, which is logged. `trusted_term` is as for read_etcd_data. Throws IoError, or Refused for
/// records of a later release.
std::optional<OldMember> read_old_member(const std::filesystem::path& node_folder,
                                         std::uint64_t trusted_term = 0);

}  // namespace cairn::upgrade
