// Checks every copy of a version's segments.
#include <thread>

#include "client/cluster/verify_protocol.hpp"
#include "client/tiers/census.hpp"
#include "client/tiers/tiers.hpp"
#include "client/tiers/unverified.hpp"
#include "client/tiers/walk.hpp"
#include "format/frame.hpp"

namespace cairn::client {
namespace {

constexpr Millis longest_silence = 15s;
constexpr Millis log_patience = 3s;

bool whole(const VerifyReport& report) {
  return report.bad_shards + report.bad_archive_segments + report.unreadable_segments == 0;
}

struct Verifier {
  Context& context;
  Status& hidden;  ///< Why it is not known whether what is bad in the archive has a good copy.
  VerifyReport& report;
  Owners owners{context};
  std::map<TxnId, std::uint64_t> missing;  ///< Shards, by the version that wrote them.
  std::map<TxnId, Status> unchecked;       ///< Why some of those that a version wrote could not be read.
  std::optional<Instant> waits_until;

  Millis silence() const { return std::min(context.patience().timeout / 2, longest_silence); }

  Finish start(const format::SegmentRef& segment) {
    const auto shards = call_owner<protocol::VerifyShards>(context, segment);
    std::function<Status()> archived;
    if (!owners.unpersisted(segment.id.pack.txn))
      archived = ask_owner<protocol::VerifyArchived>(context, segment);
    return [=, this] { finish(segment, shards().value(), archived); };
  }

  void finish(const format::SegmentRef& segment, protocol::ShardCounts shards,
              const std::function<Status()>& archived) {
    // A node that pauses is waited for.
    while (!archived && shards.bad == 0 && !shards.doubt.ok()) {
      if (!waits_until) waits_until = after(silence());
      if (Clock::now() >= *waits_until) break;
      std::this_thread::sleep_for(100ms);
      shards = call_owner<protocol::VerifyShards>(context, segment)().value();
    }
    ++report.segments;
    report.bad_shards += shards.bad;
    if (!shards.doubt.ok()) {
      unchecked[segment.id.pack.txn] = shards.doubt;
    } else if (shards.missing > 0) {
      missing[segment.id.pack.txn] += shards.missing;
    }
    const Status copy = archived ? archived() : Status{Errc::not_found};
    if (!copy.ok() && !surely_gone(copy.code)) raise(copy);
    if (archived && !copy.ok()) ++report.bad_archive_segments;
    if (copy.ok() || shards.good >= segment.placement.data_shards()) return;

    if (archived && !hidden.ok()) return;
    // The archive's bad copy is damage, whatever a silent node may have.
    SegmentReader reader(context.session,
                         archived && !shards.doubt.ok() ? Patience{silence()} : context.patience());
    const auto read = attempt(
        [&] { format::check_decoding(reader.read({segment, 0, segment.length}, {Priority::background})); });
    if (read.code() == Errc::unavailable) {
      if (!archived) raise(read.failure());
      hidden = read.failure();
    } else if (!read.ok()) {
      ++report.unreadable_segments;
    }
  }
};

void verify_bare(Context& context, const commit::Record& record, VerifyReport& report) {
  for_segments(context, record, [&](const format::SegmentRef& segment) {
    return
        [&,
         read =
             context.session.archive->start({segment, 0, segment.length}, context.options.timeout).share()] {
          const Result<Buffer>& frames = await(read);
          const auto checked = attempt([&] { format::check_decoding(Result(frames).value()); });
          const Errc code = checked.code();
          ++report.segments;
          if (code == Errc::ok) return;
          if (!surely_gone(code)) raise(checked.failure());
          ++report.bad_archive_segments;
          ++report.unreadable_segments;
        };
  });
}

void verify_tiers(Context& context, const commit::Record& record, VerifyReport& report, Status& hidden) {
  Verifier verifier{context, hidden, report};
  for_segments(context, record, [&](const format::SegmentRef& segment) { return verifier.start(segment); });
  // Shards may go once their version is persisted, which it may have become meanwhile.
  Owners now(context);
  for (const auto& [owner, missing] : verifier.missing) {
    if (now.unpersisted(owner)) report.bad_shards += missing;
  }
  // Silence is no damage, and no proof that there is none.
  for (const auto& [owner, why] : verifier.unchecked) {
    if (!whole(report) || !now.unpersisted(owner)) continue;
    fail(Errc::unavailable, "every byte of {} can be read, but some of its shards could not be checked: {}",
         commit::name_of(record), why.message);
  }
}

void verify_log(Context& context, const commit::Record& record) {
  const Status log = context.session.archive ? context.session.archive->check_log(context.options.timeout)
                                             : ask_owner<protocol::VerifyLog>(context, record.root.segment)();
  if (log.code == Errc::corrupt) fail(log.code, "{} is whole, but {}", commit::name_of(record), log.message);
  if (!log.ok()) raise(log);
}

// If it does, what has failed is this version's own, and no outage.
bool log_answers(Context& context, const commit::Record& record) {
  const Millis patience = std::min(context.options.timeout, log_patience);
  Links& links = context.session.links;
  const auto asked = attempt([&] {
    if (context.session.archive) return void(context.session.archive->check_log(patience));
    const protocol::VerifyLog request{record.root.segment, patience};
    await(links.start(owner_of(links, record.root.segment.id), Lane::bulk_read, request)).value();
  });
  return asked.ok() || asked.code() == Errc::corrupt;
}

}  // namespace

VerifyReport verify(Context& context, const commit::Record& record) {
  Status hidden;
  VerifyReport report;
  const auto walked = attempt([&] {
    context.session.archive ? verify_bare(context, record, report)
                            : verify_tiers(context, record, report, hidden);
  });
  if (!walked.ok()) {
    const bool unread =
        walked.code() == Errc::unavailable || walked.code() == Errc::refused || walked.code() == Errc::io;
    if (!unread || record.state != State::persisted || !log_answers(context, record)) raise(walked.failure());
    hidden = walked.failure();
  }
  if (report.bad_archive_segments > 0) check_not_pruned(context, record);
  // The cluster takes no client's word for a loss, or for its end. It looks for itself, and mends what it
  // can.
  if (!context.session.archive && (report.bad_archive_segments > 0 || record.loss))
    context.ask(commit::query::CheckArchived{record.txn, random_u64(), true});
  const std::string name = commit::name_of(record);
  if (!walked.ok()) {
    const std::string why = fmt::format(
        "{} {}, though the archive answers: {}", name,
        whole(report) ? "cannot be checked" : "is damaged, and cannot be checked to its end", hidden.message);
    if (!whole(report)) throw PartlyVerifiedAs<Errc::corrupt>(why, report);
    if (hidden.code == Errc::refused) throw PartlyVerifiedAs<Errc::refused>(why, report);
    throw PartlyVerifiedAs<Errc::unavailable>(why, report);
  }
  if (!hidden.ok() && report.unreadable_segments == 0) {
    throw PartlyVerifiedAs<Errc::corrupt>(
        fmt::format("{} is damaged in the archive, and no other copy can be reached now: {}", name,
                    hidden.message),
        report);
  }
  if (whole(report) && record.state == State::persisted) verify_log(context, record);
  return report;
}

}  // namespace cairn::client
