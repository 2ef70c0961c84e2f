#include "client/segments/segment_reader.hpp"

#include <algorithm>

#include "base/interrupt.hpp"
#include "format/frame.hpp"
#include "format/pack_numbers.hpp"

namespace cairn::client {
namespace {

using Sharing = ReadMode::Sharing;

/// Beyond this, the proxy's copies cost more than the handshakes that it saves.
constexpr std::size_t most_bytes_by_proxy = 64 * MiB;

// An empty buffer is a redirect, and passes.
Result<Buffer> checked(Result<Buffer> read, const format::FrameRef& range) {
  if (!read.ok() || read.value().empty()) return read;
  return attempt([&] {
    if (read.value().size() != range.length) fail(Errc::corrupt, "a node sent a range of the wrong length");
    format::check_frames(read.value(), range.segment.id, range.offset);
    return read.value();
  });
}

bool has_bytes(Result<Buffer>& read) { return read.ok() && !read.value().empty(); }

/// How badly the node would serve evicted bytes. With only a slow disk it can still pass them on.
int lag_of(const commit::ClusterMap& map, NodeId node) {
  const commit::SlowParts slow = map.slow_parts(node);
  if (!map.up(node) || slow.link || slow.archive) return 2;
  return slow.disk ? 1 : 0;
}

/// Why the version of which the coordinator has these records can no longer be read, if that is so.
Status ending_of(const std::vector<commit::Record>& records) {
  if (records.empty()) return {Errc::lost, "this version was lost, and the store has since been recovered"};
  const commit::Record& record = records.front();
  if (record.ending.ok() && record.state == State::pruned)
    return failure(Errc::not_found, "{} was pruned while it was being read", commit::name_of(record));
  return record.ending;
}

/// Nodes that are as hard to reach as `shunned` come last.
NodeId ranked(const Links& links, const format::SegmentId& segment, Reach shunned, std::uint32_t skip) {
  const std::uint64_t hash = format::span_hash(segment);
  const auto map = links.map();
  std::vector<std::tuple<bool, int, bool, std::uint64_t, NodeId>> ranking;
  ranking.reserve(links.size());
  for (NodeId node = 0; node < links.size(); ++node)
    ranking.emplace_back(links.reach(node) >= shunned, lag_of(*map, node), map->avoided(node),
                         mix(hash + node), node);
  const auto chosen = ranking.begin() + skip % links.size();
  std::ranges::nth_element(ranking, chosen);
  return std::get<NodeId>(*chosen);
}

}  // namespace

NodeId stager_of(const Links& links, const format::SegmentId& segment) {
  return ranked(links, segment, Reach::cut, 0);
}

NodeId owner_of(const Links& links, const format::SegmentId& segment, std::uint32_t skip) {
  return ranked(links, segment, Reach::silent, skip);
}

// Short ranges keep a lone reader busier. But only in a whole segment does parity stand in for nothing.
std::uint32_t SegmentReader::longest_read_bytes(const format::SegmentRef& segment) const {
  if (session_.archive) return BareArchive::longest_read_bytes;
  if (segment.length <= limits::segment_bytes) return limits::segment_bytes;
  Links& links = session_.links;
  const auto map = links.map();
  for (std::uint32_t index = 0; index < segment.placement.data_shards(); ++index) {
    const auto node = first_place(*map, segment, index);
    if (!node || !links.prompt(*node) || map->read_wait(*node).lasts || links.bulk_replies().outrun(*node))
      return segment.length;
  }
  return limits::segment_bytes;
}

SegmentReader::Pending SegmentReader::start(const format::FrameRef& range, const ReadMode& mode) {
  Pending pending{range, mode};
  if (session_.archive) {
    pending.from_node = session_.archive->start(range, patience_.timeout);
  } else if (mode.sharing == Sharing::always) {
    start_shared(pending);
  } else if (evicted(range.segment.id.pack.txn)) {
    start_archived(pending);
  } else {
    pending.from_buffer.emplace(
        session_.links, range,
        FetchOptions{.priority = mode.priority,
                     .sharer = mode.sharing == Sharing::if_hot ? sharer_ : nullptr,
                     .likely_common = mode.likely_common,
                     .proxy = mode.priority == Priority::checkpoint ? proxy_for(range.length) : nullptr,
                     .archive = mode.priority <= Priority::checkpoint
                                    ? FetchOptions::Archive(std::bind_front(&SegmentReader::start_unframed,
                                                                            this, mode.priority))
                                    : nullptr});
  }
  return pending;
}

void SegmentReader::start_unframed(Priority priority, const format::FrameRef& range, Callback<Buffer> done,
                                   const std::stop_token& stop) {
  const protocol::ReadArchived request{.range = range,
                                       .patience = std::min<Millis>(patience_.timeout / 4, 5s),
                                       .priority = priority,
                                       .unframed = true};
  session_.links.call(owner_of(session_.links, range.segment.id), lane_for(priority), request, {},
                      std::move(done), {}, {}, stop);
}

void SegmentReader::share_common_bytes(TxnId version, std::size_t memory_bytes, bool in_team) {
  sharer_ = std::make_shared<HostSharer>(session_, version, memory_bytes, in_team);
}

void SegmentReader::share_connections(std::size_t memory_bytes) {
  const std::lock_guard lock(mutex_);
  if (!proxy_ && !session_.archive)
    proxy_ = std::make_shared<HostProxy>(session_.links, version_, memory_bytes);
}

std::pair<commit::MapStamp, bool> SegmentReader::ways() {
  const commit::MapStamp stamp = session_.links.map()->stamp;
  const std::lock_guard lock(mutex_);
  return {stamp, proxy_ && proxy_->usable()};
}

std::shared_ptr<HostProxy> SegmentReader::proxy_for(std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  bulk_bytes_ += bytes;
  return proxy_ && proxy_->usable() && bulk_bytes_ <= most_bytes_by_proxy ? proxy_ : nullptr;
}

void SegmentReader::start_archived(Pending& pending) {
  const Links& links = session_.links;
  const format::SegmentId& segment = pending.range.segment.id;
  start_archived(pending, pending.mode.stage ? stager_of(links, segment) : owner_of(links, segment));
}

void SegmentReader::start_archived(Pending& pending, NodeId owner) {
  const ReadMode& mode = pending.mode;
  pending.node = owner;
  pending.from_node =
      session_.links.start(pending.node, lane_for(mode.priority),
                           protocol::ReadArchived{pending.range, mode.stage, patience_.timeout,
                                                  mode.sharing == Sharing::if_hot, mode.priority});
}

bool SegmentReader::finds_evicted(Pending& pending) {
  if (!pending.from_buffer) return false;
  const bool lacking = pending.buffered.emplace(pending.from_buffer->finish()).code() == Errc::not_found;
  if (!lacking || pending.from_buffer->found_any()) return false;
  set_evicted(pending.range.segment.id.pack.txn, true);
  return true;
}

void SegmentReader::redirect(Pending& pending) {
  if (session_.archive) return;
  if (!pending.from_buffer) return leave_laggard(pending);
  if (evicted(pending.range.segment.id.pack.txn)) {
    pending.from_buffer.reset();
    pending.buffered.reset();
    start_archived(pending);
  } else if (!pending.buffered) {
    pending.from_buffer->steer();
  }
}

void SegmentReader::leave_laggard(Pending& pending) {
  const Links& links = session_.links;
  const auto map = links.map();
  const int lag = lag_of(*map, pending.node);
  if (lag == 0 || ready_within(pending.from_node, 0ms)) return;
  if (pending.mode.sharing != Sharing::always) {
    const NodeId owner = owner_of(links, pending.range.segment.id);
    if (lag_of(*map, owner) < lag) start_archived(pending, owner);
  } else if (map->slow_parts(pending.node).link && links.prompt(links.next_usable(pending.node))) {
    start_shared(pending);
  }
}

Result<Buffer> SegmentReader::await_node(Pending& pending) {
  for (Millis waited{0}; !ready_within(pending.from_node, urgent_inquiry); waited += urgent_inquiry) {
    session_.links.inquire_about(pending.node, std::clamp(waited / 4, urgent_inquiry, idle_inquiry));
    leave_laggard(pending);
  }
  return pending.from_node.get();
}

void SegmentReader::read_ahead(const format::SegmentRef& segment) {
  if (!evicted(segment.id.pack.txn)) return;
  session_.links.call(stager_of(session_.links, segment.id), Lane::bulk_read,
                      protocol::StageSegment{segment, patience_.timeout, true}, {},
                      [](const Result<bool>&) {});
}

bool SegmentReader::evicted(TxnId txn) {
  const std::lock_guard lock(mutex_);
  return evicted_.contains(txn);
}

void SegmentReader::set_evicted(TxnId txn, bool evicted) {
  const std::lock_guard lock(mutex_);
  evicted ? void(evicted_.insert(txn)) : void(evicted_.erase(txn));
}

void SegmentReader::start_shared(Pending& pending) {
  pending.mode.sharing = Sharing::always;
  if (const NodeId contact = session_.contact(); session_.links.map()->slow_parts(contact).link)
    session_.move_contact(contact, session_.links.next_usable(session_.links.any_node()));
  pending.node = session_.contact();
  pending.from_node = session_.links.start(
      pending.node, lane_for(pending.mode.priority),
      protocol::ReadShared{pending.range, std::min<Millis>(patience_.timeout, 1s), pending.mode.priority});
}

Result<Buffer> SegmentReader::first_try(Pending& pending) {
  Result<Buffer> read = pending.buffered      ? std::move(*pending.buffered)
                        : pending.from_buffer ? pending.from_buffer->finish()
                                              : await_node(pending);
  if (read.ok() && read.value().empty()) {
    start_shared(pending);
    read = await_node(pending);
  }
  if (!read.ok() && pending.mode.sharing == Sharing::always) session_.leave_contact(pending.node);
  return checked(std::move(read), pending.range);
}

Result<Buffer> SegmentReader::try_buffer(const Pending& read, Millis silence) {
  const auto fetch = [&](bool verify) {
    return checked(ShardFetch(session_.links, read.range,
                              {.priority = read.mode.priority, .verify = verify, .silence = silence})
                       .finish(),
                   read.range);
  };
  Result<Buffer> plain = fetch(false);
  return plain.code() == Errc::corrupt ? fetch(true) : plain;
}

Result<Buffer> SegmentReader::try_archive(const Pending& read, const Retry& retry, std::uint32_t round) {
  const bool may_redirect = round == 0 && read.mode.sharing == Sharing::if_hot;
  const protocol::ReadArchived request{read.range, read.mode.stage, retry.left(), may_redirect,
                                       read.mode.priority};
  Pending asked{read.range, read.mode};
  if (!may_redirect) asked.mode.sharing = Sharing::never;
  asked.node = owner_of(session_.links, read.range.segment.id, round / 2);
  asked.from_node =
      session_.links.start(asked.node, lane_for(read.mode.priority), request, {.silence = retry.silence()});
  Result<Buffer> got = await_node(asked);
  if (!got.ok()) return got;
  if (got.value().empty()) {
    Pending shared{read.range, read.mode};
    start_shared(shared);
    got = first_try(shared);
  } else {
    got = checked(std::move(got), read.range);
  }
  // The owner has checked what it sent, so only its own word shows damage in the archive.
  if (got.code() != Errc::corrupt) return got;
  return failure(Errc::unavailable, "the bytes from node {} are damaged on their way", asked.node);
}

Buffer SegmentReader::finish(Pending pending) {
  if (session_.archive) {
    Result<Buffer> read = await(pending.from_node);
    if (surely_gone(read.code())) raise(explain_absence(pending.range.segment.id, read.failure()));
    return std::move(read.value());
  }
  Retry retry(patience_);
  const Instant began = Clock::now();
  Result<Buffer> first = first_try(pending);
  if (has_bytes(first)) return first.value();
  // The first try may have waited behind others on a full link. The retries' own replies must not add time.
  if (const ReplyTimes& replies = session_.links.bulk_replies();
      replies.last() > began && replies.usual() > silence_grace)
    retry.renew();
  const bool buffer_lacks_it =
      pending.from_buffer && pending.mode.sharing != Sharing::always && first.code() == Errc::not_found;
  // Each node has two turns. A third for the owner would use up the usual timeout.
  const bool owner_failed =
      !pending.from_buffer && pending.mode.sharing != Sharing::always && first.code() == Errc::unavailable;

  const TxnId txn = pending.range.segment.id.pack.txn;
  bool absent_before = false;
  for (std::uint32_t round = 0;; ++round) {
    Result<Buffer> buffered = round == 0 && buffer_lacks_it ? first : try_buffer(pending, retry.silence());
    if (has_bytes(buffered)) {
      set_evicted(txn, false);
      return buffered.value();
    }
    Result<Buffer> archived = try_archive(pending, retry, round + (owner_failed ? 1 : 0));
    if (has_bytes(archived)) {
      if (pending.from_buffer && !pending.from_buffer->found_any()) set_evicted(txn, true);
      return archived.value();
    }
    if (surely_gone(buffered.code()) && surely_gone(archived.code())) {
      // The question brings a fresh map, so only a second absence counts.
      Status meaning = explain_absence(pending.range.segment.id, archived.failure());
      if (meaning.code == Errc::unavailable) {
        retry.again(meaning);
      } else if (std::exchange(absent_before, true)) {
        if (meaning.code == Errc::lost) meaning.message += " (" + buffered.failure().message + ")";
        raise(meaning);
      }
      continue;
    }
    absent_before = false;
    Status why = surely_gone(buffered.code()) ? archived.failure() : buffered.failure();
    if (why.code != Errc::refused && archived.code() == Errc::refused)
      why.message += "; and from the archive: " + archived.failure().message;
    retry.again({why.code == Errc::refused ? Errc::refused : Errc::unavailable, why.message});
    auto asked = attempt(
        [&] { return session_.ask(commit::query::ByTxn{version_or(txn)}, {0ms, patience_.stop}).records; });
    if (asked.code() == Errc::refused) raise(asked.failure());  // The credential has ended.
    // What a silent node may still hold of a version that has ended is not worth waiting for.
    if (asked.ok() && surely_gone(archived.code())) {
      if (const Status ending = ending_of(asked.value()); !ending.ok()) raise(ending);
    }
  }
}

Status SegmentReader::explain_absence(const format::SegmentId& segment, const Status& from_archive) {
  const TxnId txn = segment.pack.txn;
  const auto records_of = [this](TxnId whose) {
    return session_.ask(commit::query::ByTxn{whose}, patience_).records;
  };
  // A base is pruned or lost no later than the last heir that needs it, so the heir is asked about second.
  const std::vector<commit::Record> owner = records_of(txn);
  const std::vector<commit::Record> read = version_or(txn) == txn ? owner : records_of(version_);
  if (Status ending = ending_of(read); !ending.ok()) return ending;
  const commit::Record& record = read.front();
  // A recovery keeps an heir whose base's record was purged.
  if (owner.empty() || owner.front().state == State::persisted || owner.front().state == State::pruned) {
    if (!session_.archive && record.archived()) {
      // The cluster then looks for itself. All who fail in the same way ask for the same check.
      const bool reads = from_archive.code == Errc::corrupt;
      const commit::query::CheckArchived check{record.txn, reads ? 1U : 0U, reads};
      (void)attempt([&] { return session_.ask(check, {0ms, patience_.stop}); });
    }
    // Until the cluster has judged the loss, any node may have a staged copy.
    if (!session_.archive && (!record.loss || record.draining_again())) {
      auto replies = session_.links.ask_all(protocol::FindShards{{{segment, format::staged_copy}}}, {});
      for (NodeId node = 0; node < replies.size(); ++node) {
        if (replies[node].code() != Errc::unavailable) continue;
        return failure(Errc::unavailable, "{}, and node {}, which may have a copy, does not answer",
                       from_archive.message, node);
      }
    }
    return failure(Errc::corrupt, "{} is damaged in the archive: {}", commit::name_of(record),
                   from_archive.message);
  }
  if (record.state == State::open || record.state == State::finished) {
    return failure(Errc::lost, "{} lost more shards than its parity covers while it was open; write it again",
                   commit::name_of(record));
  }
  return failure(Errc::lost,
                 "{} lost more shards than its parity covers before it was persisted; "
                 "`cairn recover` accepts the loss",
                 commit::name_of(record));
}

}  // namespace cairn::client
