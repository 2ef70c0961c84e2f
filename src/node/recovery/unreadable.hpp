// Finds the unpersisted versions that can no longer be read, and gives them up. That is for good, so a node
// that gives no answer is not taken to hold nothing, and nor is a disk that has failed.
#pragma once

#include "client/segments/survey.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Checks that segments can be read from the nodes or from the archive. Only a node that is named as stopped,
/// has been down since it was made, and does not answer, counts as holding nothing.
class ReadabilityCheck {
 public:
  /// Is called on several threads at once.
  using InArchive = std::function<bool(const std::string& object)>;
  /// Returns once the map has the change.
  using Relist = std::function<void(const commit::query::Relist&)>;

  /// `patience` is for the other nodes that do not answer. With `disks_gone`, shards that a disk cannot vouch
  /// for count as absent.
  ReadabilityCheck(client::Links& links, InArchive in_archive, Relist relist, client::Patience patience,
                   std::set<NodeId> stopped, bool disks_gone = false);

  /// These throw Lost if a segment that was added is in neither tier, and another failure if that is not
  /// known. Either way, the check can go on with other segments.
  void add(const format::SegmentRef& segment) { survey_.add(segment); }
  void settle() { survey_.settle(); }

  using Broken = std::map<format::SegmentRef, client::Survey::Finding>;
  /// Gives those that would throw Lost, with what is left of each.
  Broken find_broken(const std::vector<format::SegmentRef>& segments);

 private:
  using Findings = std::vector<client::Survey::Finding>;

  void note_nodes_up();
  void judge(Findings findings, Broken* broken);
  /// Returns the findings that are still not readable.
  Findings ask_every_holder(const Findings& earlier);
  void erase_archived(Findings& findings);
  /// Asks every node. Returns whether one had shards that the map did not show, and now does.
  bool find_unlisted(const format::SegmentRef& segment);

  client::Links& links_;
  const InArchive in_archive_;
  const Relist relist_;
  const client::Patience patience_;
  const std::set<NodeId> stopped_;
  const bool disks_gone_;
  std::set<NodeId> seen_up_;
  client::Survey survey_;
};

/// Marks as lost each unpersisted version that needs a segment which cannot be read, and adds it to
/// `lost` under its run. Throws before it gives up any if it cannot tell.
void lose_unreadable(Resources& node, const std::set<NodeId>& stopped, bool disks_gone,
                     const client::Patience& patience, std::map<std::string, std::set<VersionId>>& lost);

}  // namespace cairn::node
