// A node's start: it gathers the evidence that start_rule.hpp asks for, and does as that decides. It writes
// nothing into a blank folder before then. While it waits, it answers other starting nodes, and refuses
// every other call with the reason.
#pragma once

#include "node/identity/archive_inquiry.hpp"
#include "node/identity/own_disks.hpp"
#include "node/identity/standing.hpp"

namespace cairn::node {

/// Gives the operator's word in advance. It does nothing to a folder that a node has used.
void allow_blank_folder(const std::filesystem::path& folder);

/// Keep it for as long as the node runs, since it holds the folders' locks.
class Start {
 public:
  /// `awaited` is what the node has learned that its folder lacks.
  Start(const ClusterConfig& config, NodeId self, std::optional<AwaitedMount> awaited);

  /// Returns true once the node may serve, with its folders marked. Returns false at the stop, or if a mount
  /// has changed where a path leads. Throws Refused if the node may never serve.
  bool pass(const std::stop_token& stop);
  /// These two are for after it has passed. The configuration lacks the disks that are not mounted.
  const ClusterConfig& usable_config() const { return usable_.value(); }
  OwnDisks& disks() { return disks_.value(); }

 private:
  class Lobby;

  void take_folders();
  bool paths_changed() const;
  ClusterName own_name() const;
  /// Asks few nodes first, and all only if that does not let it serve.
  Decision decide(Lobby& lobby, const std::stop_token& stop);
  Decision decide(Lobby& lobby, Peers::Whom whom, const std::stop_token& stop);
  ArchiveSays ask_archive(const std::stop_token& stop);
  Votes ask_votes(Lobby& lobby) const;
  /// Why it waits. Throws Refused if that is the decision.
  std::string explain(Decision decision, const Answers& answers) const;

  const ClusterConfig& config_;
  const NodeId self_;
  const NodeConfig& own_;
  const std::optional<AwaitedMount> awaited_;
  std::optional<OwnDisks> disks_;  ///< Empty while the folder is blank.
  OwnDisks::Claim claim_;
  std::optional<ClusterConfig> usable_;
  FolderNames names_;
  commit::Ancestors ancestors_;
  std::array<std::optional<ArchiveInquiry>, 2> inquiries_;  ///< About a blank folder, and about the names.
  ArchiveInquiry::Answer archive_;
  std::optional<Instant> asks_all_at_;
};

}  // namespace cairn::node
