#include "node/identity/roll_call.hpp"

#include <fmt/format.h>

#include "base/interrupt.hpp"
#include "base/threads.hpp"
#include "client/cluster/protocol.hpp"
#include "client/cluster/recover.hpp"

namespace cairn::node {
namespace {

// For nodes that have only just been started.
constexpr Millis answer_wait = 10s;

std::map<NodeId, Status> absent_nodes(client::Links& links, const std::set<NodeId>& stopped) {
  client::admit_blank_folders(links);
  std::map<NodeId, Status> absent;
  const auto replies = links.ask_all(protocol::GetStatus{}, {10s, 2s});
  for (NodeId node = 0; node < replies.size(); ++node) {
    if (!replies[node].ok() && !stopped.contains(node) && !links.book().at(node).retired())
      absent[node] = replies[node].failure();
  }
  return absent;
}

}  // namespace

void call_roll(client::Links& links, const std::set<NodeId>& stopped, std::string_view stake,
               const std::stop_token& stop) {
  const Instant end = after(answer_wait);
  std::map<NodeId, Status> absent = absent_nodes(links, stopped);
  while (!absent.empty() && Clock::now() < end && sleep_for(200ms, stop))
    absent = absent_nodes(links, stopped);
  check_stop(stop);
  if (absent.empty()) return;

  std::vector<NodeId> silent;
  silent.reserve(absent.size());
  for (const auto& [node, why] : absent) silent.push_back(node);
  std::set<NodeId> names = stopped;
  names.insert(silent.begin(), silent.end());
  fail(Errc::refused,
       "{} {} {} silent ({}), and a recovery would lose {}. Bring back every node that can return. If the "
       "rest are off for good, run `cairn recover --yes --stopped {}`",
       silent.size() == 1 ? "node" : "nodes", fmt::join(silent, ", "), silent.size() == 1 ? "is" : "are",
       absent.begin()->second.message, stake, fmt::join(names, " --stopped "));
}

std::set<ClusterName> folder_names(client::Links& links) {
  std::set<ClusterName> names;
  for (auto& name : links.ask_all(GetClusterName{}, {10s, 2s})) {
    if (name.ok() && name.value().founding != 0) names.insert(name.value());
  }
  return names;
}

Incarnation latest_incarnation(client::Links& links) {
  const std::set<ClusterName> names = folder_names(links);
  return names.empty() ? 0 : names.rbegin()->incarnation;
}

}  // namespace cairn::node
