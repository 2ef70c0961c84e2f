#include "node/recovery/recovery.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "archive/incarnations.hpp"
#include "archive/log.hpp"
#include "archive/reserve.hpp"
#include "archive/takeover.hpp"
#include "archive/verdicts.hpp"
#include "base/text.hpp"
#include "client/cluster/recover.hpp"
#include "commit/ledger/bootstrap.hpp"
#include "commit/ledger/survivors.hpp"
#include "node/identity/roll_call.hpp"
#include "node/recovery/living_holder.hpp"
#include "node/recovery/original.hpp"
#include "node/recovery/unreadable.hpp"
#include "upgrade/pending.hpp"

namespace cairn::node {
namespace {

namespace query = commit::query;

constexpr Millis query_wait = 20s;
constexpr Millis probe_wait = 500ms;
constexpr Millis time_to_serve = 3s;
constexpr Millis founding_wait = 10min;
// A node that is named as stopped may start, and serve unseen until the number is reserved.
constexpr Millis names_last = 30s;
constexpr std::string_view catalog_stake = "all that they have, or may still be acknowledging";

/// Throws Refused if only a later release can read the records, which are then not lost.
catalog::Records first_records(catalog::Adopted adopted) {
  adopted.records.erase(std::string(upgrade::pending_key));
  auto records = attempt([&] { return commit::carry_over(adopted); });
  if (records.code() == Errc::refused)
    fail(Errc::refused, "the catalog is left as it is: {}", records.failure().message);
  if (records.ok()) return std::move(records.value());
  spdlog::warn("the old catalog's records cannot be used: {}", records.failure().message);
  return {};
}

/// The same check, before any node is disturbed. Returns whether one gave its records.
bool check_format(catalog::Catalog& catalog, const std::stop_token& stop) {
  auto records = attempt([&] { return catalog.peek(stop); });
  if (records.ok()) first_records({.records = std::move(records.value())});
  return records.ok();
}

/// A log that no new catalog could be filled from must not cost the old one.
void check_log(archive::Archive& archive, const std::stop_token& stop) {
  archive::scan_log(
      archive, 0, {.stop = stop},
      [](const archive::LogEntry& entry) { commit::Remains().take(entry.incarnation, entry.payload); },
      [](std::uint64_t) {});
}

/// The new catalog would take in all that the log has, and a run could have two histories.
void check_lineage(Resources& node, catalog::Catalog& catalog, const std::stop_token& stop) {
  auto old = attempt([&] {
    return commit::decode_stored<commit::ClusterRecord>(catalog.peek(stop)[std::string(commit::cluster_key)]);
  });
  if (!old.ok() || !old.value().founded) return;
  const archive::Patience patience{.stop = stop};
  const ClusterName name{latest_incarnation(node.links()), old.value().founding};
  if (owner_of_log(*node.archive, name, patience) == LogOwner::same) return;
  const std::string why =
      why_no_backup(*node.archive, old.value().ancestors.value_or(commit::Ancestors()), patience);
  if (why.empty()) return;
  fail(Errc::refused,
       "{}; correct its url, or name an empty one and run `cairn init`, or to go on from that archive alone, "
       "move the nodes' folders aside",
       why);
}

bool at_any_time() { return true; }

/// A wait that goes on beside others.
class Vigil {
 public:
  explicit Vigil(std::function<void(const std::stop_token&)> wait)
      : thread_(start_thread([this, wait = std::move(wait)](const std::stop_token& stop) {
          result_ = attempt([&] { wait(stop); });
          ended_ = Clock::now();
        })) {}

  /// After a refusal, a catalog that has caused it gets the time to begin serving.
  bool has_ended() const {
    const Instant ended = ended_;
    return ended != Instant::max() && (result_.ok() || Clock::now() >= ended + time_to_serve);
  }
  /// Throws as the wait did. It must have ended.
  void conclude() { result_.value(); }

