#include "node/recovery/living_holder.hpp"

#include "base/text.hpp"
#include "net/greeting.hpp"

namespace cairn::node {
namespace {

constexpr Millis greeting_wait = 3s;

}  // namespace

void demand_holder_is_gone(const std::optional<archive::Counter>& counter, const std::set<Address>& own,
                           const std::stop_token& stop) {
  if (!counter || counter->released || counter->node_key.empty()) return;
  std::set<Address> others;
  for (const std::string& text : counter->addresses) {
    auto address = attempt([&] { return parse_address(text); });
    if (address.ok() && !own.contains(address.value())) others.insert(address.value());
  }
  auto living = net::greet(others, counter->node_key, greeting_wait, stop);
  std::erase_if(living, [&](const auto& node) {
    return node.second.name && node.second.name->cluster != counter->cluster;
  });
  if (living.empty()) return;
  for (const auto& [address, ours] : net::greet(own, counter->node_key, greeting_wait, stop))
    std::erase_if(living, [&ours = ours](const auto& node) { return node.second.process == ours.process; });
  if (living.empty()) return;
  fail(Errc::refused,
       "{} holds this archive, and its node at {} is running, so nothing was replaced. It may have commits "
       "that it "
       "cannot persist: mend its way to the archive, or to give those up, stop all its nodes",
       describe(*counter), printable(to_string(living.begin()->first)));
}

}  // namespace cairn::node
