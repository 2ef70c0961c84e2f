#include "catalog/replica_host.hpp"

#include <spdlog/spdlog.h>

#include "catalog/calls.hpp"
#include "catalog/sqlite_store.hpp"

namespace cairn::catalog {
namespace {

// Long enough for the node to count as down, so that a disk which keeps failing loses its seat.
constexpr Millis rest = timing::call + 1s;

Millis now() { return std::chrono::floor<Millis>(Clock::now().time_since_epoch()); }

}  // namespace

ReplicaHost::ReplicaHost(const ClusterConfig& config, NodeId self, net::Router& router)
    : self_(self), folder_(config.nodes.at(self).folder), memory_(config, self, "catalog") {
  if (const auto begun = attempt([this] { begin_life(); }); !begun.ok()) {
    if (begun.code() == Errc::refused) raise(begun.failure());
    end_life(begun.failure());
  }
  router.on_call<Request>(std::bind_front(&ReplicaHost::receive, this));
}

// A confirmation is on the path of every read, so it skips the thread when that has nothing to do.
void ReplicaHost::receive(Request request, net::Call<Request> call) {
  if (request.to != self_) return call.reply(failure(Errc::unavailable, "this is node {}", self_));
  if (request.from != self_) ++times_called_;
  std::unique_lock lock(mutex_);
  if (queued_ == 0 && replica_ && !replica_->needs_disk(request)) {
    Reply reply = consult(request, call.from);
    lock.unlock();
    return call.reply(std::move(reply));
  }
  ++queued_;
  thread_.run([this, request = std::move(request), reply = std::move(call.reply), from = call.from] {
    auto result = answer(request, from);
    {
      const std::lock_guard held(mutex_);
      --queued_;
    }
    reply(std::move(result));
  });
}

std::optional<Reply> ReplicaHost::poll() {
  const std::lock_guard lock(mutex_);
  if (queued_ > 0 || !replica_) return std::nullopt;
  return consult({self_, self_, {}, Poll{}}, nullptr);
}

std::string ReplicaHost::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

Result<Reply> ReplicaHost::answer(const Request& request, const std::shared_ptr<net::Peer>& from) {
  if (!replica_ && Clock::now() < next_life_) return Status{Errc::unavailable, trouble()};
  auto reply = attempt([&] {
    if (!replica_) begin_life();
    return consult(request, from);
  });
  if (!reply.ok()) end_life(reply.failure());
  return reply;
}

Reply ReplicaHost::consult(const Request& request, const std::shared_ptr<net::Peer>& from) {
  if (leader_ && leader_->id() == ended_id_) {
    leader_.reset();
    replica_->hang_up();
  }
  if (leader_) replica_->note(leader_->signs(replica_->silence(now()) - timing::other_beat / 2));
  const auto before = replica_->heard();
  Reply reply = replica_->answer(request, now());
  if (replica_->heard() != before) leader_.reset();
  // A link that is back may still deliver what its connection last held, and then that connection's end.
  if (from && replica_->heard() == request.from && !is_bulk(request.body) &&
      (!leader_ || from->id() > leader_id_)) {
    leader_ = from;
    leader_id_ = from->id();
  }
  return reply;
}

void ReplicaHost::disconnected(std::uint64_t peer) {
  if (peer == leader_id_) ended_id_ = peer;
}

std::optional<Remembered> ReplicaHost::recall() const {
  return memory_.kept() ? std::optional(serial::decode<Remembered>(*memory_.kept())) : std::nullopt;
}

void ReplicaHost::keep(const Remembered& states) { memory_.keep(serial::encode(states)); }

void ReplicaHost::begin_life() {
  store_ = open_store(folder_);
  replica_.emplace(Life{random_u64(), random_u64()}, *store_, static_cast<Witness&>(*this));
  const std::lock_guard lock(mutex_);
  trouble_.clear();
}

void ReplicaHost::end_life(const Status& cause) {
  spdlog::error("catalog: {}", cause.message);
  replica_.reset();
  store_.reset();
  const bool emptied = cause.code == Errc::corrupt && attempt([this] { set_store_aside(folder_); }).ok();
  next_life_ = after(emptied ? 0ms : rest);
  const std::lock_guard lock(mutex_);
  trouble_ = "its copy of the catalog has failed: " + cause.message;
}

}  // namespace cairn::catalog
