#include "sim/raft.hpp"

#include "sim/node.hpp"

namespace cairn::sim {
namespace {

using catalog::Seat;

std::size_t quorum_of(const Entry& entry) {
  return catalog::majority(std::ranges::count_if(*entry.seats, &Seat::voter));
}

bool votes(const MemberData& data) {
  return data.applied != nullptr && std::ranges::any_of(*data.applied->seats, [&](const Seat& seat) {
           return seat.token == data.token && seat.voter;
         });
}

std::pair<std::uint64_t, std::uint64_t> freshness(const MemberData& data) {
  return data.last == nullptr ? std::pair(0UL, 0UL) : std::pair(data.last->election, data.last->index);
}

}  // namespace

const Entry& Entry::last_write() const {
  const Entry* entry = this;
  while (entry->parent != nullptr && entry->parent->head == head) entry = entry->parent;
  return *entry;
}

std::map<std::string, std::string> Entry::records() const {
  std::map<std::string, std::optional<std::string>> latest;
  for (const Entry* entry = this; entry != nullptr; entry = entry->parent) {
    for (auto change = entry->changes.rbegin(); change != entry->changes.rend(); ++change) {
      latest.try_emplace(change->key, change->value);
    }
  }
  std::map<std::string, std::string> records;
  for (auto& [key, value] : latest) {
    if (value) records.emplace(key, std::move(*value));
  }
  return records;
}

Raft::Raft(World& world) : members(world.plan.nodes), world_(world) {}

void Raft::take(const catalog::Roster& roster, const Seat& seat) {
  const Entry*& beginning = beginnings_[roster.catalog];
  if (beginning == nullptr)
    beginning = &entries_.emplace_back(Entry{.seats = &seatings_.emplace_back(roster.seats)});
  const Entry* log = seat.voter ? beginning : nullptr;
  members[seat.node] = {{seat.token, roster.catalog, 0, log, log}, true};
}

Entry& Raft::append(NodeId leader) {
  MemberData& data = members[leader].data;
  const Entry& last = *data.last;
  Entry& entry = entries_.emplace_back(
      Entry{&last, last.index + 1, data.election, last.revision, last.seats, last.head, last.noted});
  data.last = &entry;
  return entry;
}

void Raft::propose(NodeId leader, const Head& head, std::vector<catalog::Change> changes) {
  Entry& entry = append(leader);
  ++entry.revision;
  entry.head = head;
  entry.changes = std::move(changes);
}

void Raft::propose(NodeId leader, std::vector<Seat> seats) {
  append(leader).seats = &seatings_.emplace_back(std::move(seats));
}

void Raft::note_promotion(NodeId leader, const catalog::Roster& roster) {
  Entry& entry = append(leader);
  ++entry.revision;
  entry.noted = &notes_.emplace_back(roster);
}

// One token may have a seat in two catalogs, but etcd's ports admit only the certificates of their own.
bool Raft::in_touch(NodeId from, const Seat& seat) {
  const Member& member = members[seat.node];
  return member.running && member.data.token == seat.token &&
         member.data.catalog == members[from].data.catalog &&
         world_.schedule.answers(world_.node(from).process, world_.node(seat.node).process);
}

// Returns whether a majority has the leader's whole log.
bool Raft::replicate(NodeId leader) {
  Member& own = members[leader];
  if (!votes(own.data)) return own.leads = false;
  const Entry& seating = *own.data.applied;
  std::size_t holding = 0;
  for (const Seat& seat : *seating.seats) {
    if (!in_touch(leader, seat)) continue;
    Member& member = members[seat.node];
    if (member.data.election > own.data.election) return own.leads = false;
    member.data.election = own.data.election;
    member.leads = seat.node == leader;
    member.stand_at = world_.now() + 300ms;
    if (member.slow_until <= world_.now()) {
      member.data.last = own.data.last;
      member.data.applied = own.data.applied;
    }
    holding += seat.voter && member.data.last == own.data.last ? 1 : 0;
  }
  if (holding < quorum_of(seating)) return false;
  own.data.applied = own.data.last;
  return true;
}

void Raft::stand(NodeId candidate) {
  Member& own = members[candidate];
  own.stand_at = world_.now() + world_.random.between(50ms, 300ms);
  std::vector<Member*> backers;
  std::uint64_t election = own.data.election;
  for (const Seat& seat : *own.data.applied->seats) {
    Member& member = members[seat.node];
    if (!seat.voter || !in_touch(candidate, seat) || freshness(member.data) > freshness(own.data)) continue;
    backers.push_back(&member);
    election = std::max(election, member.data.election);
  }
  if (backers.size() < quorum_of(*own.data.applied)) return;
  for (Member* backer : backers) {
    backer->data.election = election + 1;
    backer->leads = backer == &own;
  }
  append(candidate);
  world_.trace("etcd: node {} leads in election {}", candidate, election + 1);
}

std::optional<NodeId> Raft::serve(NodeId node) {
  Member& own = members[node];
  for (NodeId leader = 0; leader < members.size(); ++leader) {
    const Member& other = members[leader];
    if (!other.leads || !in_touch(node, {leader, other.data.token})) continue;
    // The second round tells the followers what the first committed.
    if (replicate(leader) && (own.data.applied == other.data.last || replicate(leader)) &&
        own.data.applied == other.data.last) {
      return leader;
    }
  }
  if (votes(own.data) && world_.now() >= own.stand_at) stand(node);
  return std::nullopt;
}

}  // namespace cairn::sim
