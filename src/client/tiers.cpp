#include "client/tiers.hpp"

#include "base/interrupt.hpp"
#include "client/census.hpp"
#include "client/segment_reader.hpp"
#include "format/entry.hpp"

namespace cairn::client {
namespace {

// Calls `start` for each segment that the version needs, and later the function that it returned, with a
// bounded number of segments in between.
using Finish = std::function<void()>;
void for_segments(Context& context, const commit::Record& record,
                  const std::function<Finish(const format::SegmentRef&)>& start) {
  SegmentReader reader(context.session, context.patience());
  std::deque<Finish> started;
  const auto visit = [&](const format::SegmentRef& segment) {
    started.push_back(start(segment));
    if (started.size() <= std::max(8U, 4 * context.session.links.size())) return;
    started.front()();
    started.pop_front();
  };
  const format::IndexReader index = open_index(reader, record.root, &context.pages);
  format::visit_segments(index, visit);
  format::visit_borrowed(index, visit);
  for (const Finish& finish : started) finish();
}

// Sends the request to the segment's owner, and when waited for, to others if that one cannot be reached.
template <class Request>
std::function<Status()> ask_owner(Context& context, const format::SegmentRef& segment) {
  Links& links = context.session.links;
  const auto send = [&links, segment](std::uint32_t tries, Millis patience) {
    return links.start(owner_of(links, segment.id, tries / 2), Lane::bulk_read, Request{segment, patience})
        .share();
  };
  return [&context, send, first = send(0, context.options.timeout)] {
    Retry retry(context.patience());
    Result<Done> result = await(first);
    for (std::uint32_t tries = 1; result.code() == Errc::unavailable; ++tries) {
      retry.again(result.failure());
      result = await(send(tries, retry.left()));
    }
    return result.ok() ? Status{} : result.failure();
  };
}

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
    if (owners.of(segment.id.pack.txn).state != State::committed)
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
    if (!copy.ok() && copy.code != Errc::not_found && copy.code != Errc::corrupt) raise(copy);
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
          if (code != Errc::not_found && code != Errc::corrupt) raise(read.get().failure());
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
    if (now.of(owner).state == State::committed) verifier.report.bad_shards += missing;
  }
  return verifier.report;
}

// What a prune has deleted meanwhile is no damage.
void check_not_pruned(Context& context, const commit::Record& record) {
  context.ask(commit::query::Open{record.run, record.version});
}

}  // namespace

void evict(Context& context, const commit::Record& record) {
  context.session.require_cluster("evicting");
  if (record.state != State::persisted) {
    fail(Errc::refused, "{} is not persisted yet, so it cannot be evicted; persist it first",
         commit::name_of(record));
  }
  // A node that is down keeps its shards, which it may evict like any others.
  Links& links = context.session.links;
  for (Retry retry(context.patience());;) {
    const auto results =
        links.ask_all(protocol::Evict{record.txn}, {context.options.timeout, retry.silence()});
    NodeId node = 0;
    while (node < results.size() && (results[node].ok() || !links.map()->up(node))) ++node;
    if (node == results.size()) return;
    retry.again(results[node].failure());
    context.ask(commit::query::ByTxn{record.txn});
  }
}

void stage(Context& context, const commit::Record& record) {
  context.session.require_cluster("staging");
  Census census(context);
  if (!record.base && census.buffered(record)) return;
  Owners owners(context);
  for_segments(context, record, [&](const format::SegmentRef& segment) -> Finish {
    const TxnId owner = segment.id.pack.txn;
    if (census.holds_all_of(owner) || (record.base && owners.of(owner).state == State::committed))
      return [] {};
    return [&, staged = ask_owner<protocol::StageSegment>(context, segment)] {
      const Status status = staged();
      if (status.ok()) return;
      if (status.code == Errc::not_found) check_not_pruned(context, record);
      fail(status.code == Errc::not_found ? Errc::corrupt : status.code, "{} cannot be staged: {}",
           commit::name_of(record), status.message);
    };
  });
}

VerifyReport verify(Context& context, const commit::Record& record) {
  const VerifyReport report =
      context.session.archive ? verify_bare(context, record) : verify_tiers(context, record);
  if (report.bad_archive_segments > 0) check_not_pruned(context, record);
  return report;
}

}  // namespace cairn::client
