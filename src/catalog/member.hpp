// The etcd process of this node.
#pragma once

#include "catalog/child.hpp"
#include "catalog/folder.hpp"
#include "catalog/gateway.hpp"

namespace cairn::catalog {

/// Make, use and destroy it on one thread. Destroying it kills the process.
class Member {
 public:
  /// What the process says about itself.
  struct Sighting {
    bool leads = false;
    std::optional<std::uint64_t> revision;  ///< From a linearizable read, so only of a voter with a quorum.
    std::optional<Roster> roster;           ///< Those seats that it has applied. A learner does not tell.
    bool lasting = false;                   ///< No crash can take it back to earlier voters than those.
  };

  /// Starts the process from its data if it has any, or else as a founder or a learner of the roster.
  Member(const ClusterConfig& config, const AddressBook& book, const Folder& folder, const Roster& roster,
         const Seat& seat);

  bool running() { return child_.running(); }
  /// Why the process ended, as far as its log tells, and where the log is.
  std::string last_words() const;
  /// Nothing if it does not answer, as before it has first caught up. Blocks for a second or two at most.
  /// `lasting` has the voters that it is known not to forget, if any.
  std::optional<Sighting> look(const Roster& lasting);
  /// Throws Unavailable if the change is refused or its outcome is unknown. Handing on the lead is only
  /// tried. `roster` is the one that the change was decided on.
  void apply(const SeatChange& change, const Roster& roster);

 private:
  Result<etcd::Json> call(const etcd::Request& request);

  const AddressBook& book_;
  Seat seat_;
  std::filesystem::path log_;
  std::uintmax_t log_start_;  ///< Where this process's output begins.
  Gateway gateway_;
  Child child_;
  etcd::Members members_;  ///< As last listed.
};

}  // namespace cairn::catalog
