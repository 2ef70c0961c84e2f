#include "commit/retention.hpp"
#include "client/api/run_handle.hpp"
#include "client/tiers/tiers.hpp"

#include <cairn/cairn.hpp>

namespace cairn {

namespace query = commit::query;

PruneReport Run::prune(const Retention& rule, bool dry_run) const {
  commit::check(rule);
  client::Context& context = *handle_->context;
  for (;;) {
    commit::Answer plan = context.ask(query::PlanPrune{name(), rule});
    if (dry_run || plan.prune.pruned.empty()) return plan.prune;
    // A loss of the version that the run would fall back on changes the plan.
    if (!plan.records.empty() && plan.records.front().archived()) {
      const auto checked =
          attempt([&] { client::confirm_archived(context, plan.records.front(), "nothing is pruned"); });
      if (!checked.ok() && !archive::in_cold_storage(checked.failure())) raise(checked.failure());
      if (!plan.records.front().archived()) continue;
    }
    return context.ask(query::Prune{name(), rule, std::move(plan.prune.pruned)}).prune;
  }
}

void Run::set_retention(const std::optional<Retention>& rule) const {
  if (rule) commit::check(*rule);
  client::Context& context = *handle_->context;
  for (commit::Rule now = context.ask(query::GetRule{name()}).rule;;) {
    const commit::Rule wanted{rule, now.revision + 1};
    now = context.ask(query::SetRule{name(), wanted}).rule;
    if (now.revision >= wanted.revision && now.keep == rule) return;
  }
}

std::optional<Retention> Run::retention() const {
  return handle_->context->ask(query::GetRule{name()}).rule.keep;
}

}  // namespace cairn
