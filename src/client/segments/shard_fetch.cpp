#include "client/segments/shard_fetch.hpp"

#include <algorithm>

#include "base/crc32c.hpp"
#include "base/interrupt.hpp"
#include "format/fixed.hpp"
#include "format/frame.hpp"
#include "format/parity.hpp"

namespace cairn::client {
namespace {

constexpr Millis straggler_grace = 1s;
constexpr Millis lone_bulk_grace = 10s;

Result<Buffer> strip_checksum(const Buffer& reply, NodeId node) {
  if (reply.size() > sizeof(std::uint32_t)) {
    const Buffer bytes = reply.slice(0, reply.size() - sizeof(std::uint32_t));
    if (crc32c(bytes) == format::load<std::uint32_t>(reply.data() + bytes.size())) return bytes;
  }
  return failure(Errc::unavailable, "the bytes from node {} are damaged on their way", node);
}

}  // namespace

Buffer append_checksum(const Buffer& bytes) {
  const Buffer reply = Buffer::allocate(bytes.size() + sizeof(std::uint32_t));
  format::store(std::copy_n(bytes.data(), bytes.size(), reply.data()), crc32c(bytes));
  return reply;
}

ShardFetch::Span ShardFetch::Span::with(const Span& other) const {
  if (empty() || other.empty()) return empty() ? other : *this;
  return {std::min(begin, other.begin), std::max(end, other.end)};
}

bool ShardFetch::Request::take_bytes() {
  if (reply.valid() && reply.wait_for(0ms) == std::future_status::ready) {
    if (Result<Buffer> got = reply.get(); got.ok() && got.value().size() == asked.end - asked.begin)
      bytes = std::move(got.value());
  }
  return !bytes.empty();
}

ShardFetch::ShardFetch(Links& links, const format::FrameRef& range, const FetchOptions& options)
    : links_(links),
      range_(range),
      options_(options),
      map_(links.map()),
      shards_(range.segment.placement.shards()) {
  const std::uint32_t size = range.segment.shard_bytes();
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    const std::uint32_t start = index * size;
    const auto within = [&](std::uint32_t offset) { return std::clamp(offset, start, start + size) - start; };
    shard.wanted = {within(range.offset), within(range.offset + range.length)};
    const auto holders = map_->holders(range.segment, index);
    if (holders.empty()) {
      shard.failure = {map_->groups.empty() ? Errc::unavailable : Errc::not_found, "no node has its slot"};
    } else {
      shard.avoided = !links.usable(holders.front());
    }
  }
  if (std::ranges::count_if(shards_, [](const Shard& shard) { return !shard.wanted.empty(); }) > 1)
    whole_ = Buffer::allocate(range.length);
  avoid_slow();
  plan();
}

ShardFetch::Span ShardFetch::missing() const {
  Span span;
  for (const Shard& shard : shards_) {
    if (shard.out() || options_.verify) span = span.with(shard.wanted);
  }
  return span;
}

bool ShardFetch::stop_avoiding() {
  if (std::ranges::none_of(shards_, &Shard::avoided)) return false;
  // A node that was only late or silent for a moment is a better hope than one whose disk may hang.
  const auto hopeful = [this, map = links_.map()](const Shard& shard) {
    return shard.avoided && !map->slow(holder_of(shard));
  };
  const bool any_hopeful = std::ranges::any_of(shards_, hopeful);
  for (Shard& shard : shards_) shard.avoided &= any_hopeful && !hopeful(shard);
  last_resort_ |= !any_hopeful;
  return true;
}

bool ShardFetch::leave_proxy() {
  if (!options_.proxy || options_.proxy->usable()) return false;
  options_.proxy.reset();
  straggler_.reset();
  hedged_ = false;
  for (Shard& shard : shards_) {
    shard.before_race.reset();
    if (!shard.ever_asked || shard.take_bytes()) continue;
    static_cast<Request&>(shard) = {};
    shard.failure = {};
  }
  return true;
}

bool ShardFetch::plan() {
  leave_proxy();
  const Span rebuilt = missing();
  const std::uint32_t needed = rebuilt.empty() ? 0 : range_.segment.placement.data_shards();
  if (std::ranges::count_if(shards_, [](const Shard& shard) { return !shard.out(); }) < needed)
    return !too_many_gone() && stop_avoiding() && plan();
  // Shards that are wanted for their own sake, or already asked for, are the cheapest helpers.
  std::uint32_t helpers = 0;
  for (const bool involved : {true, false}) {
    for (std::uint32_t index = 0; index < shards_.size(); ++index) {
      Shard& shard = shards_[index];
      if (shard.out() || involved == shard.wanted.with(shard.asked).empty()) continue;
      const Span span = helpers++ < needed || options_.verify ? shard.wanted.with(rebuilt) : shard.wanted;
      if (!span.empty() && (shard.asked.empty() || !shard.asked.covers(span))) ask(index, span);
    }
  }
  return true;
}

