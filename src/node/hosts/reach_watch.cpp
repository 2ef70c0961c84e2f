#include "node/hosts/reach_watch.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "base/slack.hpp"
#include "node/common/peer_protocol.hpp"

namespace cairn::node {
namespace {

using namespace protocol;

constexpr Millis look_period = 2s;
constexpr Millis echo_wait = 2s;
// If a small call takes longer, one of the two nodes is busy, and a late echo shows nothing.
constexpr Millis quick_call = 500ms;
constexpr std::size_t echo_bytes = 10 * KiB;  // More than a jumbo frame.
constexpr std::size_t witnesses = 3;

// Each call has a new connection, since a firewall may spare old ones, and a lost packet blocks one for good.
std::shared_ptr<net::Channel> dial(Resources& node, NodeId other) {
  return node.links().connect(other, {.traffic = net::Traffic::control, .independent = true});
}

}  // namespace

ReachWatch::ReachWatch(Resources& node, net::Router& router)
    : node_(node),
      due_(after(look_period)),
      watch_(node.watches, 0ms, std::bind_front(&ReachWatch::look, this),
             [this] { return Clock::now() >= due_; }) {
  serve_now<Echo>(router, [](Echo echo) { return std::move(echo.padding); });
  router.on_call<CallBack>([this](CallBack request, net::Call<CallBack> call) {
    const auto channel = dial(node_, request.node);
    net::call(
        *channel, Echo{std::string(echo_bytes, ' ')}, echo_wait,
        [channel, reply = std::move(call.reply)](const Result<std::string>& echo) { reply(echo.ok()); });
  });
}

bool ReachWatch::none_gets_through(const std::stop_token& stop) const {
  const auto map = node_.links().map();
  if (node_.self >= map->nodes.size()) return false;
  std::vector<NodeId> others = present_nodes(map->members);
  std::ranges::shuffle(others, std::mt19937_64(random_u64()));
  std::ranges::partition(others, [&](NodeId other) { return map->up(other); });
  std::set<std::uint32_t> failed;
  for (const NodeId other : others) {
    const std::uint32_t domain = map->domains.of(other);
    if (domain == map->domains.of(node_.self) || failed.contains(domain)) continue;
    const auto channel = dial(node_, other);
    auto reply = net::start(*channel, CallBack{node_.self}, echo_wait + quick_call);
    while (!ready_within(reply, 20ms)) check_stop(stop);
    Result<bool> got_through = reply.get();
    if (!got_through.ok()) continue;
    if (got_through.value()) return false;
    failed.insert(domain);
    if (failed.size() == witnesses) break;
  }
  return failed.size() > 1;
}

void ReachWatch::look(const std::stop_token& stop) {
  auto cut = attempt([&] { return none_gets_through(stop); });
  if (cut.ok() && unreachable_.exchange(cut.value()) != cut.value())
    spdlog::warn("this node {}", cut.value() ? problem : "can be reached again");
  due_ = after(silence_among(node_.links().size(), look_period));
}

}  // namespace cairn::node
