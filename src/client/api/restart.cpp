// The calls of a Run that find its restart point.
#include "client/api/run_handle.hpp"
#include "client/cluster/poll.hpp"
#include "client/read/version_reader.hpp"
#include "commit/protocol/validate.hpp"

namespace cairn {
namespace {

namespace query = commit::query;
using client::Context;

/// Tells the coordinator that a version is being read, for as long as this exists.
class ReadNotice {
 public:
  ReadNotice(std::shared_ptr<Context> context, query::Reading reading)
      : context_(std::move(context)),
        reading_(std::move(reading)),
        thread_(start_thread([this](const std::stop_token& stop) {
          for (sleep_for(commit::timing::reading_beat, stop); !stop.stop_requested();
               sleep_for(commit::timing::reading_beat, stop))
            tell({commit::timing::reading_beat, stop});
        })) {}

  ~ReadNotice() {
    thread_ = {};
    reading_.ended = true;
    tell({1s});
  }

 private:
  // If the coordinator does not hear, a version is only pruned sooner or later than it should be.
  void tell(const client::Patience& patience) {
    (void)attempt([&] { context_->session.ask(reading_, patience); });
  }

  const std::shared_ptr<Context> context_;
  query::Reading reading_;
  std::jthread thread_;
};

query::Asker asker_of(const client::RunHandle& run, const Participant& me) {
  commit::check_rank(me.rank, me.ranks);
  return {.job = me.job,
          .attempt = me.attempt,
          .rank = me.rank,
          .ranks = me.ranks,
          .call = random_u64(),
          .has_begun = run.context->begun.highest(run.name, me) > 0};
}

commit::Answer await_pick(Context& context, const commit::Query& question) {
  commit::Answer answer;
  const auto given = [&] {
    answer = context.ask(question);
    return answer.waits_for.empty();
  };
  if (!client::poll(context.options.timeout, given))
    fail(Errc::refused, "{}; wait for its end, or use a higher attempt in all ranks", answer.waits_for);
  return answer;
}

}  // namespace

std::optional<Version> Run::peek(const Participant& given) const {
  const auto& context = handle_->context;
  // A cluster may be adding to the archive, and nothing would hold the ranks to one version.
  if (context->session.archive && given.ranks > 1) {
    fail(Errc::refused,
         "several ranks need a cluster to agree on a restart; with an archive alone, let one rank find the "
         "newest fit version, and open that on all");
  }
  const Participant me = handle_->completed(given);
  const query::Asker asker = asker_of(*handle_, me);
  const commit::Answer answer = context->session.archive ? context->ask(query::Newest{name(), true})
                                                         : await_pick(*context, query::Peek{name(), asker});
  if (answer.records.empty()) return std::nullopt;
  // A lone reader may only be looking, which is no reason to fill the buffer.
  const auto reader = handle_->reader_of(answer.records.front(), me.ranks > 1);
  if (context->session.archive) return Version(reader);
  const auto notice = make_process_owned<ReadNotice>(
      context, query::Reading{name(), answer.records.front().txn, asker.call, answer.pick});
  return Version(
      {std::make_shared<std::pair<decltype(notice), decltype(reader)>>(notice, reader), reader.get()});
}

std::optional<Version> Run::restart(const Participant& given) const {
  const auto& context = handle_->context;
  if (context->session.archive) return peek(given);
  const Participant me = handle_->completed(given);
  query::Restart question{name(), asker_of(*handle_, me), handle_->origin_of(me)};
  question.asker.named = context->begun.pick(name(), me);
  if (!handle_->restores) question.asker.process = client::BegunVersions::process();
  commit::Report claim = handle_->report_of(me);
  claim.restarts = true;
  claim.purpose = {me.attempt, me.ranks};
  handle_->take_run(claim);
  const commit::Answer answer = await_pick(*context, question);
  context->begun.note_pick(name(), me, answer.pick);
  if (answer.records.empty()) return std::nullopt;
  return Version(handle_->reader_of(answer.records.front(), true));
}

}  // namespace cairn
