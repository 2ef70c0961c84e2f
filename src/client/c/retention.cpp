#include "base/text.hpp"
#include "client/c/handles.hpp"

using namespace cairn;
using namespace cairn::c;

namespace {

Retention retention_from(const cairn_retention* rule) {
  const auto ours = read_sized(rule, "cairn_retention");
  return {ours.keep_last, ours.keep_every, Millis(ours.keep_within_ms)};
}

}  // namespace

cairn_code cairn_prune(const cairn_run* run, const cairn_retention* rule, bool dry_run,
                       const cairn_prune_report** report) {
  return guarded([&] {
    if (report != nullptr) *report = nullptr;
    PruneReport made = of(run).prune(retention_from(rule), dry_run);
    if (report == nullptr) return;
    *report = publish([&](Arena& arena) {
      const PruneReport& done = arena.keep(std::move(made));
      return cairn_prune_report{
          done.pruned.size(), done.pruned.data(), done.spared.size(),
          arena.array(done.spared, [](const auto& kept) { return kept.first; }),
          arena.array(done.spared, [](const auto& kept) { return kept.second.c_str(); })};
    });
  });
}

cairn_code cairn_set_retention(const cairn_run* run, const cairn_retention* rule) {
  return guarded(
      [&] { of(run).set_retention(rule != nullptr ? std::optional(retention_from(rule)) : std::nullopt); });
}

cairn_code cairn_get_retention(const cairn_run* run, cairn_retention* rule, bool* found) {
  return guarded([&] {
    const std::optional<Retention> set = of(run).retention();
    const Retention ours = set.value_or(Retention{});
    write_sized({0, ours.keep_last, ours.keep_every, ours.keep_within.count()}, rule, "cairn_retention");
    if (!tell(found, set.has_value()))
      fail(Errc::not_found, "run {} has no retention rule", quote(of(run).name()));
  });
}

cairn_code cairn_set_drain_rule(const cairn_run* run, const cairn_drain_rule* rule) {
  return guarded([&] {
    std::optional<DrainRule> ours;
    if (rule != nullptr) ours = {read_sized(rule, "cairn_drain_rule").every};
    of(run).set_drain_rule(ours);
  });
}

cairn_code cairn_get_drain_rule(const cairn_run* run, cairn_drain_rule* rule, bool* found) {
  return guarded([&] {
    const std::optional<DrainRule> set = of(run).drain_rule();
    write_sized({0, set.value_or(DrainRule{}).every}, rule, "cairn_drain_rule");
    if (!tell(found, set.has_value()))
      fail(Errc::not_found, "run {} has no drain rule", quote(of(run).name()));
  });
}