 private:
  Result<Done> result_ = Done{};
  std::atomic<Instant> ended_ = Instant::max();
  std::jthread thread_;
};

void report_new_catalog(const commit::Health& health, RecoverReport& report) {
  report.rebuilt_catalog = true;
  report.log_gap = health.log.founded_over_gap;
  report.unknown =
      "the new catalog has what the running nodes and the archive know. Later versions, pins, unfit "
      "marks and prunes may be missing without being listed; check each run with `cairn ls` before you "
      "restart or prune. Retention rules, fences and credentials may be gone or out of date; check "
      "`cairn retain` and `cairn credential list`";
  if (!health.log.decided.empty()) report.unknown += ". " + health.log.decided;
  if (!health.log.left_behind.empty()) report.unknown += ". Not taken in: " + health.log.left_behind;
}

}  // namespace

Recoveries::Recoveries(Resources& node, OwnArchive& archive, catalog::Catalog& catalog,
                       const RelayHost& relay, FolderMounts& mounts, net::Router& router)
    : node_(node), archive_(archive), catalog_(catalog), relay_(relay), mounts_(mounts) {
  router.on_call<protocol::Recover>([this](protocol::Recover request, net::Call<protocol::Recover> call) {
    if (node_.book.at(node_.self).retired()) fail(Errc::unavailable, "node {} has retired", node_.self);
    if (request.which == protocol::Recover::Try::probe) return call.reply(protocol::Recovered{});
    const std::lock_guard lock(mutex_);
    thread_.run([this, request = std::move(request), reply = std::move(call.reply),
                 command = commands_[call.peer]]() mutable {
      const std::stop_callback stopping(node_.stop(), [&] { command.request_stop(); });
      auto result = attempt([&] { return recover(request, command.get_token()); });
      spdlog::info("the recovery has ended{}", result.ok() ? "" : ": " + result.failure().message);
      reply(std::move(result));
    });
  });
}

void Recoveries::disconnected(std::uint64_t peer) {
  const std::lock_guard lock(mutex_);
  if (auto command = commands_.extract(peer)) command.mapped().request_stop();
}

void Recoveries::stop() { thread_.stop(); }

bool Recoveries::catalog_answers(const std::stop_token& stop) {
  const bool answers = attempt([&] { return node_.session.ask(query::Health{}, {probe_wait, stop}); }).ok();
  check_stop(stop);
  return answers;
}

// A pause of this node does not count towards the wait.
bool Recoveries::is_lost(const std::function<bool()>& may_end, const std::stop_token& stop) {
  bool checked = false;
  for (Millis waited = 0ms; waited < waits_.catalog || !may_end();) {
    const Instant begun = Clock::now();
    checked = checked || check_format(catalog_, stop);
    sleep_for(20ms, stop);
    if (catalog_answers(stop)) return false;
    if (may_end() && (catalog_.status().needs_recovery || !relay_.contact().halted.empty())) break;
    waited += std::min(std::chrono::floor<Millis>(Clock::now() - begun), 6 * probe_wait);
  }
  return true;
}

bool Recoveries::decide(Incarnation next, const protocol::Recover& request, const std::stop_token& stop) {
  const archive::Takeover takeover(*node_.archive, next, {.stop = stop});
  check_log(*node_.archive, stop);
  check_lineage(node_, catalog_, stop);
  Original original(*node_.archive, node_.config.archive, next, request.trial, {.stop = stop});
  {
    std::set<Address> addresses;
    for (const NodeRecord& member : Membership(*node_.book.read())) addresses.insert(member.address);
    Vigil own([&](const std::stop_token& end) {
      takeover.wait(waits_.veto, {.stop = end});
      if (!request.trial)
        original.explain(
            [&] { demand_holder_is_gone(takeover.counter(), addresses, request.even_if_paused, end); });
    });
    Vigil other([&](const std::stop_token& end) {
      original.wait(waits_.veto, addresses, request.even_if_paused, {.stop = end});
    });
    // A claim may be void because this cluster's own catalog is back, which is no failure.
    if (!is_lost([&] { return own.has_ended() && other.has_ended(); }, stop)) return false;
    other.conclude(), own.conclude();
  }
  call_roll(node_.links(), request.stopped, catalog_stake, stop);
  const Term followed = relay_.contact().coordinator.term;
  catalog::Records records = first_records(catalog_.adopt(next, request.stopped, stop));
  if (const RelayHost::Contact contact = relay_.contact();
      contact.coordinator.term != followed && contact.halted.empty())
    raise(catalog::overtaken());
  check_stop(stop);

  original.win({.stop = stop});
  original_report_ = original.report();

  // From here on, to end with the command would leave no catalog.
  takeover.win({.stop = node_.stop()});
  spdlog::warn("replacing the catalog with incarnation {}", next);
  catalog_.install(std::move(records), node_.stop());
  return true;
}

bool Recoveries::replace_catalog(const protocol::Recover& request, const std::stop_token& stop) {
  const std::set<NodeId>& named = request.stopped;
  const Instant names_end = after(names_last);
  Incarnation next = 0;
  auto replaced = attempt([&] {
    auto poll = attempt([&] {
      call_roll(node_.links(), named, catalog_stake, stop);
      return catalog_.begin_recovery(named, stop);
    });
    if (!poll.ok() && !is_lost(at_any_time, stop)) return false;
    // A disk may outlive its catalog and the archive's last entries. Only a later incarnation frees its
    // shards.
    const Incarnation last = std::max(poll.value(), latest_incarnation(node_.links()));
    if (!archive::has_log(*node_.archive, {.stop = stop}))
      fail(Errc::refused, "the archive has no log; check that the configuration names the right one");
    archive_.confirm({.stop = stop});
    archive_.confirm_latest({.stop = stop});
    // A node that learns of a bare folder falls silent, and so misses the last roll call.
    mounts_.recall({.stop = stop});
    archive::write_with_reserve(*node_.archive, {.stop = stop}, [&] {
      next = archive::reserve_incarnation(*node_.archive, last, {.stop = stop});
    });
    if (!named.empty() && Clock::now() > names_end)
      fail(Errc::unavailable, "the archive answered so late that the stopped nodes may have started");
    return decide(next, request, stop);
  });
  // This spares the next election a write to the archive.
  if (next != 0 && !(replaced.ok() && replaced.value()))
    (void)attempt([&] { return archive::void_recovery(*node_.archive, next, {2s, node_.stop()}); });
  catalog_.end_recovery();
  if (!replaced.value()) return false;

  // The coordinator of a halted catalog answers with a failure until it learns that it is deposed.
  for (client::Retry retry({founding_wait, stop});;) {
    const auto health = attempt([&] { return node_.session.ask(query::Health{}, {1s, stop}); });
    if (health.ok()) return true;
    // Its coordinator looks for claims only once the catalog is founded.
    auto holds = attempt([&] { return archive::check_claims(*node_.archive, next, {2s, stop}); });
    if (holds.ok() && !holds.value()) fail(Errc::refused, "{}", commit::superseded_message);
    retry.again(health.failure());
  }
}

protocol::Recovered Recoveries::recover(const protocol::Recover& request, const std::stop_token& stop) {
  if (request.which == protocol::Recover::Try::first) done_ = {}, original_report_.clear();
  auto ended = attempt([&] { try_recovery(request, stop); });
  if (ended.ok()) return std::exchange(done_, {});
  std::string changed = done_.report.rebuilt_catalog ? "the catalog has been rebuilt, " : "";
  for (const auto& [run, versions] : done_.lost)
    changed += fmt::format("versions {} of run {} are given up, ", fmt::join(versions, ", "), quote(run));
  fail(ended.code(), "{}{}{}", changed, changed.empty() ? "" : "but ", ended.failure().message);
}

void Recoveries::try_recovery(const protocol::Recover& request, const std::stop_token& stop) {
  RecoverReport& report = done_.report;
  if (!catalog_answers(stop)) {
    if (request.which == protocol::Recover::Try::first) {
      report.rebuilt_catalog = replace_catalog(request, stop);
    } else if (is_lost(at_any_time, stop)) {
      fail(Errc::aborted, "no catalog serves");
    }
  }

  // The command's own file may not list them, and they cannot check its credential.
  client::admit_blank_folders(node_.links());
  const client::Patience patience{query_wait, stop};
  lose_unreadable(node_, request.stopped, request.disks_gone, patience, done_.lost);
  const commit::Health health = node_.session.ask(query::Health{.losses = true}, patience).health;
  report.kept_versions = health.readable_versions;
  for (const auto& [run, versions] : health.log.unreported_losses)
    done_.lost[run].insert(versions.begin(), versions.end());
  if (report.rebuilt_catalog || health.log.unreported) report_new_catalog(health, report);
  if (report.rebuilt_catalog && !original_report_.empty()) report.unknown += ". " + original_report_;
}

}  // namespace cairn::node
