#include "sim/flight.hpp"

#include "client/cluster/links.hpp"
#include "sim/node.hpp"

namespace cairn::sim {
namespace {

// A lost message stands for a connection that breaks after this long.
constexpr Millis broken_after = 700ms;

}  // namespace

Flight::Flight(World& world, Process& sender, const commit::ClusterMap& map, SegmentNumber segment,
               Schedule::Action news, std::set<NodeId> shunned)
    : world_(world),
      sender_(sender),
      map_(map),
      segment_(segment),
      news_(std::move(news)),
      flight_(map, world.tiers.segment(segment).ref, now(), std::move(shunned)),
      calls_(flight_.places().size()) {}

const std::optional<commit::Holding>& Flight::advance() {
  if (holding_) return holding_;
  for (std::size_t place = 0; place < calls_.size(); ++place) {
    const Millis silence = world_.now() - calls_[place].heard;
    if (flight_.places()[place].called() && silence >= broken_after) {
      ++calls_[place].number;
      flight_.take_answer(place, Status{Errc::unavailable, "the connection broke"}, now());
    }
    flight_.note_silence(map_, place, silence >= client::silence_grace, now());
  }
  flight_.forget_dead(map_, now());
  holding_ = flight_.settle(map_, now());
  if (holding_) count(*holding_);
  if (holding_) return holding_;
  for (const std::size_t place : flight_.make_offers(map_, now())) offer(place);
  return holding_;
}

void Flight::count(const commit::Holding& holding) {
  const format::Placement& own = flight_.segment().placement;
  world_.counts["detours"] += std::popcount<std::uint16_t>(holding.placement.slots & ~own.slots);
  world_.counts["shards left out"] += own.shards() - holding.holders.size();
  world_.counts["shards sent twice"] += flight_.repeats();
}

void Flight::call(std::size_t place, const std::function<Reaction(Node&)>& serve) {
  Node& node = world_.node(flight_.places()[place].node);
  calls_[place].heard = world_.now();
  const auto answer = [weak = weak_from_this(), place,
                       number = ++calls_[place].number](const Reaction& react) {
    const auto self = weak.lock();
    if (!self || self->holding_ || self->calls_[place].number != number) return;
    ++self->calls_[place].number;
    react(*self);
    if (self->advance()) self->news_();
  };
  if (!node.process.alive && world_.random.percent(50)) {
    return world_.schedule.after(sender_, 2ms, std::bind_front(answer, [place](Flight& self) {
                                   self.flight_.take_answer(place, Status{Errc::unavailable, "refused"},
                                                            self.now());
                                 }));
  }
  // A node's line is at times long, and mostly so if it is slow.
  const bool waits = !world_.calm && world_.random.percent(node.slow.link || node.slow.disk ? 60 : 5);
  const Millis line = waits ? world_.random.between(50ms, 450ms) : 0ms;
  world_.schedule.send(sender_, node.process,
                       [=, &world = world_, &sender = sender_, &node, life = sender_.life] {
                         world.schedule.after(node.process, line, [=, &world, &sender, &node] {
                           const Reaction react = serve(node);
                           if (sender.life == life)
                             world.schedule.send(node.process, sender, std::bind_front(answer, react));
                         });
                       });
}

void Flight::offer(std::size_t place) {
  if (calls_.size() == flight_.segment().placement.shards()) return take_turn(place);
  call(place, [place](Node&) { return [place](Flight& self) { self.take_turn(place); }; });
}

void Flight::take_turn(std::size_t place) {
  const std::optional<std::uint32_t> index = flight_.take_turn(map_, place, now());
  if (!index) return;
  const Shard shard{segment_, flight_.segment().slot_of(*index)};
  // The shard is synced when this runs, so a crash before then drops it.
  call(place, [&tiers = world_.tiers, shard, place](Node& node) {
    const Errc code = tiers.put(node.id, shard);
    const auto answer = code == Errc::io ? Result<protocol::Stored>(Status{code, "its disk has failed"})
                                         : protocol::Stored{code == Errc::ok ? node.boot() : 0};
    return [place, answer](Flight& self) { self.flight_.take_answer(place, answer, self.now()); };
  });
}

}  // namespace cairn::sim
