#include "client/api/removal.hpp"

#include "client/api/run_handle.hpp"
#include "client/cluster/poll.hpp"
#include "client/tiers/tiers.hpp"
#include "commit/protocol/timing.hpp"

namespace cairn::client {

commit::query::Remove plan_removal(const Run& run, std::optional<VersionId> version) {
  Context& context = *RunHandle::of(run).context;
  context.session.require_cluster("deleting");
  const commit::query::PlanRemove question{run.name(), version};
  // The news that a job has just ended may still be on its way.
  if (!version)
    poll(commit::timing::exit_grace,
         [&] { return attempt([&] { return context.ask(question); }).code() != Errc::refused; });
  commit::Answer plan;
  if (!poll(context.options.timeout, [&] { return (plan = context.ask(question)).waits_for.empty(); }))
    fail(Errc::unavailable, "nothing is deleted, as {}; try again later, or give a longer --timeout",
         plan.waits_for);
  return {run.name(), version, plan.records.at(0).txn};
}

void remove_planned(const Run& run, const commit::query::Remove& order) {
  Context& context = *RunHandle::of(run).context;
  // As before a prune. If the fallback proves lost, the next plan has another, or spares the version.
  for (bool confirmed = !order.version; !confirmed;) {
    const commit::Answer plan = context.ask(commit::query::PlanRemove{order.run, order.version});
    confirmed = plan.records.size() < 2 ||
                confirm_fallback(context, plan.records.back(), plan.reads_from, "nothing is deleted");
  }
  commit::Answer answer;
  if (poll(context.options.timeout, [&] { return (answer = context.ask(order)).waits_for.empty(); })) return;
  if (answer.records.empty()) fail(Errc::unavailable, "nothing is deleted, as {}", answer.waits_for);
  fail(Errc::unavailable, "it is deleted, but {}; the cluster goes on by itself", answer.waits_for);
}

}  // namespace cairn::client
