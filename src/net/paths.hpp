// The ways to a server, where it or this host has several network cards. See journal/several-links.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/config.hpp"
#include "base/ids.hpp"
#include "base/own_addresses.hpp"

namespace cairn::net {

struct Path {
  std::string from;  ///< Empty where the route chooses the card.
  std::string to;

  auto operator<=>(const Path&) const = default;
};

/// What the choice of paths depends on.
struct Cards {
  std::vector<OwnAddress> addresses;
  std::map<std::string, std::uint32_t> megabits;  ///< By interface. One that does not say counts as fast.
  std::function<std::string(const std::string&)> source_towards = cairn::source_towards;
};

/// An equal share on a card of half the speed takes no longer than everything on the faster one.
constexpr bool keeps_up(std::uint64_t megabits, std::uint64_t most) { return 2 * megabits >= most; }

/// Groups of equally good paths, the best first. A group is used only while all those before it are dead.
using Tiers = std::vector<std::vector<Path>>;
Tiers plan_paths(const Address& server, const Cards& cards);

/// The paths to one server, and which of them work. All of a process's channels share it. It has no I/O and
/// no clock, and is safe on many threads.
class Paths {
 public:
  /// `turn` decides which of equal paths comes first. `plan` is asked again now and then.
  Paths(std::function<Tiers()> plan, std::uint64_t turn) : plan_(std::move(plan)), turn_(turn) {}

  /// All, in the order in which to try them.
  std::vector<Path> in_order(Instant now);
  /// The first of those, and as many of its equals as add a card.
  std::vector<Path> best(Instant now);
  /// Whether there are better ones, dead or not.
  bool is_spare(const Path& path) const;

  /// Another path has answered, and this one has not.
  void note_lost(const Path& path, Instant now);
  /// It answers dials, but carries no large packets. So it rests much longer.
  void note_choked(const Path& path, Instant now);
  void note_answer(const Path& path, Instant now);
  /// Whether it has lost since it was last `heard`, and not merely by being slow.
  bool dead(const Path& path, Instant heard, Instant now) const;
  /// The paths that have lost, and that the caller is to try now.
  std::vector<Path> take_due(Instant now);
  /// Rises when a dead path is back, or the cards have changed.
  std::uint64_t revivals() const;

 private:
  struct Health {
    std::optional<Instant> lost;
    Instant next_try;
    std::optional<Instant> revived;
    Millis rest{};
    Millis choked_rest{};
    Instant choked_until;
  };
  /// These need the lock. The first has those that work by tier, and then the others as one more.
  Tiers sorted(Instant now);
  bool has_lost(const Path& path) const;

  const std::function<Tiers()> plan_;
  const std::uint64_t turn_;
  mutable std::mutex mutex_;
  Tiers tiers_;
  Instant planned_;
  std::map<Path, Health> health_;
  std::uint64_t revivals_ = 0;
};

/// A process's Paths, by server. Safe on many threads.
class PathBook {
 public:
  /// Null if there is only one.
  std::shared_ptr<Paths> to(const Address& server);

 private:
  struct Host;
  std::mutex mutex_;
  std::shared_ptr<Host> host_;
  std::map<Address, std::shared_ptr<Paths>> known_;
  /// Processes start at random, and take each next server by the next path.
  std::uint64_t turn_ = random_u64() / 2;
};

}  // namespace cairn::net
