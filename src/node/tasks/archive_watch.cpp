#include "node/tasks/archive_watch.hpp"

#include <spdlog/spdlog.h>

#include "node/tasks/log_tasks.hpp"

namespace cairn::node {
namespace {

// Another node must be much quicker than this one, or a slow archive could make a fault of a delay.
constexpr Millis own_patience = 3s;
constexpr Millis others_patience = 1s;
constexpr Millis look_lasts = 1s;
constexpr int others_asked = 3;

/// Asks a node whether its archive answers, and has the log up to there.
struct ReachesLog {
  static constexpr std::uint16_t type = 143;
  using Reply = Done;

  std::uint64_t end = 0;
};

}  // namespace

ArchiveWatch::ArchiveWatch(Resources& node, OwnArchive& archive, net::Router& router)
    : node_(node), archive_(archive) {
  net::serve_on<ReachesLog>(answers_, router, [this](const ReachesLog& log) {
    demand_log_end(*node_.archive, log.end, {others_patience, node_.stop()});
    return Done{};
  });
  thread_ = start_thread([this](const std::stop_token& stop) { run(stop); });
}

void ArchiveWatch::run(const std::stop_token& stop) {
  while (sleep_for(look_lasts, stop)) {
    if (doubted_ || !fault().cause.empty()) look();
  }
}

void ArchiveWatch::look() {
  const std::lock_guard lock(looking_);
  if (Clock::now() < next_look_) return;
  if (learn_log_end()) {
    doubted_ = false;
    set(find_fault());
  }
  next_look_ = after(look_lasts);
}

bool ArchiveWatch::learn_log_end() {
  auto answer = attempt([&] { return node_.session.ask(commit::query::Health{}, {0ms, node_.stop()}); });
  if (answer.ok()) log_end_ = answer.value().health.log.end;
  return log_end_ > 1;
}

ArchiveWatch::Fault ArchiveWatch::find_fault() {
  const archive::Patience patience{own_patience, node_.stop()};
  const archive::Counters& counters = node_.archive->counters;
  const auto moved = [&] { return counters.bytes_read + counters.bytes_written + counters.bytes_sent; };
  const auto probe = [&] { return attempt([&] { demand_log_end(*node_.archive, log_end_, patience); }); };
  const std::uint64_t before = moved();
  if (probe().ok() || !others_reach_it()) return {};
  // An outage may just have ended, or its own transfers may fill the link.
  const auto again = probe();
  if (again.ok() || (again.code() == Errc::unavailable && moved() != before)) return {};
  if (again.code() == Errc::unavailable) return {again.failure().message};
  auto named = attempt([&] { return archive_.names_cluster(patience); });
  if (named.ok() && !named.value()) return {"it has no entry of this cluster; check its url", true};
  return {again.failure().message};
}

bool ArchiveWatch::others_reach_it() {
  std::vector<std::future<Result<Done>>> replies;
  NodeId other = node_.self;
  for (int left = others_asked; left > 0; --left) {
    other = node_.links().next_usable(other);
    if (other == node_.self) break;
    replies.push_back(node_.links().start(other, client::Lane::small, ReachesLog{log_end_}, {own_patience}));
  }
  return std::ranges::any_of(replies, [](auto& reply) { return reply.get().ok(); });
}

bool ArchiveWatch::answers_only_others() {
  if (log_end_ <= 1 && !learn_log_end()) return false;
  const Instant began = Clock::now();
  if (!others_reach_it()) return false;
  const Millis patience = others_patience / 2 + 3 * std::chrono::ceil<Millis>(Clock::now() - began);
  const auto probe = attempt([&] { demand_log_end(*node_.archive, log_end_, {patience, node_.stop()}); });
  if (!probe.ok()) doubt();
  return probe.code() == Errc::unavailable;
}

void ArchiveWatch::set(Fault fault) {
  const std::lock_guard lock(mutex_);
  if (node_.stop().stop_requested()) return;
  if (fault_.cause.empty() && !fault.cause.empty()) {
    spdlog::warn("this node cannot use the archive, though others can: {}", fault.cause);
    usable_.request_stop();
  }
  if (!fault_.cause.empty() && fault.cause.empty()) usable_ = {};
  fault_ = std::move(fault);
}

ArchiveWatch::Fault ArchiveWatch::fault() const {
  const std::lock_guard lock(mutex_);
  return fault_;
}

void ArchiveWatch::demand_usable() const {
  if (const Fault found = fault(); !found.cause.empty()) {
    fail(Errc::unavailable, "the archive of node {}, {}, cannot be used: {}", node_.self,
         node_.config.archive.url, found.cause);
  }
}

std::stop_token ArchiveWatch::until_fault() const {
  const std::lock_guard lock(mutex_);
  return usable_.get_token();
}

void ArchiveWatch::stop() {
  {
    const std::lock_guard lock(mutex_);
    usable_.request_stop();
  }
  thread_ = {};
  answers_.stop();
}

}  // namespace cairn::node
