#include "commit/retention.hpp"
#include "client/api/run_handle.hpp"

#include <cairn/cairn.hpp>

namespace cairn {

namespace query = commit::query;

PruneReport Run::prune(const Retention& rule, bool dry_run) const {
  commit::check(rule);
  client::Context& context = *handle_->context;
  PruneReport plan = context.ask(query::PlanPrune{name(), rule}).prune;
  if (dry_run || plan.pruned.empty()) return plan;
  return context.ask(query::Prune{name(), rule, std::move(plan.pruned)}).prune;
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
