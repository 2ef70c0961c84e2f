#include "commit/core/cold_start.hpp"

#include "commit/ledger/bootstrap.hpp"

namespace cairn::commit {
namespace {

// A power cut leaves the disks level with the archive's counter and its log.
Holdup holdup_on_disks(const CoordinatorState& state, LogSeen log) {
  const std::optional<Tenancy::Standing> standing = state.tenancy.standing();
  if (state.doubt == catalog::Doubt::older) return Holdup::older_disks;
  if (standing == Tenancy::Standing::ran_on || log == LogSeen::older) return Holdup::owner_on_disks;
  const bool level = standing == Tenancy::Standing::level && log == LogSeen::whole;
  return level && state.phase() == Phase::doubting_disks ? Holdup::none : Holdup::archive_on_disks;
}

}  // namespace

void review_holdup(CoordinatorState& state, LogSeen log) {
  const bool behind = state.tenancy.standing() == Tenancy::Standing::behind;
  if (state.doubt != catalog::Doubt::none) {
    if (behind) state.doubt = catalog::Doubt::older;
    state.holdup = holdup_on_disks(state, log);
    if (state.holdup != Holdup::none) return;
    state.doubt = catalog::Doubt::none;
  } else if (state.uncompared()) {
    const bool excused = state.gathered && state.need_not_compare;
    state.holdup = log == LogSeen::whole || excused ? Holdup::none : Holdup::archive;
  }
  // The hosts or the owner have vouched for them, so a copy of the disks has served elsewhere.
  if (behind && state.doubt == catalog::Doubt::none && !state.halted())
    state.set_halted("the catalog is behind the archive's counter; run `cairn recover`");
}

void trust_disks(CoordinatorState& state) {
  if (state.doubt == catalog::Doubt::older) fail(Errc::refused, "{}", explain(Holdup::older_disks));
  state.doubt = catalog::Doubt::none;
}

void accept_older_disks(CoordinatorState& state) {
  state.doubt = catalog::Doubt::none;
  state.tenancy.accept_old_disks();
  allow_for_old_disks(state.ledger);
}

}  // namespace cairn::commit
