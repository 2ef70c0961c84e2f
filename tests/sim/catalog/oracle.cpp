#include "sim/catalog/oracle.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace cairn::sim {

using namespace catalog;

namespace {

bool same(const std::vector<Change>& one, const std::vector<Change>& other) {
  return std::ranges::equal(
      one, other, [](const Change& a, const Change& b) { return a.key == b.key && a.value == b.value; });
}

[[noreturn]] void diverge(NodeId node, const Stamp& stamp) {
  throw Divergence{{fmt::format("P6: one stamp names two states: {} on node {}", text_of(stamp), node)},
                   stamp.ballot};
}

}  // namespace

std::string text_of(const Stamp& stamp) {
  return fmt::format("{}.{}.{}", stamp.ballot.incarnation, stamp.ballot.number, stamp.sequence);
}

std::string text_of(const Head& head) {
  return fmt::format("{} [{}{}{}]", text_of(head.stamp), fmt::join(head.seats.current, " "),
                     head.seats.changing() ? " > " : "", fmt::join(head.seats.next, " "));
}

void CatalogOracle::sent(const Request& request) {
  if (blind) return;
  if (const auto* append = std::get_if<Append>(&request.body)) {
    for (const Write& write : append->writes) propose(request.from, write);
    if (!append->writes.empty()) writers_[request.from].proposed = append->writes.back().head.stamp;
  } else if (const auto* found = std::get_if<Found>(&request.body)) {
    propose(request.from, {.head = found->first});
  } else if (const auto* copy = std::get_if<Copy>(&request.body); copy != nullptr && copy->head.is_first()) {
    propose(request.from, {copy->head.adopted, copy->head});
  } else if (const auto* check = std::get_if<Check>(&request.body);
             check != nullptr && check->note.exists()) {
    acknowledge(check->note.stamp, check->note.stamp);
  }
}

void CatalogOracle::propose(NodeId node, const Write& write) {
  const Stamp& stamp = write.head.stamp;
  if (const auto known = states_.find(stamp); known != states_.end()) {
    const Write& first = known->second.write;
    if (first.previous != write.previous || first.head != write.head || !same(first.changes, write.changes))
      diverge(node, stamp);
    return;
  }
  if (simulation_.traced != nullptr)
    simulation_.trace("node {} proposes {} after {}", node, text_of(write.head), text_of(write.previous));
  if (write.head.is_first()) {
    states_[stamp] = {write, std::make_shared<Records>(first_records_[stamp.ballot.incarnation])};
    for (const auto& [acknowledged, as_of] : acknowledged_) demand_kept(stamp, acknowledged);
    // Owners before fences, since it may be of the moment between a fence and the next owner.
    for (const auto& [key, value] : std::views::reverse(*states_[stamp].records)) {
      if (on_acknowledged) on_acknowledged(stamp.ballot.incarnation, {{key, value}});
    }
    return;
  }

  demand(write.previous < stamp, "P6: a ballot is won below the state that it adopts");
  const State& previous = states_.at(write.previous);
  auto records = previous.records;
  if (!write.changes.empty()) {
    Records changed = *records;
    apply_changes(write.changes, changed);
    records = std::make_shared<Records>(std::move(changed));
  }
  states_[stamp] = {write, std::move(records), reserved_};
  if (previous.write.head.seats.current != write.head.seats.current) ++simulation_.counts["changes of seats"];
  if (stamp.ballot == write.previous.ballot) return;

  ++ballots_won_;
  ++simulation_.counts["ballots won"];
  const auto owed = std::find_if(acknowledged_.rbegin(), acknowledged_.rend(),
                                 [&](const auto& entry) { return entry.second < stamp; });
  if (owed != acknowledged_.rend() && owed->first.ballot.incarnation == stamp.ballot.incarnation)
    demand_within(stamp, owed->first);
}

void CatalogOracle::demand_within(const Stamp& later, const Stamp& acknowledged) const {
  Stamp stamp = later;
  Ballot skipping;
  for (; stamp > acknowledged; stamp = write_of(stamp).previous) skipping = stamp.ballot;
  if (stamp == acknowledged) return;
  throw Divergence{
      {fmt::format("P6: an acknowledged write is lost: {} lacks {}", text_of(later), text_of(acknowledged))},
      skipping};
}

void CatalogOracle::reserved(Incarnation incarnation, bool truthful) {
  reserved_ = incarnation;
  if (truthful) truthful_.insert(incarnation);
}

