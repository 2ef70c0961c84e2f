// Decides which versions may upload, in one pass over them in commit order. It changes nothing else.
//
// Each run has a lane. In it, a large version starts when the one before nears its end, but is held while
// that one fills the archive's link. So the link stays full, and the version that frees room first has all of
// its run's share. Small ones cost only round trips, so they go side by side in one lane for all runs.
#pragma once

#include "commit/core/drain_meter.hpp"
#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

class LanePass {
 public:
  struct Version {
    std::string_view run;
    Ledger::Run::User user;
    std::uint64_t bytes = 0;

    bool is_small() const { return bytes <= small_drain_bytes; }
  };
  struct Uploads {
    bool held = false;
    bool fails = false;  ///< For this and the rest, see Spread.
    bool keeps_failing = false;
    bool all_started = false;
    bool mostly_done = false;
  };
  enum class Turn : std::uint8_t { waits, held, uploads };
  /// How much other runs may send while this one sends so many bytes.
  using SentBeside = std::function<std::uint64_t(std::string_view run, std::uint64_t bytes)>;

  LanePass(const DrainMeter& meter, SentBeside sent_beside, std::size_t started, std::size_t nodes_down);

  /// Call it once for each version. One that has started never waits.
  Turn turn_of(const Version& version, bool started);
  /// Call it next, if that version takes a place from later ones.
  void occupy(const Version& version, const Uploads& uploads);

 private:
  struct Lane {
    std::size_t places;
    bool open = true;
    bool holds = false;
    std::uint64_t bytes = 0;
  };

  Lane& lane_of(const Version& version);
  bool leads(const Version& version);
  bool may_lead(const Version& version) const;

  const DrainMeter& meter_;
  const SentBeside sent_beside_;
  const bool tries_more_;
  std::map<std::string_view, Lane> lanes_;
  Lane small_;
  /// Those that keep failing hold places only against their own runs, whose later versions wait for them
  /// anyway.
  std::map<std::string_view, std::size_t> failing_;
  std::set<std::string_view> small_runs_;
  std::set<Ledger::Run::User> small_users_;
  std::vector<Version> leading_;
};

}  // namespace cairn::commit
