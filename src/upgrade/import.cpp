#include "upgrade/import.hpp"

#include <spdlog/spdlog.h>

#include "base/limits.hpp"
#include "base/membership.hpp"
#include "catalog/sqlite_store.hpp"
#include "commit/protocol/records.hpp"
#include "upgrade/pending.hpp"

namespace cairn::upgrade {
namespace {

// The top bit is left for the writes that follow.
constexpr int term_bits = 18, index_bits = 35, node_bits = 10;
static_assert(limits::nodes <= 1 << node_bits);

/// Terms go on from the middle of the incarnation's, since a diverged member may have missed any number.
constexpr Term terms_skipped = Term{1} << 31;

std::vector<NodeId> voters_of(const OldMember& member) {
  std::vector<NodeId> voters;
  for (const OldSeat& seat : member.seats) {
    if (seat.voter) voters.push_back(seat.node);
  }
  return voters;
}

/// The learner, if there is one, may have been promoted since.
catalog::Nodes seats_of(const OldMember& member, const std::vector<NodeId>& active) {
  const std::vector<NodeId> voters = voters_of(member);
  catalog::Nodes seats(voters.begin(), voters.end());
  const auto fill = [&](NodeId node) {
    if (seats.size() < catalog::fewest_seats) seats.insert(node);
  };
  for (const OldSeat& seat : member.seats) fill(seat.node);
  std::ranges::for_each(active, fill);
  return seats;
}

}  // namespace

catalog::Head imported_head(const OldMember& member, NodeId self, const std::vector<NodeId>& active) {
  if (member.end.term >> term_bits != 0 || member.end.index >> index_bits != 0) {
    fail(Errc::refused, "etcd's log ends at term {} and index {}, but an upgrade takes up to 2^{} and 2^{}",
         member.end.term, member.end.index, term_bits, index_bits);
  }
  catalog::Head head = catalog::first_head(member.incarnation, seats_of(member, active));
  head.stamp.sequence = (member.end.term << index_bits | member.end.index) << node_bits | self;
  head.term += terms_skipped;
  head.coordinator = member.coordinator;
  return head;
}

void import_old_catalog(const ClusterConfig& config, NodeId self) {
  const std::filesystem::path& folder = config.nodes.at(self).folder;
  if (!is_old(folder)) return;
  if (auto member = read_old_member(folder)) {
    spdlog::info("upgrading the catalog: importing {} records from etcd's files", member->records.size());
    member->records[std::string(pending_key)] = commit::encode_stored(
        Pending{member->incarnation, member->end, member->last_write, voters_of(*member)});
    catalog::import_state(folder, imported_head(*member, self, active_nodes(membership_of(config.nodes))),
                          member->records);
  }
  // Until here the old release can still be started, and the imported state has not been used.
  mark_upgraded(folder);
}

}  // namespace cairn::upgrade