void ShardFetch::ask(std::uint32_t index, Span span) {
  Shard& shard = shards_[index];
  // A reply that was given up may still be arriving in its place, so no place is used twice.
  const bool placed = !options_.verify && !whole_.empty() && !shard.ever_asked && shard.wanted.covers(span) &&
                      !shard.wanted.empty();
  const std::uint32_t start = index * range_.segment.shard_bytes() + span.begin - range_.offset;
  Request earlier = std::exchange<Request>(shard, {span, shard.holder});
  if (straggler_ && !shard.before_race && !earlier.asked.covers(span)) shard.before_race = std::move(earlier);
  shard.call.reset(new std::stop_source);
  shard.ever_asked = true;
  const protocol::ReadShard request{
      range_.segment.shard(index), span.begin,     span.end - span.begin, options_.priority, options_.verify,
      options_.may_redirect,       options_.verify};
  const NodeId node = map_->holders(range_.segment, index)[shard.holder];
  const Wait wait{.silence = options_.silence};
  const std::stop_token stop = shard.call->get_token();
  const Buffer place = placed ? whole_.slice(start, request.length) : Buffer();
  shard.reply = options_.proxy && options_.proxy->usable()
                    ? options_.proxy->start(node, request, wait, place, stop)
                : options_.priority == Priority::background
                    ? links_.pull(node, request, request.length, wait, place, stop)
                    : links_.start(node, lane_for(options_.priority), request, wait, {}, place, stop);
}

NodeId ShardFetch::holder_of(const Shard& shard) const {
  return map_->holders(range_.segment, &shard - shards_.data())[shard.holder];
}

bool ShardFetch::avoid_slow() {
  const auto map = links_.map();
  if (last_resort_ || std::exchange(steered_by_, map->stamp) == map->stamp) return false;
  bool avoided = false;
  for (Shard& shard : shards_) {
    if (shard.out() || (map->up(holder_of(shard)) && !map->slow(holder_of(shard)))) continue;
    if (!shard.asked.empty() && !shard.awaited()) continue;
    if (std::ranges::count_if(shards_, &Shard::out) >= limits::parity_shards) break;
    avoided = shard.avoided = true;
    links_.inquire_about(holder_of(shard), idle_inquiry);
  }
  return avoided;
}

void ShardFetch::steer() {
  const bool left = leave_proxy();
  if (avoid_slow() || left) plan();
}

// A node that lives but whose disk hangs or crawls gives signs of life, so silence does not find it.
bool ShardFetch::avoid_straggler() {
  const Instant began = Clock::now();
  for (Instant given_up = Instant::max(); !straggler_wins() && !avoid_slow();) {
    const auto awaited = std::ranges::count_if(shards_, &Shard::awaited);
    const auto first = std::ranges::find_if(shards_, &Shard::awaited);
    if (first == shards_.end()) return false;
    const auto waited = std::chrono::ceil<Millis>(Clock::now() - began);
    if (waited > urgent_inquiry)
      links_.inquire_about(holder_of(*first), awaited > limits::parity_shards
                                                  ? idle_inquiry
                                                  : std::clamp(waited / 4, urgent_inquiry, idle_inquiry));
    if (awaited == 1 && !hedged_ && given_up == Instant::max()) {
      // With no other shard to compare it with, a bulk read may simply be waiting for its turn.
      const bool alone =
          std::ranges::count_if(shards_, [](const Shard& shard) { return shard.reply.valid(); }) == 1;
      const Millis grace =
          alone && options_.priority != Priority::small_read ? lone_bulk_grace : straggler_grace;
      // Reading around it would take a reply's usual time at least, and on a full link far more.
      const Millis usual = options_.priority == Priority::small_read ? 0ms : links_.bulk_replies().usual();
      given_up = after(grace + 3 * usual + waited);
    }
    if (!ready_within(first->reply, std::clamp(waited / 4, 20ms, 100ms)) && Clock::now() >= given_up) {
      hedged_ = first->avoided = true;
      if (!options_.verify) straggler_ = first - shards_.begin();
      break;
    }
  }
  return true;
}

// A node that is only busy may still be the quicker way: a stand-in joins the end of its own node's line.
bool ShardFetch::straggler_wins() {
  if (!straggler_) return false;
  Shard& late = shards_[*straggler_];
  if (!late.avoided || !late.reply.valid() || !ready_within(late.reply, 0ms)) return false;
  straggler_.reset();
  if (!late.take_bytes()) {
    late.asked = {};
    return false;
  }
  late.avoided = false;
  for (Shard& shard : shards_) {
    if (shard.before_race && shard.awaited()) static_cast<Request&>(shard) = std::move(*shard.before_race);
  }
  return true;
}

