#include "client/cluster/host_proxy.hpp"

#include <unistd.h>

#include "base/budget.hpp"

namespace cairn::client {
namespace {

/// The rest waits here, where it can be withdrawn, and a slow node cannot take all the memory.
constexpr std::size_t proxied_bytes_per_node = 2 * MiB;
constexpr std::size_t proxied_bytes = 32 * MiB;
/// A restart's ranks have all had their turns by then. A later job finds a proxy of its own.
constexpr Millis proxy_open_for = 30s;

/// It has one thread, and does about half of the work for each byte.
constexpr unsigned cores_per_proxy = 2;

struct ReadByProxy {
  static constexpr std::uint16_t type = 1;
  using Reply = Buffer;
  NodeId node = 0;
  protocol::ReadShard read;
  Millis silence{0};
};

class ProxyService : public std::enable_shared_from_this<ProxyService> {
 public:
  explicit ProxyService(Links& links) : links_(links) {}

  void serve(const ReadByProxy& request, const net::Call<ReadByProxy>& call) {
    line_of(request.node)
        .acquire(request.read.length, [=, self = shared_from_this()](const Budget::Share& turn) {
          self->memory_.acquire(request.read.length, [=](const Budget::Share& memory) {
            self->pass_on(request, call, turn, memory);
          });
        });
  }

 private:
  Budget& line_of(NodeId node) {
    const std::lock_guard lock(mutex_);
    return lines_.try_emplace(node, proxied_bytes_per_node).first->second;
  }

  void pass_on(const ReadByProxy& request, const net::Call<ReadByProxy>& call, const Budget::Share& turn,
               const Budget::Share& memory) {
    if (call.withdrawn.stop_requested()) return;
    // Those in line must not find that out one after another.
    if (request.node >= links_.size() || links_.reach(request.node) != Reach::open)
      return call.reply(failure(Errc::unavailable, "node {} cannot be reached", request.node));
    links_.call(
        request.node, Lane::bulk_read, request.read, {.silence = request.silence},
        [turn, memory, reply = call.reply](Result<Buffer> bytes) {
          bytes.ok() ? reply(bytes.value().holding(memory)) : reply(bytes.failure());
        },
        {}, {}, call.withdrawn);
  }

  Links& links_;
  Budget memory_{proxied_bytes};
  std::mutex mutex_;
  std::map<NodeId, Budget> lines_;
};

}  // namespace

HostProxy::HostProxy(Links& links, TxnId version) : links_(links) {
  net::Router router;
  router.on_call<ReadByProxy>(std::bind_front(&ProxyService::serve, std::make_shared<ProxyService>(links)));
  channel_ = links.network().share_on_host(
      fmt::format("{:x}/{:x}/{}", static_cast<std::uint64_t>(version), hash_of_usable_cores(),
                  mix(::getpid()) % divide_up(usable_cores(), cores_per_proxy)),
      proxy_open_for, {.on_message = std::bind_front(&net::Router::route, router)},
      {.on_broken = [broken = broken_](const Status&) { *broken = true; }});
}

std::future<Result<Buffer>> HostProxy::start(NodeId node, const protocol::ReadShard& request, Wait wait,
                                             Buffer reply_place, const std::stop_token& stop) {
  const auto promise = std::make_shared<std::promise<Result<Buffer>>>();
  auto reply = promise->get_future();
  const auto cancel = std::make_shared<net::CancelOnStop>();
  const auto done = [promise, cancel, node, &times = links_.bulk_replies(),
                     asked = links_.bulk_replies().began(node)](Result<Buffer> bytes) {
    times.ended(node, asked, bytes.ok());
    promise->set_value(std::move(bytes));
  };
  cancel->arm(stop, channel_,
              net::call(*channel_, ReadByProxy{node, request, wait.silence}, wait.timeout, done, {},
                        std::move(reply_place)));
  return reply;
}

}  // namespace cairn::client