void CatalogOracle::demand_kept(const Stamp& first, const Stamp& acknowledged) const {
  const Incarnation recovery = first.ballot.incarnation;
  if (truthful_.contains(recovery) && acknowledged < first && states_.at(acknowledged).reserved >= recovery)
    demand_within(first, acknowledged);
}

const Stamp* CatalogOracle::last_acknowledged(Incarnation incarnation) const {
  const auto end = acknowledged_.lower_bound({{incarnation + 1}});
  return end != acknowledged_.begin() && std::prev(end)->first.ballot.incarnation == incarnation
             ? &std::prev(end)->first
             : nullptr;
}

void CatalogOracle::acknowledge(const Stamp& stamp, const Stamp& as_of) {
  if (acknowledged_.contains(stamp)) return;
  const Incarnation incarnation = stamp.ballot.incarnation;
  if (const Stamp* last = last_acknowledged(incarnation))
    demand_within(std::max(stamp, *last), std::min(stamp, *last));
  for (auto later = states_.upper_bound(as_of); later != states_.lower_bound({{incarnation + 1}}); ++later)
    demand_within(later->first, stamp);

  for (const Incarnation recovery : truthful_) {
    if (const Stamp first{{recovery}}; states_.contains(first)) demand_kept(first, stamp);
  }

  std::vector<const Write*> fresh;
  for (const Write* write = &write_of(stamp);
       !write->head.is_first() && acknowledged_.emplace(write->head.stamp, as_of).second;
       write = &write_of(write->previous))
    fresh.push_back(write);
  while (!fresh.empty()) {
    if (on_acknowledged) on_acknowledged(incarnation, fresh.back()->changes);
    fresh.pop_back();
  }
}

void CatalogOracle::stored(NodeId node, const CatalogDisk& disk) const {
  if (blind) return;
  const Head& head = disk.state.head;
  if (!head.exists()) return;
  const State& state = states_.at(head.stamp);
  if (state.write.head != head || *state.records != *disk.records) diverge(node, head.stamp);
}

void CatalogOracle::replied(NodeId node, const Reply& reply, const Stamp& born_after) {
  const auto covers = [&](const Head& head) {
    return head.exists() && !head.is_first() &&
           (head.stamp > born_after || head.incarnation() < born_after.ballot.incarnation);
  };
  if ((reply.steady && !covers(reply.state.head)) || (reply.proven && !covers(reply.state.latest())))
    throw Divergence{{fmt::format("P6: node {} counts as repaired too soon, at {}", node,
                                  text_of(reply.state.latest().stamp))}};
}

void CatalogOracle::claimed(NodeId node, const Claim& claim) {
  if (blind) return;
  const Write* first = &write_of(writers_[node].proposed);
  demand(first->head.term == claim.term, "P6: node {} claims a term in which it has not written", node);
  while (!first->head.is_first() && write_of(first->previous).head.term == claim.term)
    first = &write_of(first->previous);
  acknowledge(first->head.stamp, writers_[node].proposed);
  demand(claims_.emplace(claim.term, first->head.stamp).second, "P6: term {:x} is claimed twice", claim.term);
}

void CatalogOracle::loaded(const Claim& claim, const Records& records) const {
  if (blind) return;
  demand(records == *states_.at(claims_.at(claim.term)).records,
         "P6: term {:x} loads other records than it adopted", claim.term);
}

void CatalogOracle::submitted(NodeId node, const Claim& claim, const std::vector<Change>& changes) {
  if (blind) return;
  Writer& writer = writers_[node];
  writer.before = writer.proposed;
  writer.changes = changes;
  writer.deposed = write_of(*last_acknowledged(claim.incarnation)).head.term != claim.term ||
                   (latest().incarnation() > claim.incarnation && truthful_.contains(latest().incarnation()));
}

void CatalogOracle::succeeded(NodeId node) {
  if (blind) return;
  const Writer& writer = writers_.at(node);
  demand(!writer.deposed, "P6: node {} is told that it holds a term that had ended", node);
  ++simulation_.counts[writer.changes.empty() ? "catalog confirms" : "catalog writes"];
  if (writer.changes.empty()) return;
  const Write* write = &write_of(writer.proposed);
  while (write->head.stamp > writer.before && write->changes.empty()) write = &write_of(write->previous);
  demand(write->head.stamp > writer.before && same(write->changes, writer.changes),
         "P6: a write of node {} succeeds without having been sent", node);
  acknowledge(write->head.stamp, writer.proposed);
}

const Head& CatalogOracle::latest() const {
  static const Head none;
  return acknowledged_.empty() ? none : write_of(acknowledged_.rbegin()->first).head;
}

}  // namespace cairn::sim
