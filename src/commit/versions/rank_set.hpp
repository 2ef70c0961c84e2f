// The ranks of one open version: who has come, what room each has, and who has finished.
#pragma once

#include <deque>
#include <ranges>
#include <set>

#include "commit/core/party_table.hpp"
#include "commit/protocol/messages.hpp"
#include "commit/protocol/rank_bits.hpp"

namespace cairn::commit {

/// Names those of `size` ranks that are not among `present`, as in "ranks 2, 5-9". Empty if there are none.
std::string name_absent(const RankBits& present, std::uint32_t size);

class RankSet {
 public:
  struct Rank {
    PartyId party = 0;
    std::string host;
    std::uint64_t progress = 0;
    Millis progressed{0};    ///< On the version's clock.
    std::uint64_t room = 0;  ///< Used or granted.
    std::uint64_t wanted = 0;
    std::uint64_t foreseen = 0;
    std::uint64_t stored = 0;
    bool held = false;
    bool finished = false;
    bool has_keys = false;  ///< At its home.
    NodeId home = 0;
    Receipt receipt;  ///< The last that it has handed in, without its last holdings.
    std::uint64_t keys_digest = 0;
    bool queued = false;
    bool has_read = false;  ///< And has not finished. See query::HasRead.
  };

  using Numbered = std::pair<std::uint32_t, Rank>;

  explicit RankSet(std::uint32_t size) : size_(size) {}

  /// Pairs of a number and its Rank, in rising order.
  auto present() const {
    return places_ | std::views::join | std::views::filter([](std::uint32_t place) { return place != 0; }) |
           std::views::transform(
               [this](std::uint32_t place) -> const Numbered& { return ranks_[place - 1]; });
  }
  /// The same in the order in which they lie in memory, which is several times as fast to walk.
  const std::deque<Numbered>& by_arrival() const { return ranks_; }
  std::uint32_t arrived() const { return ranks_.size(); }
  /// Null unless it is present.
  const Rank* find(std::uint32_t rank) const {
    const std::uint32_t place = place_of(rank);
    return place != 0 ? &ranks_[place - 1].second : nullptr;
  }
  /// A hint for the processor's cache.
  void fetch(std::uint32_t rank) const { fetch_memory(find(rank)); }
  /// Takes in a report of a rank that no other party holds.
  void update(const Report& report, NodeId home);
  /// The home that held the rank's keys is out of touch. Returns whether it had handed them in.
  bool unfinish(std::uint32_t rank);
  bool all_have_keys() const { return with_keys_ == size_; }
  /// Tells the keys that the ranks have last handed in from any others.
  std::uint64_t keys_digest() const { return keys_digest_; }
  std::uint32_t finished() const { return finished_; }
  bool all_finished() const { return finished_ == size_; }
  /// It has no effect on a rank that is absent or has finished.
  void note_read(std::uint32_t rank);
  bool all_have_read() const { return have_read_ + finished_ == size_; }
  /// Whether the rank has nothing to do until others get further.
  bool rests(const Rank& rank) const { return rank.finished || (rank.has_read && !all_have_read()); }
  std::uint32_t resting() const { return finished_ + (all_have_read() ? 0 : have_read_); }

  /// An earlier coordinator admitted these ranks.
  void expect(const RankBits& ranks);
  /// Names the ranks that are expected but not present. Empty if there are none.
  std::string missing() const;
  /// Those that are present or expected.
  const RankBits& admitted() const { return admitted_; }
  std::uint32_t admitted_count() const { return admitted_count_; }
  /// Those of them that are new since the last call.
  RankBits take_newcomers();

  /// Whether a rank waits for nodes that are down or full.
  bool any_held() const { return held_ > 0; }
  /// Whether a rank's shards wait for their turn at the nodes.
  bool any_queued() const { return queued_ > 0; }
  Millis clock() const { return clock_; }

