// Checks every copy of a version's segments.
#include "client/tiers/census.hpp"
#include "client/tiers/tiers.hpp"
#include "client/tiers/walk.hpp"

namespace cairn::client {
namespace {

struct Verifier {
  Context& context;
  Owners owners{context};
  VerifyReport report;
  std::map<TxnId, std::uint64_t> missing;  ///< Shards, by the version that wrote them.

  Finish start(const format::SegmentRef& segment) {
    Links& links = context.session.links;
    const auto map = links.map();
    std::vector<std::shared_future<Result<Buffer>>> shards;
    for (std::uint32_t index = 0; index < segment.placement.shards(); ++index) {
      const auto holders = map->holders(segment, index);
      const format::ShardId id{segment.id, static_cast<std::uint8_t>(index)};
      const protocol::ReadShard request{id, 0, 1, Priority::background, true};
      if (!holders.empty()) shards.push_back(links.start(holders.front(), Lane::bulk_read, request).share());
    }
    std::function<Status()> archived;
    if (!owners.unpersisted(segment.id.pack.txn))
      archived = ask_owner<protocol::VerifyArchived>(context, segment);
    return [=, this] { finish(segment, shards, archived); };
  }

  void finish(const format::SegmentRef& segment,
              const std::vector<std::shared_future<Result<Buffer>>>& shards,
              const std::function<Status()>& archived) {
    ++report.segments;
    std::uint64_t good = 0;
    for (const auto& shard : shards) {
      const Errc code = await(shard).code();
      ++(code == Errc::ok ? good : code == Errc::corrupt ? report.bad_shards : missing[segment.id.pack.txn]);
    }
    const Status copy = archived ? archived() : Status{Errc::not_found};
    if (!copy.ok() && !surely_gone(copy.code)) raise(copy);
    if (archived && !copy.ok()) ++report.bad_archive_segments;
    if (copy.ok() || good >= segment.placement.data_shards()) return;

    SegmentReader reader(context.session, context.patience());
    const auto read =
        attempt([&] { return reader.read({segment, 0, segment.length}, {Priority::background}); });
    if (read.code() == Errc::unavailable) raise(read.failure());
    if (!read.ok()) ++report.unreadable_segments;
  }
};

VerifyReport verify_bare(Context& context, const commit::Record& record) {
  VerifyReport report;
  for_segments(context, record, [&](const format::SegmentRef& segment) {
    return
        [&,
         read =
             context.session.archive->start({segment, 0, segment.length}, context.options.timeout).share()] {
          const Errc code = await(read).code();
          ++report.segments;
          if (code == Errc::ok) return;
          if (!surely_gone(code)) raise(read.get().failure());
          ++report.bad_archive_segments;
          ++report.unreadable_segments;
        };
  });
  return report;
}

VerifyReport verify_tiers(Context& context, const commit::Record& record) {
  Verifier verifier{context};
  for_segments(context, record, [&](const format::SegmentRef& segment) { return verifier.start(segment); });
  // Shards may go once their version is persisted, which it may have become meanwhile.
  Owners now(context);
  for (const auto& [owner, missing] : verifier.missing) {
    if (now.unpersisted(owner)) verifier.report.bad_shards += missing;
  }
  return verifier.report;
}

void verify_log(Context& context, const commit::Record& record) {
  const Status log = context.session.archive ? context.session.archive->check_log(context.options.timeout)
                                             : ask_owner<protocol::VerifyLog>(context, record.root.segment)();
  if (log.code == Errc::corrupt) fail(log.code, "{} is whole, but {}", commit::name_of(record), log.message);
  if (!log.ok()) raise(log);
}

}  // namespace

VerifyReport verify(Context& context, const commit::Record& record) {
  const VerifyReport report =
      context.session.archive ? verify_bare(context, record) : verify_tiers(context, record);
  if (report.bad_archive_segments > 0) check_not_pruned(context, record);
  const bool whole = report.bad_shards + report.bad_archive_segments + report.unreadable_segments == 0;
  if (whole && record.state == State::persisted) verify_log(context, record);
  return report;
}

}  // namespace cairn::client
