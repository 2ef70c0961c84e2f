#include "sim/sharing.hpp"

#include "sim/user.hpp"

namespace cairn::sim {
namespace {

constexpr std::uint32_t large_run = 10;
constexpr std::uint32_t small_run = 11;

}  // namespace

void Sharing::order(const commit::Query& query, const std::function<void(const commit::Answer&)>& then) {
  if (busy()) return;
  const Millis until = busy_until_ = world_.now() + world_.plan.patience + 1s;
  ask(world_, world_.user, query, [this, then, until](const commit::Answer& answer, Incarnation) {
    if (busy_until_ != until) return;
    busy_until_ = 0ms;
    if (answer.status.ok()) then(answer);
  });
}

void Sharing::set_some_quota() {
  Random& random = world_.random;
  const auto limit = [&](std::uint64_t segments) {
    return random.percent(60) ? std::optional(random.below(segments * world_.plan.segment_bytes))
                              : std::nullopt;
  };
  const commit::Quota quota{World::run_name(random.below(world_.plan.runs)), limit(16), limit(24)};
  order(commit::query::SetQuota{quota}, [this](const commit::Answer&) { ++world_.counts["quotas set"]; });
}

std::string Sharing::lift_quotas() {
  if (std::exchange(lifted_, false)) return "";
  order(commit::query::Quotas{}, [this](const commit::Answer& answer) {
    lifted_ = answer.quotas.empty();
    if (!lifted_) order(commit::query::SetQuota{{answer.quotas[0].prefix}}, [](const commit::Answer&) {});
  });
  return "a quota is left";
}

std::string Sharing::check_usage() {
  if (usage_checked_) return "";
  const auto then = [this, before = world_.oracle.records()](const commit::Answer& answer) {
    // A late prune may have come between.
    usage_checked_ = before == world_.oracle.records();
    if (!usage_checked_) return;
    std::map<std::string, std::uint64_t> least;
    std::map<std::string, std::uint64_t> most;
    for (const auto& [txn, record] : before) {
      if (record.readable()) least[record.run] += record.totals.stored_bytes;
      if (record.readable() || world_.plan.based > 0) most[record.run] += record.totals.stored_bytes;
    }
    demand(answer.usage.size() == least.size(), "usage lists {} runs of {}", answer.usage.size(),
           least.size());
    for (const auto& [run, usage] : answer.usage) {
      demand(usage.buffer_bytes + usage.draining_bytes == 0 && usage.archive_bytes >= least[run] &&
                 usage.archive_bytes <= most[run],
             "the usage of run {} is wrong", run);
    }
  };
  order(commit::query::ListUsage{}, then);
  return "there is no answer";
}

std::string Sharing::serve_both_users() {
  const Plan& plan = world_.plan;
  const std::uint64_t node_segments = plan.node_bytes / plan.segment_bytes;
  if (node_segments > 24) return "";
  for (const auto& [txn, record] : world_.oracle.records()) {
    if (record.run >= World::run_name(large_run))
      demand(record.state != State::aborted, "a user asked to wait, but {}", record.ending.message);
  }
  // A job may also end with no version, if the last one's claim has outlived it.
  const auto over = [](const Job* job) { return job == nullptr || job->over(); };
  if (phase_ == Phase::filling) {
    world_.undrained_run = World::run_name(large_run);
    const std::uint32_t segments = node_segments * active_nodes(world_.oracle.members()).size() / 24;
    if (over(large_)) large_ = &Job::launch(world_, {.run = large_run, .probe = true, .segments = segments});
    order(commit::query::Health{}, [this](const commit::Answer& answer) {
      for (const OpenStatus& open : answer.health.activity.open) {
        if (open.room_wait > 1s && phase_ == Phase::filling) phase_ = Phase::small_saves;
      }
    });
    return "the buffer does not fill";
  }
  if (phase_ == Phase::large_ends) return over(large_) ? "" : "the large user still waits";
  if (!over(small_)) return "the small user waits for room";
  if (small_ != nullptr && small_->saved_any() &&
      world_.oracle.newest(World::run_name(small_run)).state != State::persisted)
    return "the small user waits for the drain";
  if (small_saves_++ < 2) {
    small_ = &Job::launch(world_, {.run = small_run, .probe = true, .shrink = 32});
  } else {
    ++world_.counts["small users served in a full buffer"];
    world_.undrained_run.clear();
    phase_ = Phase::large_ends;
  }
  return "it has yet to save";
}

}  // namespace cairn::sim