bool ShardFetch::collect() {
  if (avoid_straggler()) return false;
  bool all_came = true;
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    Status failure;
    while (!shard.avoided && shard.reply.valid()) {
      Result<Buffer> reply = await(shard.reply);
      if (reply.ok() && options_.verify)
        reply = strip_checksum(reply.value(), map_->holders(range_.segment, index)[shard.holder]);
      if (reply.ok() && reply.value().size() == shard.asked.end - shard.asked.begin) {
        shard.bytes = std::move(reply.value());
      } else if (reply.ok()) {
        redirected_ = true;
      } else {
        if (failure.ok() || surely_gone(failure.code)) failure = reply.failure();
        if (++shard.holder < map_->holders(range_.segment, index).size()) {
          ask(index, shard.asked);
        } else {
          shard.failure = failure;
          all_came = false;
        }
      }
    }
  }
  return all_came;
}

Result<Buffer> ShardFetch::finish() {
  while (plan()) {
    const bool all_came = collect();
    if (redirected_) return Buffer();
    if (!all_came) continue;
    const Buffer bytes = options_.verify ? search() : assemble();
    if (!bytes.empty()) {
      for (Shard& shard : shards_) shard.call.reset();
      return bytes;
    }
    if (!stop_avoiding()) break;
  }
  return explain();
}

// A set is the shards that came, without one or two. To name one twice leaves out one.
Buffer ShardFetch::search() {
  static_assert(limits::parity_shards == 2);
  const auto without = [this](Shard& first, Shard& second) {
    first.left_out = second.left_out = true;
    auto tried = attempt([this] {
      const Buffer bytes = assemble();
      format::check_frames(bytes, range_.segment.id, range_.offset);
      return bytes;
    });
    first.left_out = second.left_out = false;
    return tried.ok() ? tried.value() : Buffer();
  };
  // Leaving out a shard that has not come changes nothing, so the plain set is among these too.
  for (std::size_t distance = 0; distance < shards_.size(); ++distance) {
    for (std::size_t last = shards_.size(); last-- > distance;) {
      if (Buffer bytes = without(shards_[last], shards_[last - distance]); !bytes.empty()) return bytes;
    }
  }
  return {};
}

bool ShardFetch::found_any() const {
  return std::ranges::any_of(shards_, [](const Shard& shard) { return !shard.bytes.empty(); });
}

Buffer ShardFetch::assemble() const {
  const auto cut = [](const Buffer& bytes, Span has, Span want) {
    return bytes.slice(want.begin - has.begin, want.end - want.begin);
  };
  const Span rebuilt = missing();
  std::vector<Buffer> columns(shards_.size());
  for (std::size_t index = 0; index < shards_.size() && !rebuilt.empty(); ++index) {
    const Shard& shard = shards_[index];
    if (!shard.left_out && !shard.bytes.empty() && shard.asked.covers(rebuilt))
      columns[index] = cut(shard.bytes, shard.asked, rebuilt);
  }
  std::vector<Buffer> parts;
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    const Shard& shard = shards_[index];
    if (shard.wanted.empty()) continue;
    parts.push_back(shard.out() ? cut(format::rebuild(columns, index), rebuilt, shard.wanted)
                                : cut(shard.bytes, shard.asked, shard.wanted));
  }
  if (parts.size() == 1) return parts.front();
  std::byte* next = whole_.data();
  const auto in_place = [&](const Buffer& part) {
    return std::exchange(next, next + part.size()) == part.data();
  };
  if (std::ranges::all_of(parts, in_place)) return whole_;
  const Buffer whole = Buffer::allocate(range_.length);
  next = whole.data();
  for (const Buffer& part : parts) next = std::copy_n(part.data(), part.size(), next);
  return whole;
}

bool ShardFetch::too_many_gone() const {
  return std::ranges::count_if(shards_, [](const Shard& shard) { return surely_gone(shard.failure.code); }) >
         limits::parity_shards;
}

Status ShardFetch::explain() const {
  if (too_many_gone()) return {Errc::not_found, "too few of a segment's shards are left in the buffer"};
  const auto unsure = std::ranges::find_if(
      shards_, [](const Shard& shard) { return !shard.failure.ok() && !surely_gone(shard.failure.code); });
  if (unsure == shards_.end()) return {Errc::corrupt, "no set of a segment's shards gives the right bytes"};
  return failure(Errc::unavailable, "too few of a segment's shards can be reached ({})",
                 unsure->failure.message);
}

}  // namespace cairn::client
