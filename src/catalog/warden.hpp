// The state of one node: what it knows, its member, and the report that describes both.
#pragma once

#include "catalog/member.hpp"

namespace cairn::catalog {

/// Carries out the rules' decisions about this node. For one thread, which must outlive the member.
class Warden {
 public:
  Warden(const ClusterConfig& config, const AddressBook& book, NodeId self);

  const Report& report() const { return report_; }
  /// Why the member last failed, until one has caught up.
  const std::string& trouble() const { return trouble_; }
  /// Null unless this node's member leads.
  Member* leader() { return report_.leads ? member_.get() : nullptr; }

  /// Checks on the member, and stops it if it has died, hung or lost its data.
  void watch(const View& view);
  /// Takes the knowledge into the report, and saves it if that is due.
  void know(Knowledge knows);
  /// Does what decide_member says, and puts crowded_out into the report.
  void act(const View& view);
  /// Stops the member, and saves what is still unsaved.
  void close();

 private:
  void take_in(const Member::Sighting& sighting);
  void start(const View& view, MemberAction action);
  void stop(const std::string& why);
  void rest(const std::string& why);
  /// Returns whether it could. The disk enters the report only then.
  bool save(const Disk& disk);
  bool all_saved() const;

  const ClusterConfig& config_;
  const AddressBook& book_;
  NodeId self_;
  Folder folder_;
  Memory saved_;
  Instant next_save_;  ///< For a higher floor alone, or after a failure.
  bool save_failed_ = false;
  Report report_;

  std::unique_ptr<Member> member_;
  Roster joined_by_;
  bool caught_up_ = false;
  Instant started_;
  Instant served_until_;
  Instant hung_at_;
  Instant rest_until_;
  Millis next_rest_{};
  std::string trouble_;
};

}  // namespace cairn::catalog
