// Finds out whether this node is cut off from an archive that other nodes can use. It then leaves the
// archive's work to them at once, and status names it. An outage for all is nobody's fault.
#pragma once

#include "node/identity/own_archive.hpp"

namespace cairn::node {

/// If it does, a read that fails tells of its own pack. An archive may give sizes when it gives no bytes.
bool gives_bytes(archive::Archive& archive, const archive::Patience& patience);

/// Safe on many threads. It looks when the node starts, after a doubt, and then until the fault has ended.
class ArchiveWatch {
 public:
  struct Fault {
    std::string cause;       ///< Empty if there is none.
    bool wrong_url = false;  ///< Its archive answers, but has no entry of this cluster.
  };

  /// Asks a node whether its archive has the log up to `log_end`, or else gives a byte of that object.
  struct Probe {
    static constexpr std::uint16_t type = 143;
    using Reply = Done;

    std::uint64_t log_end = 0;
    std::string object;
    std::uint64_t offset = 0;
  };

  ArchiveWatch(Resources& node, OwnArchive& archive, net::Router& router);

  /// Some work in the archive has failed, or is slow.
  void doubt() { doubted_ = true; }
  /// Doubts after each failed read of it, since a host may find files and yet be unable to read them.
  void follow_reads(archive::Archive& archive);
  /// Tells the coordinator of a read that has failed in that way: before it returns, or else as soon as it
  /// can.
  void report(const format::SegmentRef& segment, const Status& failure);
  /// Looks at once, unless it has just done so.
  void look();
  Fault fault() const;
  /// Throws Unavailable while there is a fault.
  void demand_usable() const;
  /// Stops when a fault is found, or the node stops.
  std::stop_token until_fault() const;
  /// Whether the archive answers another node within a second.
  bool others_reach_it() { return others_pass({log_end_}); }
  /// A quick guess at a fault, which it then looks for.
  bool answers_only_others();
  void stop();

 private:
  bool has_work() const;
  bool tell(const format::SegmentRef& failed);
  void tell_untold();
  bool learn_log_end();
  void make(const Probe& probe, Millis patience);
  bool others_pass(const Probe& probe);
  Fault find_fault(const Probe& probe);
  void set(Fault fault);

  Resources& node_;
  OwnArchive& archive_;
  std::atomic<bool> doubted_ = true;

  std::mutex looking_;
  Instant next_look_;
  std::atomic<std::uint64_t> log_end_ = 0;  ///< As the coordinator last said.

  mutable std::mutex mutex_;
  Fault fault_;
  std::optional<Probe> failed_read_;
  std::set<format::SegmentRef> untold_;
  std::stop_source usable_;

  Pool answers_{4};
  Watch watch_;
};

}  // namespace cairn::node
