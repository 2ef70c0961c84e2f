#include "client/segments/flight.hpp"

#include <algorithm>
#include <ranges>

namespace cairn::client {
namespace {

using Place = Flight::Place;
using Step = Place::Step;

// A shard that still waits this long after half were synced is offered to so many spares.
constexpr Millis detour_grace = 100ms;
constexpr std::ptrdiff_t offers_per_shard = 3;
// One that is under way is sent again after so many times the usual transfer, and this much more.
constexpr int stuck_factor = 2;
constexpr Millis stuck_grace = 200ms;
constexpr Millis own_retry = 25ms;
constexpr Millis spare_retry = 1s;
constexpr Millis failure_penalty = 2s;
// For nodes that fail this writer but not the coordinator. On a crowded host, connecting takes seconds.
constexpr Millis unreachable_grace = 3s;
constexpr std::uint32_t most_failures = 3;
// Dead nodes' slots pass on within this time. A large segment that can be read without their shards just
// sends those.
constexpr Millis stand_in_grace = 2s;

bool is_broken(const commit::ClusterMap& map, const Place& place) {
  return !map.up(place.node) || !place.failure.ok() || place.silent;
}

/// Whether the coordinator, too, has given up on it.
bool is_written_off(const commit::ClusterMap& map, const Place& place) {
  return !map.up(place.node) || (map.avoided(place.node) && !place.failure.ok());
}

bool is_unreachable(const Place& place, Instant now) {
  return place.failures >= most_failures || now - place.last_heard >= unreachable_grace;
}

}  // namespace

Flight::Flight(const Map& map, const format::SegmentRef& segment, Instant now, std::set<NodeId> shunned)
    : segment_(segment),
      shards_(segment.placement.shards()),
      seating_(segment),
      shunned_(std::move(shunned)),
      began_(now),
      last_synced_(now) {
  const auto add = [&](std::uint32_t slot) {
    places_.push_back({.slot = static_cast<std::uint8_t>(slot),
                       .node = map.node_in(segment, slot).value_or(0),
                       .since = now,
                       .last_heard = now});
  };
  for (std::uint32_t shard = 0; shard < shards_; ++shard) add(segment.slot_of(shard));
  std::ranges::for_each(map.spare_slots(segment), add);
}

std::uint32_t Flight::repeats() const {
  std::uint32_t shards = 0;
  for (std::size_t place = 0; place < places_.size(); ++place) {
    if ((sent_ >> place & 1) != 0) shards |= 1U << shard_of(place).value();
  }
  return freed_ + std::popcount(sent_) - std::popcount(shards);
}

bool Flight::is_long(Instant::duration time) const {
  return half_synced_ && time >= stuck_grace + stuck_factor * transfers_[transfers_.size() / 2];
}

bool Flight::is_stuck(const Place& place, Instant now) const {
  return place.silent || is_long(now - place.since);
}

Flight::Need Flight::need_of(const Map& map, std::uint32_t shard, Instant now) const {
  if (synced(shard)) return Need::none;
  bool stuck = false;
  for (std::size_t place = 0; place < places_.size(); ++place) {
    if (places_[place].step != Step::sending || shard_of(place) != shard) continue;
    if (map.up(places_[place].node) && !is_stuck(places_[place], now)) return Need::none;
    stuck = true;
  }
  return stuck ? Need::stuck : is_broken(map, places_[shard]) ? Need::failed : Need::waiting;
}

bool Flight::may_detour(const Map& map, std::uint32_t shard) const {
  const NodeId own = places_[shard].node;
  const bool room_is_needed = map.tight || (map.slow(own) && !map.spared(own));
  // The room of a node that is away stays the stripe's, and repair adds the shard.
  const auto is_away = [&](const Place& place) {
    return place.step != Step::synced && !place.awaits_drain && is_broken(map, place) &&
           map.write_weight(place.node, true) == commit::Weight::away;
  };
  const bool stays_out = map.tight && std::ranges::find_if(places_, is_away) == places_.begin() + shard;
  return !settled_ && !stays_out && (!room_is_needed || is_broken(map, places_[shard]));
}

std::vector<std::size_t> Flight::spares_for(const Map& map, std::uint32_t shard) const {
  std::vector<std::size_t> spares;
  const bool open = may_detour(map, shard);
  for (std::size_t place = shards_; place < places_.size(); ++place) {
    const Place& spare = places_[place];
    const std::optional<NodeId> node = map.node_in(segment_, spare.slot);
    const bool takes = open && node && map.takes_new_segments(*node) && !shunned_.contains(*node) &&
                       (!spare.called() || node == spare.node) && seating_.admits(map, spare.slot, shard);
    if (takes || (spare.step == Step::sending && shard_of(place) == shard)) spares.push_back(place);
  }
  return spares;
}

bool Flight::has_sound_spare(const Map& map, std::uint32_t shard) const {
  return std::ranges::any_of(spares_for(map, shard), [&](std::size_t place) {
    return !is_broken(map, places_[place]) && !map.slow(places_[place].node);
  });
}

std::set<std::uint32_t> Flight::guests_in_way_of(const Map& map, std::uint32_t shard) const {
  std::set<std::uint32_t> guests;
  for (std::size_t place = shards_; may_detour(map, shard) && place < places_.size(); ++place) {
    const Place& spare = places_[place];
    if (spare.step != Step::synced || !map.takes_new_segments(spare.node)) continue;
    const std::uint32_t guest = shard_of(place).value();
    const Place& own = places_[guest];
    commit::Seating freed = seating_;
    freed.seat(spare.slot, std::nullopt);
    const std::optional<NodeId> holder = map.node_in(segment_, own.slot);
    if (holder && (holder != own.node || !is_broken(map, own)) && !map.slow(*holder) &&
        map.write_weight(*holder) == commit::Weight::full && freed.admits(map, spare.slot, shard))
      guests.insert(guest);
  }
  return guests;
}

std::set<std::uint32_t> Flight::guests_to_send_home(const Map& map, Instant now) const {
  std::set<std::uint32_t> guests;
  int wanted = 0;
  for (std::uint32_t shard = 0; shard < shards_; ++shard) {
    const Place& own = places_[shard];
    if (synced(shard) && own.step == Step::sending && !is_stuck(own, now)) --wanted;
    const Need need = need_of(map, shard, now);
    const bool stranded = need != Need::none && is_broken(map, own) && !has_sound_spare(map, shard);
    if (!stranded && (need == Need::none || !is_long(now - last_synced_))) continue;
    ++wanted;
    guests.merge(guests_in_way_of(map, shard));
  }
  return wanted > 0 ? guests : std::set<std::uint32_t>();
}

void Flight::free_spares(std::uint32_t shard, Instant now) {
  for (std::size_t place = shards_; places_[shard].step == Step::synced && place < places_.size(); ++place) {
    Place& spare = places_[place];
    if (spare.step != Step::synced || shard_of(place) != shard) continue;
    seating_.seat(spare.slot, std::nullopt);
    spare.step = Step::idle;
    spare.since = last_synced_ = now;
    sent_ &= ~(1U << place);
    ++freed_;
  }
}

// Nobody knows which of the waiting shards' nodes will be the last. So a spare that took one of many would
// mostly take the wrong one, and leave the stripe waiting for the slowest node.
bool Flight::spares_suffice(const Map& map, Instant now) const {
  // By now they are all last.
  if (now - last_synced_ >= slow_grace + (last_synced_ - began_)) return true;
  int waiting = 0;
  std::uint32_t free = 0;
  for (std::uint32_t shard = 0; shard < shards_; ++shard) {
    if (need_of(map, shard, now) == Need::none) continue;
    std::uint32_t own = 0;
    for (const std::size_t spare : spares_for(map, shard)) {
      if (places_[spare].step != Step::sending && !is_broken(map, places_[spare])) own |= 1U << spare;
    }
    waiting += own != 0 ? 1 : 0;
    free |= own;
  }
  return waiting <= std::popcount(free);
}

std::vector<std::size_t> Flight::make_offers(const Map& map, Instant now) {
  std::vector<std::size_t> offers;
  const auto offer = [&](std::size_t number) {
    Place& place = places_[number];
    if (place.step != Step::idle || now < place.since) return;
    const std::optional<NodeId> node = map.node_in(segment_, place.slot);
    if (!node) {
      place.failure = {Errc::unavailable, "the node that had its slot has retired"};
      return;
    }
    // A stand-in does not answer for what its slot's last holder did.
    if (*node != place.node) place = {.slot = place.slot, .node = *node, .last_heard = now};
    place.step = Step::offered;
    place.since = now;
    offers.push_back(number);
  };
  const bool late = half_synced_ && now - *half_synced_ >= detour_grace && spares_suffice(map, now);
  for (std::uint32_t shard = 0; shard < shards_; ++shard) {
    const Need need = need_of(map, shard, now);
    if (need == Need::none) continue;
    offer(shard);
    if (need == Need::waiting && !late) continue;
    // All shards are equally long, so one offer serves for whichever still needs a place at its turn.
    const std::vector<std::size_t> spares = spares_for(map, shard);
    const auto hopeful = [&](std::size_t spare) {
      return places_[spare].step == Step::offered && !is_broken(map, places_[spare]);
    };
    for (const std::size_t spare : spares) {
      if (std::ranges::count_if(spares, hopeful) < offers_per_shard) offer(spare);
    }
  }
  std::ranges::for_each(guests_to_send_home(map, now), offer);
  return offers;
}

std::optional<std::uint32_t> Flight::take_turn(const Map& map, std::size_t number, Instant now) {
  Place& place = places_[number];
  require(place.step == Step::offered, "only an offer has a turn");
  place.silent = false;
  std::optional<std::uint32_t> taken;
  Need greatest = Need::none;
  for (std::uint32_t shard = 0; shard < shards_; ++shard) {
    if (shard_of(number).value_or(shard) != shard) continue;
    const Need need = need_of(map, shard, now);
    if (need <= greatest || (is_spare(number) && std::ranges::count(spares_for(map, shard), number) == 0))
      continue;
    if (is_spare(number) && need == Need::waiting && !spares_suffice(map, now)) continue;
    greatest = need;
    taken = shard;
  }
  if (!taken && !is_spare(number) && guests_to_send_home(map, now).contains(number)) taken = number;
  place.step = taken ? Step::sending : Step::idle;
  place.since = now;
  if (!taken) return std::nullopt;
  seating_.seat(place.slot, *taken);
  sent_ |= 1U << number;
  return taken;
}

void Flight::take_answer(std::size_t number, Result<protocol::Stored> answer, Instant now) {
  Place& place = places_[number];
  require(place.called(), "only a call has an answer");
  place.silent = false;
  place.awaits_drain = answer.ok() && answer.value().boot == 0;
  place.failure = answer.ok() ? Status{} : answer.failure();
  if (place.awaits_drain) place.failure = {Errc::buffer_full, "it is full of data that is not yet persisted"};
  if (place.failure.ok() && place.step != Step::sending)
    place.failure = {Errc::unavailable, "it has answered for a shard that it was not sent"};
  if (!place.failure.ok()) {
    place.step = Step::idle;
    place.since = now + (is_spare(number) ? spare_retry : own_retry);
    // After a broken connection, the shard may be there or not.
    sent_ &= ~(1U << number);
    if (place.awaits_drain || place.failure.code == Errc::aborted) return;
    ++place.failures;
    return suspect(place.node, failure_penalty);
  }
  place.step = Step::synced;
  place.boot = answer.value().boot;
  const std::uint32_t shard = shard_of(number).value();
  if (synced(shard)) return free_spares(shard, now);
  synced_ |= 1U << shard;
  last_synced_ = now;
  transfers_.insert(std::ranges::upper_bound(transfers_, now - place.since), now - place.since);
  if (!half_synced_ && 2 * synced_count() >= shards_) half_synced_ = now;
}

void Flight::note_silence(const Map& map, std::size_t number, bool silent, Instant now) {
  Place& place = places_[number];
  place.silent = silent && place.called();
  if (!place.silent) place.last_heard = now;
  if (map.evicting(place.node)) place.last_evicting = now;
}

void Flight::forget_dead(const Map& map, Instant now) {
  const auto is_lost = [&](const Place& place) { return place.step == Step::synced && !map.up(place.node); };
  // Where most are down, the coordinator has more likely yet to hear from them.
  if (settled_ || std::ranges::none_of(places_, is_lost) ||
      2 * map.down_nodes().size() >= present_nodes(map.members).size())
    return;
  synced_ = 0;
  for (std::size_t number = 0; number < places_.size(); ++number) {
    Place& place = places_[number];
    if (is_lost(place)) {
      place.step = Step::idle;
      place.since = now;
      sent_ &= ~(1U << number);
    }
    if (place.step == Step::synced) synced_ |= 1U << shard_of(number).value();
  }
  last_synced_ = now;
}

bool Flight::may_leave_out(const Map& map, std::uint32_t shard, Instant now) {
  const Place& own = places_[shard];
  // The way from this writer alone may be slow.
  const bool overdue =
      now - std::max(last_synced_, own.last_evicting) >= slow_grace + (last_synced_ - began_);
  if (!overdue && (has_sound_spare(map, shard) || !guests_in_way_of(map, shard).empty())) return false;
  if (is_written_off(map, own)) return true;
  // Repair would find no room there either.
  if (own.awaits_drain) return false;
  if (own.failure.code == Errc::buffer_full) return now - last_synced_ > full_grace;
  if (!own.failure.ok() || map.slow(own.node)) return true;
  if (own.silent || overdue) suspect(own.node, own.silent ? failure_penalty : slow_penalty);
  return own.silent || overdue;
}

// The commit cares only that the shards lie in different domains, so it is told of the slots that have them.
std::optional<commit::Holding> Flight::settle(const Map& map, Instant now) {
  if (settled_ || synced_count() + Protection::left_out < shards_) return std::nullopt;
  commit::Holding holding{{segment_.placement.group, 0}};
  for (std::uint32_t shard = 0; shard < shards_; ++shard) {
    if (!synced(shard) && !may_leave_out(map, shard, now)) return std::nullopt;
    std::size_t number = shard;
    while (synced(shard) && (places_[number].step != Step::synced || shard_of(number) != shard)) ++number;
    const Place& place = places_[number];
    holding.placement.slots |= 1U << place.slot;
    if (synced(shard)) holding.holders.push_back({place.slot, place.node, place.boot});
  }
  settled_ = true;
  return holding;
}

bool Flight::worth_sending_on(const Map& map) const {
  if (synced_count() == shards_) return false;
  const Place& late = places_[std::countr_one(synced_)];
  return map.up(late.node) && !map.slow(late.node) && !map.avoided(late.node) &&
         late.failures <= most_failures && (late.failure.ok() || late.failure.code == Errc::unavailable);
}

std::optional<std::set<NodeId>> Flight::failed_nodes(const Map& map, Instant now) const {
  std::set<NodeId> nodes = shunned_;
  std::uint32_t failed = 0;
  std::uint32_t needed = 0;
  bool slow = false;
  for (std::uint32_t shard = 0; shard < shards_; ++shard) {
    if (synced(shard)) continue;
    const Place& own = places_[shard];
    const bool known = is_written_off(map, own) || map.spared(own.node);
    // More shards would only make a full buffer fuller.
    if (!known && own.failure.code == Errc::buffer_full) return std::nullopt;
    if (!known && !is_unreachable(own, now)) {
      needed += map.slow(own.node) ? 1 : 0;
      continue;
    }
    const auto hopeful = [&](std::size_t place) {
      const Place& spare = places_[place];
      return !is_written_off(map, spare) && !map.spared(spare.node) && !spare.awaits_drain &&
             !is_unreachable(spare, now);
    };
    if (std::ranges::any_of(spares_for(map, shard), hopeful)) continue;
    ++failed;
    slow |= map.spared(own.node);
    if (!known) nodes.insert(own.node);
  }
  // A slow node whose room is needed will be in the next stripe too, which can do without one shard.
  if (slow && needed == Protection::left_out) failed += needed;
  if (!slow && segment_.has_spares() && synced_count() >= segment_.placement.data_shards() &&
      now - last_synced_ < stand_in_grace)
    return std::nullopt;
  // If half of the nodes fail one writer, the fault is its own.
  if (failed <= Protection::left_out || 2 * nodes.size() >= present_nodes(map.members).size())
    return std::nullopt;
  return nodes;
}

Status Flight::obstacle(const Map& map) const {
  Status worst;
  std::uint32_t stuck = 0;
  for (std::uint32_t shard = 0; shard < shards_; ++shard) {
    const Place& own = places_[shard];
    const Status trouble = own.silent ? Status{Errc::unavailable, "it is silent"} : own.failure;
    if (synced(shard) || trouble.ok() || has_sound_spare(map, shard)) continue;
    stuck += own.awaits_drain ? Protection::left_out + 1 : 1;
    if (worst.code == Errc::buffer_full) continue;
    worst = failure(trouble.code == Errc::buffer_full ? Errc::buffer_full : Errc::unavailable,
                    "too few nodes took a segment's shards; node {}: {}", own.node, trouble.message);
  }
  return stuck > Protection::left_out ? worst : Status{};
}

}  // namespace cairn::client