  std::uint64_t room() const { return room_; }
  /// For how long that has not grown, on the clock that deadlines use.
  Millis room_age() const { return clock_ - grown_; }
  /// The room that ranks are waiting for.
  std::uint64_t shortfall() const { return shortfall_; }
  /// The part of both that is only parity of stripes which were narrow because nodes were away.
  std::uint64_t surcharge() const { return surcharge_; }
  /// Whether they have asked for more since `assess`, which is given that part of it.
  bool unassessed() const { return room_ + shortfall_ > assessed_; }
  void assess(double part) {
    const std::uint64_t more = room_ + shortfall_ - assessed_;
    assessed_ += more;
    surcharge_ += static_cast<std::uint64_t>(std::min(static_cast<double>(more) * part, 0x1p62));
  }
  /// See Writing. The sums over all ranks, and the lowest rank's.
  std::uint64_t stored() const { return stored_; }
  std::uint64_t foreseen() const { return foreseen_; }
  std::uint64_t thread() const { return lowest_.second; }
  /// Meets wants in rank order while `free` lasts, and returns the ranks that got theirs.
  std::vector<std::uint32_t> grant(std::uint64_t& free);

  /// Runs the clock that deadlines use, unless the store is holding a rank back.
  void pass(Millis elapsed);
  /// The nodes have stored something, so the ranks whose shards are in line have come nearer their turn.
  void note_movement() { moved_ = clock_; }
  /// When the rank last got anything done, on that clock.
  Millis progressed(const Rank& rank) const {
    return rank.queued ? std::max(rank.progressed, moved_) : rank.progressed;
  }
  /// While this is set, the clock stands too: the ranks may be waiting for room in another version.
  void excuse(bool excused) { excused_ = excused; }
  bool excused() const { return excused_; }
  /// For how long the store has held ranks back, while they got no room and nothing was on its way to them.
  Millis standstill() const { return standstill_; }
  void end_standstill() { standstill_ = 0ms; }
  /// Names the ranks that have been absent or without progress for `limit`. Empty if there are none.
  std::string overdue(Millis limit) const;

 private:
  static constexpr std::uint32_t page_ranks = 1024;

  void admit(std::uint32_t rank);
  std::uint32_t place_of(std::uint32_t rank) const {
    const std::uint32_t page = rank / page_ranks;
    return page < places_.size() && rank % page_ranks < places_[page].size()
               ? places_[page][rank % page_ranks]
               : 0;
  }
  Rank& at(std::uint32_t rank) { return ranks_.at(place_of(rank) - 1).second; }

  std::uint32_t size_;
  std::deque<Numbered> ranks_;  ///< In the order of their arrival.
  /// By rank, its place there from 1, or 0. In pages, so that absent ranks take little memory.
  std::vector<std::vector<std::uint32_t>> places_;
  RankBits admitted_;
  std::uint32_t admitted_count_ = 0;
  std::vector<std::uint32_t> newcomers_;
  std::set<std::uint32_t> wanting_;
  std::uint32_t with_keys_ = 0;
  std::uint32_t finished_ = 0;
  std::uint32_t have_read_ = 0;
  std::uint32_t held_ = 0;
  std::uint32_t queued_ = 0;
  std::uint64_t keys_digest_ = 0;
  std::uint64_t room_ = 0;
  std::uint64_t shortfall_ = 0;
  std::uint64_t assessed_ = 0;
  std::uint64_t surcharge_ = 0;
  std::uint64_t foreseen_ = 0;
  std::uint64_t stored_ = 0;
  std::pair<std::uint32_t, std::uint64_t> lowest_{UINT32_MAX, 0};  ///< A rank and its thread.
  bool excused_ = false;
  Millis standstill_{0};
  Millis moved_{0};
  Millis grown_{0};
  Millis clock_{0};
  mutable Millis all_progressed_{0};  ///< No unfinished rank's last progress is older. It spares most scans.
};

}  // namespace cairn::commit
