#include "client/cluster/host_proxy.hpp"

#include <unistd.h>

#include "client/cluster/common_reads.hpp"

namespace cairn::client {
namespace {

/// The rest waits here, where it can be withdrawn, and a slow node cannot take all the memory.
constexpr std::size_t nodes_that_fill_a_team = 16;
/// A restart's ranks have all had their turns by then. A later job finds a proxy of its own.
constexpr Millis proxy_open_for = 30s;

/// It has one thread, and does about half of the work for each byte.
constexpr unsigned cores_per_proxy = 2;
/// Each further one would cost every rank a handshake, and save the host less.
constexpr unsigned largest_team = 2;

struct ReadByProxy {
  static constexpr std::uint16_t type = 1;
  using Reply = Buffer;
  NodeId node = 0;
  protocol::ReadShard read;
  Millis silence{0};
};

class ProxyService : public std::enable_shared_from_this<ProxyService> {
 public:
  ProxyService(Links& links, std::size_t memory_bytes, unsigned team)
      : links_(links),
        bytes_per_node_(memory_bytes * team / nodes_that_fill_a_team),
        memory_(memory_bytes / 3 * 2),
        race_memory_(memory_bytes / 3) {}

  void serve(const ReadByProxy& request, const net::Call<ReadByProxy>& call) {
    // A node may hold stand-ins for long, and no other read must wait behind them.
    const bool racing = request.read.stands_in;
    line_of(request.node, racing)
        .acquire(request.read.length, [=, self = shared_from_this()](const Budget::Share& turn) {
          (racing ? self->race_memory_ : self->memory_)
              .acquire(request.read.length,
                       [=](const Budget::Share& memory) { self->pass_on(request, call, turn, memory); });
        });
  }

 private:
  Budget& line_of(NodeId node, bool racing) {
    const std::lock_guard lock(mutex_);
    return lines_.try_emplace({node, racing}, racing ? bytes_per_node_ / 4 : bytes_per_node_).first->second;
  }

  void pass_on(const ReadByProxy& request, const net::Call<ReadByProxy>& call, const Budget::Share& turn,
               const Budget::Share& memory) {
    if (call.withdrawn.stop_requested()) return;
    // Those in line must not find that out one after another.
    if (request.node >= links_.size() || links_.reach(request.node) != Reach::open)
      return call.reply(failure(Errc::io, "node {} cannot be reached", request.node));
    links_.call(
        request.node, Lane::bulk_read, request.read, {.silence = request.silence},
        [turn, memory, reply = call.reply](Result<Buffer> bytes) {
          if (bytes.ok()) return reply(bytes.value().holding(memory));
          reply(blame_node(bytes.failure()));
        },
        {}, {}, call.withdrawn);
  }

  Links& links_;
  const std::size_t bytes_per_node_;
  Budget memory_;
  Budget race_memory_;
  std::mutex mutex_;
  std::map<std::pair<NodeId, bool>, Budget> lines_;
};

}  // namespace

HostProxy::HostProxy(Links& links, TxnId version, std::size_t memory_bytes, unsigned cores) : links_(links) {
  const unsigned proxies = divide_up(cores, cores_per_proxy);
  const unsigned size = std::min(proxies, largest_team);
  const std::uint64_t team = mix(::getpid()) % divide_up(proxies, size);
  // It lives only if this process has become a proxy, which then leaves the rest of the team to others.
  for (std::weak_ptr<ProxyService> own; own.expired() && team_.size() < size;) {
    const auto service = std::make_shared<ProxyService>(links, memory_bytes, size);
    own = service;
    net::Router router;
    router.on_call<ReadByProxy>(std::bind_front(&ProxyService::serve, service));
    team_.push_back(links.network().share_on_host(
        fmt::format("{:x}/{:x}/{}/{}", static_cast<std::uint64_t>(version), hash_of_usable_cores(), team,
                    team_.size()),
        proxy_open_for, {.on_message = std::bind_front(&net::Router::route, router)}, {}));
  }
}

void HostProxy::call(NodeId node, const protocol::ReadShard& request, Wait wait, Callback<Buffer> then,
                     Buffer reply_place, const std::stop_token& stop) {
  const auto& channel = team_[node % team_.size()];
  const auto cancel = std::make_shared<net::CancelOnStop>();
  const auto done = [then = std::move(then), cancel, stop, broken = broken_, node,
                     &times = links_.bulk_replies(),
                     asked = links_.bulk_replies().began(node)](Result<Buffer> bytes) {
    times.ended(node, asked, bytes.ok());
    if (!bytes.ok() && !from_node(bytes.code()) && !stop.stop_requested()) *broken = true;
    then(std::move(bytes));
  };
  cancel->arm(stop, channel,
              net::call(*channel, ReadByProxy{node, request, wait.silence}, wait.timeout, done, {},
                        std::move(reply_place)));
}

}  // namespace cairn::client
