#include "client/cluster/host_sharer.hpp"

#include "client/cluster/common_reads.hpp"

namespace cairn::client {
namespace {

using protocol::ReadCommon;

/// A later job finds a sharer of its own.
constexpr Millis sharer_open_for = 30s;
/// Two ranks want the frames at which their shares meet.
constexpr std::size_t fewest_copies = 2;
constexpr std::size_t usual_copies = 32;

}  // namespace

std::uint8_t HostSharer::most_copies(std::size_t bytes) const {
  return in_team_ ? std::clamp(MiB / bytes, fewest_copies, usual_copies) : usual_copies;
}

std::shared_ptr<net::Channel> HostSharer::channel_to_rank() {
  const std::lock_guard lock(mutex_);
  if (rank_failed_) return nullptr;
  if (channel_) return channel_;
  net::Router router;
  router.on_call<ReadCommon>(
      std::bind_front(&CommonReads::serve, std::make_shared<CommonReads>(session_.links, memory_bytes_)));
  return channel_ = session_.network.share_on_host(
             fmt::format("{:x}/common", static_cast<std::uint64_t>(version_)), sharer_open_for,
             {.on_message = std::bind_front(&net::Router::route, router)}, {});
}

void HostSharer::call(NodeId holder, protocol::ReadShard read, Wait wait, const Callback<Buffer>& done,
                      const Buffer& reply_place, const std::stop_token& stop) {
  Links& links = session_.links;
  const Lane lane = lane_for(read.priority);
  read.most_copies = 0;
  const bool has_node = session_.own_node && links.usable(*session_.own_node);
  const auto rank = !has_node && (in_team_ || lane != Lane::small) ? channel_to_rank() : nullptr;
  const auto cancel = std::make_shared<net::CancelOnStop>();
  const auto answered = [=, &links, self = shared_from_this(), by_rank = rank != nullptr,
                         kept = cancel](Result<Buffer> bytes) {
    if (bytes.ok() || from_node(bytes.code()) || stop.stop_requested()) return done(std::move(bytes));
    if (by_rank) self->rank_failed_ = true;
    // The sharer's reply may still be arriving in the place.
    links.call(holder, lane, read, wait, done, {}, {}, stop);
  };
  if (rank) {
    // No link lies between, so the reply takes no turn.
    return cancel->arm(stop, rank,
                       net::call(*rank, ReadCommon{read, holder}, wait.timeout, answered, {}, reply_place));
  }
  links.call(has_node ? *session_.own_node : session_.contact(), lane,
             ReadCommon{read, holder, false, read.priority}, wait, answered, {}, reply_place, stop);
}

}  // namespace cairn::client
