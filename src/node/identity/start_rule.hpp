// Whether a node may use its folder and disks. It has no I/O; journal/node-start.md has the reasons.
#pragma once

#include <cstdint>
#include <optional>

namespace cairn::node {

/// What the marks in the folder and on the disks say.
enum class Marks : std::uint8_t {
  own,      ///< Each place is blank, or is marked as this node's of this cluster.
  lacking,  ///< A used place has none. It is damaged, or of a release up to 0.3.0.
  lost,     ///< No place has one, though every folder of this cluster was given one.
  foreign,  ///< One is another cluster's or another node's.
};

enum class Mounted : std::uint8_t {
  yes,
  no_disk,  ///< Every path for shards leads to a bare mount point.
  bare,     ///< So does the folder's, as other nodes or the archive remember.
  hiding,   ///< The folder's disk covers a later folder.
};

enum class Contents : std::uint8_t {
  blank,     ///< No node has used the folder, and the operator has not called it new.
  nameless,  ///< No place names a catalog, so none has data.
  named,
};

enum class ArchiveSays : std::uint8_t {
  nothing,
  // Of a blank folder:
  used,
  unused,           ///< This cluster may be its first.
  unused_by_other,  ///< It was prepared for a cluster of another name.
  // Of the named catalogs:
  own,
  empty,
  backup,  ///< It ends before them, in their past.
  older,   ///< It ends before them, and may be another cluster's.
  stranger,
};

/// The other nodes' answers, for a blank folder. One that was not asked counts as silent.
struct Census {
  bool served = false;      ///< One is in touch with a coordinator, so it has met every node that serves.
  bool met_any = false;     ///< One has seen a node serve.
  bool met_self = false;    ///< One has seen this node serve.
  bool any_named = false;   ///< One has a folder that names a catalog.
  std::size_t doubted = 0;  ///< They may have had a folder, and do not show one.
  std::size_t blank = 0;    ///< They wait as this node does.
};

/// The same, for named folders.
struct Votes {
  bool most_who_answer = false;  ///< At least one, and half of those with a name, agree with each name here.
  bool most_of_all = false;      ///< With this node, over half of all nodes have each name.
  bool any_nameless = false;
  bool unopposed = false;   ///< None has a name, or most agree with the latest.
  bool one_serves = false;  ///< One with the latest name has passed this rule.
};

/// The optional parts cost requests, and are gathered only when the rule asks for them.
struct Evidence {
  bool for_job = false;  ///< The cluster lives for one job, on folders that were made for it.
  Marks marks = Marks::own;
  Mounted mounted = Mounted::yes;
  Contents contents = Contents::blank;
  bool recovering = false;  ///< The operator has run `cairn recover`.
  std::optional<ArchiveSays> archive;
  std::optional<Census> census;
  std::optional<Votes> votes;
};

enum class Decision : std::uint8_t {
  serve,
  serve_as_replacement,  ///< The node may have had a folder before, and nobody has given that up.
  ask_archive,
  ask_census,
  ask_votes,
  await_mount,
  await_nodes,     ///< The folder is blank, and the return of silent nodes may end the wait.
  await_operator,  ///< It is blank, and they cannot.
  await_confirmation,
  refuse_marks,
  refuse_used_folder,
  refuse_archive,
  refuse_founding,
};

constexpr bool serves(Decision decision) { return decision <= Decision::serve_as_replacement; }

Decision judge_start(const Evidence& evidence);

}  // namespace cairn::node
