#include "node/tasks/task_runner.hpp"

#include <spdlog/spdlog.h>

#include "archive/incarnations.hpp"
#include "archive/reserve.hpp"
#include "node/tasks/log_tasks.hpp"
#include "node/tasks/repair.hpp"
#include "node/tasks/sweep.hpp"

namespace cairn::node {
namespace {

bool is_look(const commit::Task& task) {
  const auto* check = std::get_if<commit::CheckTask>(&task);
  return check != nullptr && check->is_look();
}

[[noreturn]] void refuse_foreign_archive(const Resources& node, Errc code) {
  fail(code, "the archive of node {}, {}, has no entry of this cluster; check its url", node.self,
       node.config.archive.url);
}

}  // namespace

void TaskRunner::start(commit::TaskId id, commit::Task task,
                       std::function<void(commit::TaskResult, const std::stop_token&)> done) {
  const std::lock_guard lock(mutex_);
  const Signals signals = running_[id] = Signals();
  Pool& pool = pool_for(task);
  pool.run([this, id, signals, task = std::move(task), done = std::move(done)] {
    const std::stop_source& source = signals.work;
    auto result = attempt([&] { return run_until_fault(task, signals); });
    const Status status = result.ok() ? result.value().status : result.failure();
    if (!status.ok() && !source.stop_requested()) {
      watch_.doubt();
      if (std::holds_alternative<commit::DrainTask>(task)) may_be_full_until_ = after(10min);
      constexpr std::array names = {
          "index build", "repair",         "drain", "publication", "sweep",
          "audit",       "check of packs", "pause", "bulletin",    "search for borrowed data"};
      spdlog::warn("{} failed: {}", names.at(task.index()), status.message);
    }
    done(result.ok() ? std::move(result.value()) : commit::TaskResult{result.failure()}, source.get_token());
    const std::lock_guard ended(mutex_);
    if (const auto own = running_.find(id); own != running_.end() && own->second == signals)
      running_.erase(own);
  });
}

Pool& TaskRunner::pool_for(const commit::Task& task) {
  if (const auto* build = std::get_if<commit::BuildTask>(&task))
    return build->base ? builds_on_base_ : builds_;
  if (std::holds_alternative<commit::LoanTask>(task)) return builds_on_base_;
  if (std::holds_alternative<commit::RepairTask>(task)) return mendings_;
  return std::holds_alternative<commit::PublishTask>(task) || is_look(task) ? publications_ : others_;
}

// A request to an archive that has fallen silent would wait for most of a minute.
commit::TaskResult TaskRunner::run_until_fault(const commit::Task& task, const Signals& signals) {
  if (!commit::needs_archive(task)) return run(task, signals);
  Signals own = signals;
  own.work = {};
  const auto end = [&own] { own.work.request_stop(); };
  const std::stop_callback cancelled(signals.work.get_token(), end);
  const std::stop_callback cut_off(watch_.until_fault(), end);
  auto result = attempt([&] { return run(task, own); });
  if (result.code() == Errc::unavailable) watch_.demand_usable();
  return std::move(result.value());
}

commit::TaskResult TaskRunner::run(const commit::Task& task, const Signals& signals) {
  const std::stop_token stop = signals.work.get_token();
  check_stop(stop);
  if (const auto* build = std::get_if<commit::BuildTask>(&task)) return indexer_.build(*build, stop);
  if (const auto* mend = std::get_if<commit::RepairTask>(&task)) {
    return repair(node_, mend->awaited ? awaited_repairs_ : repairs_, *mend, stop);
  }
  if (const auto* pause = std::get_if<commit::PauseTask>(&task)) {
    drains_.pauses.pause(*pause, stop);
    return {};
  }
  if (const auto* loan = std::get_if<commit::LoanTask>(&task)) {
    commit::TaskResult found = checker_.find_loan(*loan, stop, [this] { watch_.demand_usable(); });
    if (!found.packs.lacking.empty() && !archive_.names_cluster({background_patience, stop}))
      refuse_foreign_archive(node_, Errc::unavailable);
    return found;
  }
  watch_.demand_usable();
  const archive::Patience patience = archive::task_patience(stop);
  archive_.confirm_url(patience);
  if (const auto* log = std::get_if<commit::PublishTask>(&task)) {
    const auto find_unwhole = [&] {
      std::vector<commit::Record> drained = log->payload.records;
      std::erase_if(drained,
                    [&](const commit::Record& record) { return !log->drained.contains(record.txn); });
      return checker_.find_unwhole(drained, stop);
    };
    commit::TaskResult result = publish(
        *node_.archive, *log, std::bind_front(&OwnArchive::confirm_shared, &archive_), stop, find_unwhole);
    if (!log->appends && result.status.ok() && !result.superseded) compare_(patience);
    return result;
  }
  if (const auto* look = std::get_if<commit::CheckTask>(&task); look != nullptr && look->glances)
    return {.packs = checker_.check(*look, stop)};
  const bool is_ours = archive_.names_cluster(patience);
  if (const auto* log = std::get_if<commit::AuditTask>(&task))
    return is_ours ? audit(checker_.archive(), *log, stop) : commit::TaskResult{.lacks_head = true};
  if (!is_ours) refuse_foreign_archive(node_, is_look(task) ? Errc::not_found : Errc::unavailable);
  if (const auto* news = std::get_if<commit::BulletinTask>(&task)) {
    const archive::LogEntry entry{news->incarnation, commit::encode_stored(news->payload)};
    archive::write_bulletin(*node_.archive, {news->log_end, entry}, patience);
    return {};
  }
  if (const auto* pruned = std::get_if<commit::SweepTask>(&task)) {
    demand_log_end(*node_.archive, pruned->log_end, patience);
    checker_.demand_fallback(*pruned, stop);
    return sweep(node_, sweeps_, *pruned, stop);
  }
  if (const auto* check = std::get_if<commit::CheckTask>(&task)) {
    demand_log_end(*node_.archive, check->log_end, patience);
    return {.packs = checker_.check(*check, stop)};
  }
  const auto& share = std::get<commit::DrainTask>(task);
  // Otherwise a node whose archive is an older copy could take the same share in every try.
  if (!share.first_try) demand_log_end(*node_.archive, share.log_end, patience);
  // Packs that took the reserve's room would leave none for the next prune.
  if (!share.first_try || Clock::now() < may_be_full_until_.load())
    archive::restore_reserve(*node_.archive, patience);
  return drain(node_, drains_, share, signals.hold, stop);
}

void TaskRunner::release(commit::TaskId id) {
  const std::lock_guard lock(mutex_);
  if (const auto task = running_.find(id); task != running_.end()) task->second.hold.request_stop();
}

void TaskRunner::cancel(commit::TaskId id) {
  const std::lock_guard lock(mutex_);
  if (const auto task = running_.extract(id)) task.mapped().work.request_stop();
}

void TaskRunner::cancel_all() {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, signals] : std::exchange(running_, {})) signals.work.request_stop();
}

void TaskRunner::stop() {
  cancel_all();
  for (Pool* pool : {&builds_, &builds_on_base_, &mendings_, &publications_, &others_}) pool->stop();
}

}  // namespace cairn::node
