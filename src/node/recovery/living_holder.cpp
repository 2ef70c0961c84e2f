#include "node/recovery/living_holder.hpp"

#include "base/text.hpp"

namespace cairn::node {
namespace {

constexpr Millis greeting_wait = 3s;

}  // namespace

void demand_holder_is_gone(const std::optional<archive::Counter>& counter, const std::set<Address>& own,
                           bool even_if_paused, const std::stop_token& stop, const Greet& greet) {
  if (!counter || counter->released || counter->node_key.empty()) return;
  std::set<Address> others;
  for (const std::string& text : counter->addresses) {
    auto address = attempt([&] { return parse_address(text); });
    if (address.ok() && !own.contains(address.value())) others.insert(address.value());
  }
  auto [living, silent] = greet(others, counter->node_key, greeting_wait, stop);
  std::erase_if(living, [&](const auto& node) {
    return node.second.name && node.second.name->cluster != counter->cluster;
  });
  if (!living.empty())
    for (const auto& [address, ours] : greet(own, counter->node_key, greeting_wait, stop).answers)
      std::erase_if(living, [&ours = ours](const auto& node) { return node.second.process == ours.process; });
  if (!living.empty()) {
    fail(Errc::refused,
         "{} holds this archive, and its node at {} is running, so nothing was replaced. It may have commits "
         "that it cannot persist: mend its way to the archive, or to give those up, stop all its nodes",
         describe(*counter), printable(to_string(living.begin()->first)));
  }
  // Silence proves no name, and another program may have got one of the ports, but hardly half of them.
  if (even_if_paused || silent.empty() || 2 * silent.size() < counter->addresses.size()) return;
  fail(Errc::refused,
       "{} holds this archive, and looks paused: {} of its ports, such as {}, are open and say "
       "nothing. So nothing was replaced. Let it go on, or to give up its unpersisted commits, end it or add "
       "--even-if-paused",
       describe(*counter), silent.size(), printable(to_string(*silent.begin())));
}

}  // namespace cairn::node
