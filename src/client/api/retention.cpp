#include "commit/prune/retention.hpp"
#include "client/api/run_handle.hpp"
#include "client/tiers/tiers.hpp"

#include <cairn/cairn.hpp>

namespace cairn {

namespace query = commit::query;

namespace {

/// Checks the versions that stay, after the last that the plan has room to name.
bool confirm_later(client::Context& context, const commit::Answer& plan, const char* refusal) {
  bool whole = true;
  for (query::Versions next{plan.records.back().run, plan.records.back().version};;) {
    const std::vector<commit::Record> page = context.ask(next).records;
    if (page.empty()) return whole;
    next.after = page.back().version;
    for (const commit::Record& record : page) {
      if (!record.unfit && !std::ranges::binary_search(plan.prune.pruned, record.version))
        whole &= client::confirm_fallback(context, record, commit::reads_nothing, refusal);
    }
  }
}

}  // namespace

PruneReport Run::prune(const Retention& rule, bool dry_run) const {
  commit::check(rule);
  client::Context& context = *handle_->context;
  PruneReport report;
  for (VersionId from = 0;;) {
    commit::Answer plan = context.ask(query::PlanPrune{name(), rule, from});
    if (!dry_run && !plan.prune.pruned.empty()) {
      const char* outcome = report.pruned.empty() ? "nothing is pruned" : "nothing more is pruned";
      bool whole = true;
      for (std::size_t place = plan.records.size(); place-- > 0;)
        whole &= client::confirm_fallback(context, plan.records[place],
                                          place == 0 ? plan.reads_from : commit::reads_nothing, outcome);
      if (plan.records.size() > commit::most_stand_ins_named) whole &= confirm_later(context, plan, outcome);
      if (!whole) continue;
      plan.prune =
          context.ask(query::Prune{name(), rule, std::move(plan.prune.pruned), from, plan.next_id}).prune;
    }
    std::ranges::copy(plan.prune.pruned, std::back_inserter(report.pruned));
    std::ranges::move(plan.prune.spared, std::back_inserter(report.spared));
    from = plan.next_id;
    if (from == 0) break;
  }
  if (!dry_run && !report.pruned.empty() &&
      !context.session.await_logged(std::max<Millis>(context.patience().timeout, 2s),
                                    {.run = name(), .prunes = true})) {
    fail(Errc::unavailable,
         "{} of the versions are pruned, but no room is freed until the archive's log takes that; `cairn "
         "status` says why it does not. If the archive is over its quota, raise that for a moment",
         report.pruned.size());
  }
  return report;
}

void Run::set_retention(const std::optional<Retention>& rule) const {
  if (rule) commit::check(*rule);
  client::Context& context = *handle_->context;
  for (commit::Rule now = context.ask(query::GetRule{name()}).rule;;) {
    const commit::Rule wanted{rule, now.revision + 1};
    now = context.ask(query::SetRule{name(), wanted}).rule;
    if (now.revision >= wanted.revision && now.keep == rule) break;
  }
  context.session.confirm_logged("the rule", {.run = name()});
}

std::optional<Retention> Run::retention() const {
  return handle_->context->ask(query::GetRule{name()}).rule.keep;
}

void Run::set_drain_rule(const std::optional<DrainRule>& rule) const {
  handle_->context->ask(query::SetDrain{name(), rule});
  handle_->context->session.confirm_logged("the rule", {.run = name()});
}

std::optional<DrainRule> Run::drain_rule() const {
  return handle_->context->ask(query::GetRule{name()}).rule.drain;
}

}  // namespace cairn
