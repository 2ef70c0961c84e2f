#include "client/cluster/recover.hpp"

#include "base/interrupt.hpp"
#include "client/cluster/protocol.hpp"

namespace cairn::client {

namespace {

// Two recoveries at once would fight, so every client tries the nodes in the same order.
NodeId first_to_answer(Links& links, Retry& retry) {
  for (NodeId node = 0;; node = (node + 1) % links.size()) {
    if (node == 0) admit_blank_folders(links);
    if (links.book().at(node).retired()) continue;
    const auto reply = await(links.start(node, Lane::small, protocol::Recover{}, {10s, 2s}));
    if (reply.ok()) return node;
    retry.again(reply.failure());
  }
}

void require_disks(Links& links, Retry& retry, bool gone) {
  for (;;) {
    auto reply =
        await(links.start(first_to_answer(links, retry), Lane::small, RequireDisks{gone}, {30s, 2s}));
    if (reply.ok()) return;
    retry.again(reply.failure());
  }
}

}  // namespace

void admit_blank_folders(Links& links) {
  for (const NodeId node : present_nodes(*links.book().read()))
    links.call(node, Lane::small, protocol::Recover{}, {10s, 2s}, [](const Result<protocol::Recovered>&) {});
}

void confirm_report(Session& session, const Patience& patience) {
  // If this fails, the next recovery only repeats the report.
  (void)attempt([&] { return session.ask(commit::query::GoOn{.reported = true}, patience); });
}

RecoverReport recover(Session& session, const Patience& patience, protocol::Recover request) {
  session.require_cluster("recovering");
  Links& links = session.links;
  Retry retry(patience);
  require_disks(links, retry, request.disks_gone);
  // The old catalog may serve between two tries, so only the first may replace it.
  for (Status first;;) {
    using Try = protocol::Recover::Try;
    request.which = first.ok() ? Try::first : Try::again;
    // A try ends with its connection, so each has its own.
    auto reply =
        await(links.start(first_to_answer(links, retry), Lane::single, request, {Millis::max(), 2s}));
    if (reply.code() == Errc::aborted)
      fail(Errc::unavailable, "the recovery has not finished, and it is safe to run it again: {}",
           first.message);
    if (!reply.ok()) {
      if (first.ok()) first = reply.failure();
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
