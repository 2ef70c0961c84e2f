#include "commit/room/fair_shares.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

struct RoomClaim {
  std::string_view run;
  Ledger::Run::User user;
  std::uint64_t unpersisted = 0;
  std::uint64_t open = 0;
  std::uint64_t wanted = 0;
  std::uint64_t expected = 0;
  bool commits = false;

  std::uint64_t held() const { return unpersisted + open; }
  std::uint64_t need() const { return unpersisted + std::max(open + wanted, expected); }
};

struct UserClaims {
  std::vector<RoomClaim> runs;
  std::uint64_t need = 0;
};

/// The smallest first, of both users and runs.
std::vector<UserClaims> claims_of(const Ledger& ledger, const OpenVersions& versions,
                                  const std::string* asking) {
  std::map<std::string_view, RoomClaim> by_run;
  const auto claim_of = [&](const std::string& run) -> RoomClaim& {
    const Ledger::Run& known = ledger.run(run);
    return by_run.try_emplace(run, RoomClaim{run, known.user(), known.own_usage.buffer_bytes}).first->second;
  };
  if (asking != nullptr) claim_of(*asking);
  for (const auto& [run, next] : versions.expected()) claim_of(run).expected = next.footprint;
  for (const auto& [txn, version] : versions.all()) {
    RoomClaim& claim = claim_of(version.record.run);
    claim.open += version.room();
    claim.wanted += version.ranks.shortfall() + version.index_wanted;
    claim.commits |= will_commit(ledger, version);
  }
  std::map<Ledger::Run::User, UserClaims> by_user;
  RoomClaim ended{.unpersisted = ledger.unpersisted_totals().footprint};
  for (const auto& [run, claim] : by_run) {
    UserClaims& user = by_user[claim.user];
    user.runs.push_back(claim);
    user.need += claim.need();
    ended.unpersisted -= claim.unpersisted;
  }
  std::vector<UserClaims> users;
  std::ranges::move(by_user | std::views::values, std::back_inserter(users));
  std::ranges::sort(users, {}, [](const UserClaims& user) { return std::pair(user.need, user.runs[0].run); });
  // Runs that have ended count as one more of the largest user's.
  if (users.empty()) users.emplace_back();
  if (ended.unpersisted > 0) users.back().runs.push_back(ended);
  for (UserClaims& user : users)
    std::ranges::sort(user.runs, {}, [](const RoomClaim& one) { return std::pair(one.need(), one.run); });
  return users;
}

}  // namespace

FairShares::FairShares(const Ledger& ledger, const OpenVersions& versions, const Room& room,
                       const std::string* asking)
    : overdraft_(room.little()) {
  // Nobody waits then, and a step must not take time for each of many tiny runs.
  if (asking == nullptr && room.used() + room.wanted < room.limit / 8) return;
  const std::vector<UserClaims> users = claims_of(ledger, versions, asking);
  std::uint64_t undivided = room.half();
  for (std::size_t users_left = users.size(); users_left > 0; --users_left) {
    const std::vector<RoomClaim>& claims = users[users.size() - users_left].runs;
    const std::uint64_t for_later_users = undivided - undivided / users_left;
    for (std::size_t left = claims.size(); left > 0; --left) {
      const RoomClaim& claim = claims[claims.size() - left];
      const std::uint64_t share = (undivided - for_later_users) / left;
      if (claim.need() > share || (left == 1 && users_left == 1)) {
        large_ones_drain_ |= claim.unpersisted > 0 || claim.commits;
        undivided -= share;
        continue;
      }
      const std::uint64_t allotted = std::clamp(2 * claim.expected, claim.need(), share);
      undivided -= allotted;
      kept_ += allotted - claim.held();
      held_ += claim.held();
      modest_[claim.run] = {share - claim.held(), allotted - claim.held()};
    }
  }
}

std::uint64_t FairShares::free_with_overdraft(const Room& room) const {
  if (!large_ones_drain_) return room.free();
  // The large ones may be over the limit too, if their last segments fell unevenly.
  return std::max(less(room.limit + overdraft_, room.used()), less(overdraft_, held_));
}

std::uint64_t FairShares::kept_from(std::string_view run) const {
  const auto own = modest_.find(run);
  return kept_ - (own != modest_.end() ? own->second.kept : 0);
}

std::uint64_t FairShares::offer(std::string_view run, std::uint64_t free) const {
  const auto own = modest_.find(run);
  if (own == modest_.end()) return 0;
  return std::min(free, std::clamp(less(free, kept_from(run)), own->second.kept, own->second.left));
}

void FairShares::note_grant(std::string_view run, std::uint64_t bytes) {
  const auto own = modest_.find(run);
  if (own == modest_.end()) return;
  Share& share = own->second;
  kept_ -= std::min(share.kept, bytes);
  share = {less(share.left, bytes), less(share.kept, bytes)};
}

}  // namespace cairn::commit
