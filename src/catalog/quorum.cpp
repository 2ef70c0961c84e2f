#include "catalog/quorum.hpp"

#include <algorithm>

namespace cairn::catalog {
namespace {

constexpr Millis patience = 2500ms;
/// etcd never resends what it forwarded to a leader that died, so most tries are given up early. The
/// first two are not, in case the disks are just slow.
constexpr Millis short_timeout = 150ms;
constexpr int patient_tries = 2;
constexpr Millis probe_timeout = 1s;
constexpr Millis pause_after_failure = 20ms;
constexpr Millis longest_sleep = 10ms;

enum Tag : std::uint8_t { question, probe, listing };

/// When each member may be asked next.
class Turns {
 public:
  bool due(NodeId node) const { return !next_.contains(node) || Clock::now() >= next_.at(node); }
  void put_off(NodeId node, Millis delay) { next_[node] = after(delay); }

 private:
  std::map<NodeId, Instant> next_;
};

void check_time(Instant deadline, const std::stop_token& stop, std::string_view problem) {
  if (stop.stop_requested()) fail(Errc::unavailable, "the wait for the catalog was stopped");
  if (Clock::now() >= deadline) fail(Errc::unavailable, "the catalog is unavailable: {}", problem);
}

/// Who gave a reply. A member that has gone back in time and lacks a record answers in another Raft term.
struct Source {
  explicit Source(const etcd::Json& reply)
      : member(etcd::member_of(reply)), term(etcd::raft_term_of(reply)) {}
  bool operator==(const Source&) const = default;

  etcd::MemberId member;
  std::uint64_t term;
};

std::set<Token> tokens_of(const etcd::Members& members, const std::map<NodeId, Source>& holders) {
  std::set<Token> tokens;
  for (const Seat& seat : members.seats) {
    const auto found = holders.find(seat.node);
    if (found != holders.end() && found->second.member == members.ids.at(seat.token))
      tokens.insert(seat.token);
  }
  return tokens;
}

}  // namespace

Quorum::Quorum(const ClusterConfig& config, const AddressBook& book, NodeId self, CatalogId catalog,
               Bulletin& bulletin)
    : book_(book), bulletin_(bulletin), gateway_(config, book, self, catalog), favourite_(self) {}

Knowledge Quorum::knowledge() const {
  Knowledge knows = bulletin_.read();
  if (knows.roster.catalog != catalog())
    fail(Errc::refused, "the catalog has been replaced by that of incarnation {}", knows.roster.incarnation);
  return knows;
}

/// The favourite comes first.
std::vector<NodeId> Quorum::nodes_of(const std::vector<Seat>& seats) const {
  const std::size_t known = book_.read()->size();
  std::vector<NodeId> nodes;
  for (const Seat& seat : seats) {
    if (seat.node < known) nodes.push_back(seat.node);
  }
  std::ranges::rotate(nodes, std::ranges::find(nodes, favourite_));
  return nodes;
}

etcd::Json Quorum::ask(const etcd::Request& request, Millis usual, const std::stop_token& stop) {
  const Instant deadline = after(patience + 4 * usual);
  const std::uint64_t floor = knowledge().floor;
  settled_ = knowledge().settled;
  std::string problem = "no member answers";
  int tries = 0;
  Turns turns;
  Instant next_send = Clock::now();
  gateway_.forget();
  while (true) {
    check_time(deadline, stop, problem);
    for (const NodeId node : nodes_of(knowledge().roster.voters())) {
      if (Clock::now() < next_send || gateway_.busy(node, question) || !turns.due(node)) continue;
      gateway_.send(node, request, ++tries <= patient_tries ? until(deadline) : short_timeout + 4 * usual,
                    question);
      next_send = after(std::min(tries, 4) * usual);
    }
    auto answer = gateway_.next(longest_sleep);
    if (!answer) continue;
    if (answer->reply.ok() && etcd::revision_of(answer->reply.value()) >= floor) {
      favourite_ = answer->node;
      return std::move(answer->reply.value());
    }
    problem = answer->reply.ok() ? fmt::format("it is behind revision {}, which it once confirmed", floor)
                                 : answer->reply.failure().message;
    turns.put_off(answer->node, pause_after_failure);
    next_send = Clock::now();
  }
}

// In etcd 3.4.23 a member applies an entry only after syncing it to its log, so one that shows the
// record has it on disk. A revision would prove nothing: if the record is lost, another gets its number.
void Quorum::guard(const etcd::Json& reply, std::string_view key,
                   const std::function<bool(const etcd::Json&)>& shows_record, const std::stop_token& stop) {
  const Instant start = Clock::now();
  const etcd::Request local_read = etcd::read_locally(key);
  const Roster noted = etcd::noted_promotion(reply);
  std::map<NodeId, Source> holders{{favourite_, Source(reply)}};
  std::optional<etcd::Members> live;
  // The reply to a repeat may have the revision of a later note, which is not guarded.
  std::uint64_t revision = 0;
  Turns turns;
  Instant next_listing = start;
  gateway_.forget();
  while (true) {
    const Knowledge knows = knowledge();
    if (knows.settled != settled_) {
      // Until this roster settled, a holder could still resume with an old disk under the previous voters.
      settled_ = knows.settled;
      holders.clear();
      gateway_.forget();
    }
    if (live && guarded({.seats = live->seats}, knows.settled, noted, tokens_of(*live, holders))) break;
    check_time(start + patience, stop, fmt::format("only {} members have its latest record", holders.size()));

    for (const NodeId node : nodes_of(live ? live->seats : knows.roster.seats)) {
      if (!turns.due(node)) continue;
      if (!holders.contains(node)) {
        if (!gateway_.busy(node, probe)) gateway_.send(node, local_read, probe_timeout, probe);
      } else if (Clock::now() >= next_listing && !gateway_.busy(node, listing)) {
        // Only a holder is sure to know every change of members that came before the record.
        gateway_.send(node, etcd::list_members(), probe_timeout, listing);
        next_listing = after(pause_after_failure);
      }
    }

    auto answer = gateway_.next(1ms);
    if (!answer) continue;
    if (!answer->reply.ok()) {
      turns.put_off(answer->node, pause_after_failure);
    } else if (answer->tag == listing) {
      const auto holder = holders.find(answer->node);
      if (holder == holders.end() || holder->second != Source(answer->reply.value())) {
        holders.erase(answer->node);
        continue;
      }
      live = etcd::members_of(answer->reply.value());
      // A node may have become another member since it answered.
      std::erase_if(holders, [&](const auto& other) { return tokens_of(*live, {other}).empty(); });
    } else if (shows_record(answer->reply.value())) {
      revision = etcd::revision_of_value(answer->reply.value());
      holders.insert_or_assign(answer->node, Source(answer->reply.value()));
    } else {
      turns.put_off(answer->node, std::chrono::duration_cast<Millis>(Clock::now() - start) / 8);
    }
  }
  bulletin_.raise_floor(catalog(), revision);
}

}  // namespace cairn::catalog
