#include "client/tiers.hpp"

#include "base/interrupt.hpp"
#include "client/segment_reader.hpp"
#include "format/entry.hpp"

namespace cairn::client {
namespace {

// Calls `start` for each segment of the version, and later the function that it returned, with a bounded
// number of segments in between.
using Finish = std::function<void()>;
void sweep(Context& context, const commit::Record& record,
           const std::function<Finish(const format::SegmentRef&)>& start) {
  SegmentReader reader(context.session, context.patience());
  std::deque<Finish> started;
  format::visit_segments(open_index(reader, record.root, &context.pages),
                         [&](const format::SegmentRef& segment) {
                           started.push_back(start(segment));
                           if (started.size() <= std::max(8U, 4 * context.session.links.size())) return;
                           started.front()();
                           started.pop_front();
                         });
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
  const commit::Record& record;
  VerifyReport report;
  std::uint64_t missing = 0;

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
    if (record.state == State::persisted) archived = ask_owner<protocol::VerifyArchived>(context, segment);
    return [=, this] { finish(segment, shards, archived); };
  }

  void finish(const format::SegmentRef& segment,
              const std::vector<std::shared_future<Result<Buffer>>>& shards,
              const std::function<Status()>& archived) {
    ++report.segments;
    std::uint64_t good = 0;
    for (const auto& shard : shards) {
      const Errc code = await(shard).code();
      ++(code == Errc::ok ? good : code == Errc::corrupt ? report.bad_shards : missing);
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
  sweep(context, record, [&](const format::SegmentRef& segment) {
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
  // What a prune has deleted meanwhile is no damage.
  if (report.unreadable_segments > 0) context.ask(commit::query::Open{record.run, record.version});
  return report;
}

}  // namespace

std::vector<bool> find_buffered(Context& context, const std::vector<commit::Record>& records) {
  std::map<TxnId, protocol::Held> sums;
  bool all_answered = true;
  for (auto& node : context.session.links.ask_all(protocol::ListHeld{}, {2s})) {
    all_answered &= node.ok();
    if (!node.ok()) continue;
    for (const protocol::Held& held : node.value()) {
      protocol::Held& sum = sums[held.txn];
      sum.shard_bytes += held.shard_bytes;
      sum.staged_bytes += held.staged_bytes;
      sum.trimmed |= held.trimmed;
    }
  }
  std::vector<bool> buffered;
  for (const commit::Record& record : records) {
    const protocol::Held& sum = sums[record.txn];
    const std::uint64_t whole = record.totals.stored_bytes;
    const bool held = (!sum.trimmed && sum.shard_bytes >= whole) || sum.staged_bytes >= whole;
    // Nothing evicts an unpersisted version, so a silent node is taken to have its shards still.
    buffered.push_back(record.state == State::committed ? held || !all_answered
                                                        : record.state == State::persisted && held);
  }
  return buffered;
}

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
    while (node < links.size() && (results[node].ok() || !links.map()->up(node))) ++node;
    if (node == links.size()) return;
    retry.again(results[node].failure());
    context.ask(commit::query::ByTxn{record.txn});
  }
}

void stage(Context& context, const commit::Record& record) {
  context.session.require_cluster("staging");
  if (find_buffered(context, {record}).front()) return;
  sweep(context, record, [&](const format::SegmentRef& segment) {
    return [&record, staged = ask_owner<protocol::StageSegment>(context, segment)] {
      const Status status = staged();
      if (status.ok()) return;
      fail(status.code == Errc::not_found ? Errc::corrupt : status.code, "{} cannot be staged: {}",
           commit::name_of(record), status.message);
    };
  });
}

VerifyReport verify(Context& context, const commit::Record& record) {
  if (context.session.archive) return verify_bare(context, record);
  Verifier verifier{context, record};
  sweep(context, record, [&](const format::SegmentRef& segment) { return verifier.start(segment); });
  // Shards may go once a version is persisted, which it may have become meanwhile.
  const commit::Answer now = context.ask(commit::query::ByTxn{record.txn});
  if (!now.records.empty() && now.records.front().state == State::committed)
    verifier.report.bad_shards += verifier.missing;
  return verifier.report;
}

}  // namespace cairn::client
