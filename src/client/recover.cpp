#include "client/recover.hpp"

#include "base/interrupt.hpp"
#include "client/protocol.hpp"

namespace cairn::client {

RecoverReport recover(Session& session, const Patience& patience, const std::set<NodeId>& stopped) {
  session.require_cluster("recovering");
  // Two recoveries at once would fight, so every client tries the nodes in the same order.
  Links& links = session.links;
  Retry retry(patience);
  for (NodeId node = 0;; node = (node + 1) % links.size()) {
    if (links.book().at(node).retired()) continue;
    auto reply = await(links.start(node, Lane::small, protocol::Recover{stopped}, {Millis::max(), 2s}));
    if (!reply.ok()) {
      retry.again(reply.failure());
      continue;
    }
    auto [report, lost] = std::move(reply.value());
    for (const auto& [run, versions] : lost) {
      for (const VersionId version : versions) report.lost.emplace_back(run, version);
    }
    return report;
  }
}

}  // namespace cairn::client
