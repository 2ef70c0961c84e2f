#include "commit/drain/log_publisher.hpp"

#include "commit/drain/overtaking.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_compared = 256;
constexpr Millis longest_copy_rest = 10min;

/// Enough of each incarnation's oldest logged versions to know them again in a backup's log.
std::vector<Record> oldest_logged(const Ledger& ledger) {
  std::vector<Record> oldest;
  std::map<Incarnation, std::size_t> counts;
  for (const auto& [txn, record] : ledger.records()) {
    if (record.published > 0 && ++counts[incarnation_of(txn)] <= most_compared)
      oldest.push_back({.txn = txn, .run = record.run, .version = record.version, .times = record.times});
  }
  return oldest;
}

// Until its prune is in the log, a recovery can bring a version back.
void note_published(Record& record, std::uint32_t revision) {
  record.published = revision;
  if (record.gone_for_good()) record.attributes.clear();
}

/// What the entries that a task had to pass have and the catalog lacks, or nothing.
std::string news_to(const Ledger& ledger, const TaskResult& result) {
  for (const Record& met : result.met) {
    const Record* known = ledger.find(met.txn);
    // A catalog that has gone back may have made another mark under the same revision.
    if (known == nullptr || known->revision < met.revision ||
        (known->revision == met.revision && (known->unfit != met.unfit || known->pinned != met.pinned)))
      return fmt::format("version {} of a run", met.version);
  }
  for (const CredentialId id : result.revoked) {
    if (!ledger.grants().contains(id) || !ledger.grants().at(id).revoked) return "a revocation";
  }
  for (const auto& [run, job] : result.fences) {
    if (!ledger.run(run).fenced.contains(job)) return "a fence";
  }
  return std::ranges::all_of(result.lasting, std::bind_front(&LastingKeys::has_reached, &ledger.lasting()))
             ? ""
             : "later settings";
}

}  // namespace

bool LogPublisher::take_older_archive() {
  if (takes_older_ && trouble_.code == Errc::invalid) {
    takes_older_ = false;
    trouble_.code = Errc::refused;
    raise(trouble_);
  }
  if (takes_older_) return true;
  if (log_ == Log::behind) {
    log_repair_.take_older_log();
    return takes_older_ = true;
  }
  if (!compared_ && trouble_.code != Errc::refused && !state_.halted())
    fail(Errc::unavailable, "the cluster has not yet read its archive");
  return false;
}

// No record passes its run's rule, and no new version its run's marks. No run waits for another.
void LogPublisher::advance() {
  if (publishing_ || state_.now < publish_at_) return;
  const Ledger& ledger = state_.ledger;
  published_.clear();
  const std::uint64_t settings = log_repair_.begin_entry();
  const auto has_rule = [&](const std::string& run) { return ledger.rule_edition(run) <= settings; };
  const LogQueue& queue = ledger.unpublished();
  const LogQueue::Places taken =
      queue.next(last_lane_, compared_ ? state_.settings.entry_records : 0, has_rule);
  for (const auto& [order, txn] : taken) {
    const auto stale = stale_copies_.find(txn);
    if (stale == stale_copies_.end() || state_.now >= stale->second.due ||
        stale->second.revision != ledger.at(txn).revision)
      published_.push_back(ledger.at(txn));
  }
  LogPayload payload{ledger.cluster().founding};
  std::set<TxnId> drained;
  const auto may_enter = [&](const Record& record) {
    return has_rule(record.run) && std::ranges::includes(taken, queue.marks(record.run));
  };
  for (const Record* record :
       drains_.take_ready(log_ == Log::sound ? state_.settings.entry_records : 0, may_enter)) {
    published_.emplace_back(*record).state = State::persisted;
    published_.back().times.persisted = state_.wall;
    drained.insert(record->txn);
    if (record->revision > 1) payload.marked_early.push_back(record->txn);
  }
  appending_ = !published_.empty() || (compared_ && log_repair_.wants_entry()) || takes_older_;
  if (!appending_ && log_ == Log::sound) return;
  for (Record& record : published_) note_published(record, record.revision);
  payload.records = published_;
  payload.places = places_to_keep(ledger, published_);
  log_repair_.fill(payload);
  if (takes_older_) payload.copies = oldest_logged(ledger);
  sent_at_ = state_.now;
  publishing_ =
      state_.tasks.start(PublishTask{state_.settings.incarnation, ledger.cluster().log_position,
                                     std::move(payload), appending_, std::move(drained), takes_older_},
                         trouble_.ok() ? std::optional(state_.settings.self) : reached_log_);
}

