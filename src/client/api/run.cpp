#include "base/text.hpp"
#include "client/api/run_handle.hpp"
#include "client/launcher.hpp"
#include "client/read/version_reader.hpp"
#include "client/tiers/census.hpp"
#include "client/tiers/tiers.hpp"
#include "client/write/writer.hpp"

namespace cairn {
namespace {

namespace query = commit::query;
using client::RunHandle;

Participant completed(const client::Context& context, const Participant& given) {
  context.session.owner.check();
  Participant me = client::with_rank_count(given);
  if (me.job.empty() && me.ranks > 1) {
    fail(Errc::invalid,
         "a job with several ranks needs a job token, the same in all ranks and new for each launch");
  }
  if (me.job.empty()) me.job = context.token;
  return me;
}

std::optional<commit::Record> find(const RunHandle& run, const commit::Query& query) {
  commit::Answer answer = run.context->ask(query);
  if (answer.records.empty()) return std::nullopt;
  return std::move(answer.records.front());
}

commit::Record readable(const RunHandle& run, VersionId version) {
  return find(run, query::Open{run.name, version}).value();
}

std::optional<VersionId> id_of(const std::optional<commit::Record>& record) {
  return record ? std::optional(record->version) : std::nullopt;
}

void take_run(RunHandle& run, const Participant& me) try {
  run.claim(me)->admission(run.context->options.timeout);
} catch (const Error&) {
  run.withdraw(me.job);
  throw;
}

// A version that was aborted before this rank came counts as begun, as it does for the other ranks.
std::shared_ptr<client::Writer> admit(const RunHandle& run, VersionId version, const Participant& me,
                                      const WriteOptions& options) try {
  auto writer = std::make_shared<client::Writer>(*run.context, run.name, version, me, options);
  run.context->note_begun(run.name, me, version);
  return writer;
} catch (const Error& error) {
  if (error.code() == Errc::aborted || error.code() == Errc::buffer_full)
    run.context->note_begun(run.name, me, version);
  throw;
}

// Asks until `done`, more rarely the longer it takes. Returns false if `limit` passed first.
bool poll(Millis limit, const std::function<bool()>& done) {
  const Instant began = Clock::now();
  const Instant end = after(limit);
  while (!done()) {
    if (until(end) == 0ms) return false;
    const Millis pause = std::clamp(std::chrono::ceil<Millis>(Clock::now() - began) / 20, 2ms, 200ms);
    std::this_thread::sleep_for(std::min(pause, until(end)));
  }
  return true;
}

}  // namespace

const std::string& Run::name() const { return handle_->name; }

Transaction Run::begin(VersionId version, const Participant& given, const WriteOptions& options) const {
  const auto& context = handle_->context;
  context->session.require_cluster("writing a version");
  const Participant me = completed(*context, given);
  auto writer = admit(*handle_, version, me, options);
  context->keep(writer);
  handle_->claim(me);
  // The writer refers to the context, so a handle owns both and lets the writer go first.
  const auto both =
      make_process_owned<std::pair<std::shared_ptr<client::Context>, decltype(writer)>>(context, writer);
  return Transaction({both, writer.get()});
}

Transaction Run::begin_next(const Participant& given, WriteOptions options) const {
  client::Context& context = *handle_->context;
  context.session.require_cluster("writing a version");
  const Participant me = completed(context, given);
  // Only the step tells one checkpoint from another: a rank that skipped one would fill it in with its next.
  if (me.ranks > 1 && !options.step) {
    fail(Errc::invalid,
         "several ranks must give the step (--step in a command) when the store chooses the ID, so that it "
         "cannot mix two checkpoints");
  }
  if (options.step) options.agreed["the step"] = std::to_string(*options.step);
  std::unique_lock lone(handle_->lone_begin, std::defer_lock);
  if (me.ranks == 1) lone.lock();
  const VersionId highest = context.highest_begun(name(), me);
  take_run(*handle_, me);
  return begin(
      context.ask(query::NextId{name(), me.job, me.attempt, me.ranks, options.step, highest}).next_id, me,
      options);
}

std::optional<Version> Run::peek(const Participant& given) const {
  const auto& context = handle_->context;
  // A cluster may be adding to the archive, and nothing would hold the ranks to one version.
  if (context->session.archive && given.ranks > 1) {
    fail(Errc::refused,
         "several ranks need a cluster to agree on a restart; with an archive alone, let one rank find the "
         "newest fit version, and open that on all");
  }
  const Participant me = completed(*context, given);
  const auto record = me.ranks == 1
                          ? find(*handle_, query::Newest{name(), true})
                          : find(*handle_, query::Peek{name(), me.job, me.attempt, me.rank, random_u128()});
  if (!record) return std::nullopt;
  // A lone reader may only be looking, which is no reason to fill the buffer.
  return Version(make_process_owned<client::VersionReader>(context, *record, me.ranks > 1));
}

std::optional<Version> Run::restart(const Participant& given) const {
  const auto& context = handle_->context;
  if (context->session.archive) return peek(given);
  const Participant me = completed(*context, given);
  take_run(*handle_, me);
  const auto record = find(*handle_, query::Restart{name(), me.job, context->restart_round(name(), me.job)});
  context->count_restart(name(), me.job);
  if (!record) return std::nullopt;
  return Version(make_process_owned<client::VersionReader>(context, *record, true));
}

std::optional<VersionId> Run::newest() const { return id_of(find(*handle_, query::Newest{name(), false})); }

std::optional<VersionId> Run::newest_fit() const {
  return id_of(find(*handle_, query::Newest{name(), true}));
}

Version Run::open(VersionId version) const {
  return Version(
      make_process_owned<client::VersionReader>(handle_->context, readable(*handle_, version), false));
}

std::optional<VersionId> Run::wait_next(std::optional<VersionId> seen, Millis limit) const {
  client::Context& context = *handle_->context;
  const Instant end = after(limit);
  std::optional<VersionId> next;
  poll(limit, [&] {
    const Millis patience = std::min(context.options.timeout, std::max<Millis>(until(end), 1s));
    const auto records = context.session.ask(query::Next{name(), seen}, {patience}).records;
    if (!records.empty()) next = records.front().version;
    return next.has_value();
  });
  return next;
}

std::vector<VersionInfo> Run::versions() const {
  std::vector<commit::Record> records;
  for (query::Versions next{name()};;) {
    const auto page = handle_->context->ask(next).records;
    if (page.empty()) break;
    records.insert(records.end(), page.begin(), page.end());
    next.after = page.back().version;
  }
  const std::vector<bool> buffered = client::Census(*handle_->context).buffered(records);
  std::vector<VersionInfo> infos;
  for (std::size_t i = 0; i < records.size(); ++i)
    infos.emplace_back(commit::describe(records[i])).buffered = buffered[i];
  return infos;
}

VersionInfo Run::outcome(VersionId version, const std::string& job,
                         std::optional<std::uint32_t> attempt) const {
  return commit::describe(
      find(*handle_, query::Outcome{name(), version, job.empty() ? handle_->context->token : job, attempt})
          .value());
}

void Run::abort(VersionId version, std::string_view reason) const {
  handle_->context->session.require_cluster("aborting a version");
  const auto latest =
      find(*handle_, query::Versions{name(), version == 0 ? std::nullopt : std::optional(version - 1)});
  if (!latest || latest->version != version)
    fail(Errc::not_found, "run {} has no version {}", quote(name()), version);
  handle_->context->ask(query::Abort{latest->txn, std::string(reason.substr(0, limits::reason_bytes))});
}

void Run::mark(VersionId version, const Marks& marks) const {
  handle_->context->session.require_cluster("marking a version");
  const TxnId txn = readable(*handle_, version).txn;
  handle_->context->ask(query::Mark{txn, marks});
  // The mark is in force now. Giving it a moment to reach the archive lets it outlive the buffer too.
  poll(2s, [&] {
    const auto record = find(*handle_, query::ByTxn{txn});
    return !record || record->state != State::persisted || record->published >= record->revision;
  });
}

bool Run::persist(VersionId version, Millis limit) const {
  const TxnId txn = readable(*handle_, version).txn;
  return poll(limit, [&] {
    const auto record = find(*handle_, query::ByTxn{txn});
    if (!record)
      fail(Errc::lost, "version {} of run {} was lost before it was persisted", version, quote(name()));
    if (!record->ending.ok()) raise(record->ending);
    return record->state != State::committed;
  });
}

Advice Run::advise(std::uint64_t bytes) const {
  return handle_->context->ask(query::Advise{name(), bytes}).advice;
}

void Run::evict(VersionId version) const { client::evict(*handle_->context, readable(*handle_, version)); }

void Run::stage(VersionId version) const { client::stage(*handle_->context, readable(*handle_, version)); }

VerifyReport Run::verify(VersionId version) const {
  return client::verify(*handle_->context, readable(*handle_, version));
}

}  // namespace cairn
