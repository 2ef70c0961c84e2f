#include "client/cluster/common_reads.hpp"

#include <cmath>
#include <list>

namespace cairn::client {
namespace {

using protocol::ReadCommon;

constexpr Millis remembered_for = 5s;

}  // namespace

struct CommonReads::Load {
  std::vector<Callback<Buffer>> waiters;
  std::size_t wanted_by = 0;
  std::stop_source unwanted;
  std::list<std::stop_callback<std::function<void()>>> withdrawals;
};

void CommonReads::serve(const ReadCommon& request, const net::Call<ReadCommon>& call) {
  const protocol::ReadShard& read = request.read;
  if (read.length == 0 || read.length > limits::segment_bytes || read.priority > Priority::checkpoint)
    fail(Errc::invalid, "a read of {} bytes of a shard cannot be shared", read.length);
  const LoadName name{{read.id, request.holder, read.offset, read.length}, request.for_hosts};
  std::unique_lock lock(mutex_);
  if (const std::optional<Buffer> bytes = loaded_.find(name.first)) {
    used_ = Clock::now();
    lock.unlock();
    return call.reply(*bytes);
  }
  std::shared_ptr<Load>& known = loading_[name];
  const bool first = !known;
  if (first) known = std::make_shared<Load>();
  const std::shared_ptr<Load> load = known;
  load->waiters.push_back(call.reply);
  ++load->wanted_by;
  lock.unlock();

  const auto self = shared_from_this();
  decltype(Load::withdrawals) withdrawal;
  withdrawal.emplace_back(call.withdrawn, [self, name, weak = std::weak_ptr(load)] {
    if (const auto left = weak.lock()) self->leave(name, left);
  });
  lock.lock();
  load->withdrawals.splice(load->withdrawals.end(), withdrawal);
  lock.unlock();
  if (!first) return;
  const auto start = [=](const Budget::Share& memory) {
    self->fetch(request, load->unwanted.get_token(),
                [=](Result<Buffer> bytes) { self->end(name, load, std::move(bytes), memory); });
  };
  (request.for_hosts ? for_hosts_ : for_ranks_).acquire(read.length, start, call.client);
}

// The holder and each relay send about as many copies, if there are as many hosts as nodes.
void CommonReads::fetch(const ReadCommon& request, const std::stop_token& stop,
                        const Callback<Buffer>& done) {
  const NodeId holder = request.holder;
  const auto relays = static_cast<std::uint32_t>(std::ceil(std::sqrt(links_.size())));
  // Many may wait for it, and nothing races it.
  const protocol::ReadShard plain{.id = request.read.id,
                                  .offset = request.read.offset,
                                  .length = request.read.length,
                                  .priority = request.read.priority,
                                  .precedence = UINT8_MAX};
  const auto ask = [stop, &links = links_, lane = lane_for(plain.priority)](NodeId node, const auto& read,
                                                                            Callback<Buffer> then) {
    if (stop.stop_requested() || node >= links.size() || links.reach(node) == Reach::cut) {
      return links.network().schedule(
          0ms, [=] { then(failure(Errc::unavailable, "node {} cannot be reached", node)); });
    }
    links.call(node, lane, read, {}, std::move(then), {}, {}, stop);
  };
  protocol::ReadShard unless_busy = plain;
  if (!request.for_hosts) unless_busy.most_copies = 2 * relays;
  ask(holder, unless_busy, [=, &links = links_](Result<Buffer> bytes) {
    if (!bytes.ok() || !bytes.value().empty()) return done(std::move(bytes));
    const std::uint64_t shard = format::hash_of(plain.id.segment) + plain.id.index;
    const auto relay = static_cast<NodeId>(mix(mix(shard) + random_u64() % relays) % links.size());
    if (!links.prompt(relay)) return ask(holder, plain, done);
    ask(relay, ReadCommon{plain, holder, true, plain.priority},
        [=](Result<Buffer> relayed) { relayed.ok() ? done(std::move(relayed)) : ask(holder, plain, done); });
  });
}

void CommonReads::leave(const LoadName& name, const std::shared_ptr<Load>& load) {
  {
    const std::lock_guard lock(mutex_);
    const auto known = loading_.find(name);
    if (--load->wanted_by > 0 || known == loading_.end() || known->second != load) return;
    loading_.erase(known);
  }
  load->unwanted.request_stop();
}

void CommonReads::end(const LoadName& name, const std::shared_ptr<Load>& load, Result<Buffer> bytes,
                      const Budget::Share& memory) {
  std::unique_lock lock(mutex_);
  if (const auto known = loading_.find(name); known != loading_.end() && known->second == load)
    loading_.erase(known);
  if (bytes.ok()) {
    loaded_.insert(name.first, bytes.value(), round_up(bytes.value().size(), page_bytes));
    if (!std::exchange(used_, Clock::now())) forget_when_idle();
  }
  const auto waiters = std::exchange(load->waiters, {});
  lock.unlock();
  for (const Callback<Buffer>& reply : waiters)
    bytes.ok() ? reply(bytes.value().holding(memory)) : reply(blame_node(bytes.failure()));
}

void CommonReads::forget_when_idle() {
  links_.network().schedule(remembered_for, [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    const std::lock_guard lock(self->mutex_);
    if (Clock::now() - *self->used_ < remembered_for / 2) return self->forget_when_idle();
    self->loaded_.erase_if([](const Place&) { return true; });
    self->used_.reset();
  });
}

}  // namespace cairn::client