void LogPublisher::collect() {
  if (!publishing_ || !publishing_->result()) return;
  const TaskResult result = *publishing_->result();
  reached_log_ = result.status.ok() ? std::optional(publishing_->node()) : std::nullopt;
  publishing_.reset();
  if (result.status.ok()) return finish(result);
  trouble_ = result.status;
  publish_at_ = state_.now + timing::task_retry;
  if (!result.abandoned && log_ != Log::behind) log_ = result.behind ? Log::behind : Log::failing;
}

void LogPublisher::finish(const TaskResult& result) {
  // To read the log does not end the trouble of a version that could not enter it.
  if (log_ < Log::failing || !drains_.any_drained()) trouble_ = {};
  if (log_ == Log::behind) log_ = Log::failing;
  if (result.superseded) return state_.set_halted(std::string(superseded_message));
  if (const std::string news = news_to(state_.ledger, result); !news.empty())
    return state_.set_halted(
        fmt::format("the catalog is behind the archive, which has {}; run `cairn recover`", news));
  if (result.gap) log_repair_.take_older_log();
  const bool entered = !result.unfinished && result.unwhole.empty();
  if (!result.unfinished) {
    log_ = Log::sound;
    compared_ = true;
    for (const TxnId txn : result.unwhole) drains_.repeat(txn);
  }
  if (entered) record_entry(result);
  if (ClusterRecord cluster = state_.ledger.cluster(); cluster.log_position != result.position) {
    cluster.log_position = result.position;
    state_.ledger.save(cluster);
  }
  if (!entered || !appending_) return;
  takes_older_ = false;
  log_repair_.appended();
}

void LogPublisher::record_entry(const TaskResult& result) {
  for (const Record& sent : published_) {
    if (const auto cause = result.stale_copies.find(sent.txn); cause != result.stale_copies.end()) {
      // Each try holds up the log, so they are ever further apart.
      StaleCopy& stale = stale_copies_.try_emplace(sent.txn, StaleCopy{sent_at_}).first->second;
      const Millis rest = std::clamp(2 * (state_.now - stale.since), timing::task_retry, longest_copy_rest);
      stale = {stale.since, state_.now + rest, sent.revision, cause->second};
      continue;
    }
    stale_copies_.erase(sent.txn);
    Record record = state_.ledger.at(sent.txn);
    if (record.state == State::committed) {
      record.state = State::persisted;
      state_.last_persisted = state_.now;
    }
    record.times.persisted = sent.times.persisted;
    note_published(record, sent.revision);
    state_.announce(record);
  }
}

bool LogPublisher::is_stuck(Millis patience) const {
  return !stale_copies_.empty() ||
         (appending_ && (!trouble_.ok() || (publishing_ && state_.now - sent_at_ > patience)));
}

void LogPublisher::describe(Health& health) const {
  if (!trouble_.ok()) health.problems.push_back("the archive's log cannot be reached: " + trouble_.message);
  log_repair_.describe(health);
  health.log.behind = log_ == Log::behind;
  for (const auto& [txn, stale] : stale_copies_ | std::views::take(most_listed)) {
    health.problems.push_back(
        fmt::format("a change of {} waits for the copy of its record to be rewritten: {}",
                    name_of(state_.ledger.at(txn)), stale.cause));
  }
}

}  // namespace cairn::commit
