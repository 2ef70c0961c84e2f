#include "cli/job/closing.hpp"

#include "archive/counter.hpp"
#include "archive/handovers.hpp"
#include "base/interrupt.hpp"
#include "catalog/head.hpp"
#include "cli/job/protocol.hpp"
#include "client/cluster/protocol.hpp"

namespace cairn::cli::job {
namespace {

constexpr Millis question_period = 500ms;
/// The coordinator needs the others until its own agent has heard of the end.
constexpr Millis linger = 4 * question_period;

}  // namespace

bool has_closed(Result<commit::Answer>& answer) {
  return answer.ok() ? answer.value().waits_for.empty() : answer.failure().message == commit::closed_message;
}

void leave_handover(client::Session& session, NodeId first, Millis timeout) {
  client::Links& links = session.links;
  client::Retry retry({timeout});
  for (NodeId node = first;; node = links.next_usable(node)) {
    const auto reply =
        await(links.start(node, client::Lane::small, protocol::LeaveHandover{}, {Millis::max(), 2s}));
    if (reply.ok()) return;
    retry.again(reply.failure());
  }
}

void close_in_place_of_job(const std::filesystem::path& shared, const std::set<NodeId>& own, Millis limit) {
  const ClusterConfig config = load_cluster_config(shared / cluster_file);
  client::Session session(config.for_clients(), 1);
  const auto archive = archive::open(config.archive);
  const Incarnation incarnation = config.job.value().incarnation;
  // The other hosts may have closed the buffer and left before this one has asked.
  const auto is_handed_over = [&] {
    auto found = attempt([&] { return archive::read_handover(*archive, incarnation, {2s}).has_value(); });
    return found.ok() && found.value();
  };
  for (const Instant end = after(limit);; std::this_thread::sleep_for(question_period)) {
    auto answer = attempt([&] { return session.ask(commit::query::WindUp{true, true}, {0ms}); });
    if (has_closed(answer)) break;
    if (Clock::now() >= end) return;
    if (!answer.ok() && (answer.failure().message == commit::superseded_message || is_handed_over())) return;
  }
  NodeId writer = session.links.map()->coordinator;
  if (!own.contains(writer)) {
    std::this_thread::sleep_for(linger);
    // The coordinator's agent may not know that it is, so the catalog's other first members stand in.
    writer = *own.begin();
    if (writer >= catalog::first_seats || is_handed_over()) return;
  }
  leave_handover(session, writer, linger);
  std::error_code ignored;
  std::filesystem::remove_all(shared, ignored);
  if (auto counter = archive::read_counter(*archive, incarnation, {})) {
    counter->released = true;
    archive::write_counter(*archive, config.archive, *counter, {});
  }
}

}  // namespace cairn::cli::job
