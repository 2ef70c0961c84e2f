// Many ranks meet on a real cluster. Each has a connection of its own, but no thread.
#include <latch>

#include "client/api/run_handle.hpp"
#include "commands.hpp"
#include "commit/protocol/timing.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

class Attendees {
 public:
  Attendees(client::Links& links, std::uint32_t ranks) : links_(links), ended_(ranks) {
    for (std::uint32_t rank = 0; rank < ranks; ++rank)
      channels_.push_back(links.connect(rank % links.size(), {.waits_forever = true}));
  }

  void send(commit::query::Meet question) {
    ++requests_;
    // A restart is a process's first request, so it has no map yet.
    const commit::Ask ask{.query = question,
                          .map = question.named != 0 ? links_.map()->stamp : commit::MapStamp(),
                          .hold = commit::timing::longest_hold};
    net::call(*channels_[question.rank], ask, 2 * ask.hold, [=, this](Result<commit::Answer> reply) mutable {
      if (reply.ok() && !reply.value().waits_for.empty()) {
        if (reply.value().meeting != 0) question.named = reply.value().meeting;
        return send(question);
      }
      if (!reply.ok() || reply.value().records.empty()) ++failed_;
      ended_.count_down();
    });
  }

  /// Returns how many requests there were.
  std::uint64_t wait() {
    ended_.wait();
    if (failed_ > 0) fail(Errc::corrupt, "{} ranks got no version", failed_.load());
    return requests_;
  }

 private:
  client::Links& links_;
  std::vector<std::shared_ptr<net::Channel>> channels_;
  std::latch ended_;
  std::atomic<std::uint64_t> requests_ = 0;
  std::atomic<std::uint32_t> failed_ = 0;
};

double nodes_cpu_s(const std::filesystem::path& cluster) {
  double sum = 0;
  for (const Use& node : node_use(cluster)) sum += node.cpu_s;
  return sum;
}

}  // namespace

void run_meeting(const std::filesystem::path& cluster, std::uint32_t ranks, std::uint32_t seconds) {
  const Run run = connect_to(cluster).run("meeting-" + random_token(4));
  run.begin(1, {}, {.allow_empty = true}).commit();
  run.newest();
  Attendees attendees(client::RunHandle::of(run).context->session.links, ranks);
  const auto enter = [&](std::uint32_t rank) {
    attendees.send({.run = run.name(),
                    .job = "job",
                    .rank = rank,
                    .ranks = ranks,
                    .agenda = {commit::query::Choice::restart_point, true, true},
                    .take_over = true});
  };
  for (std::uint32_t rank = 1; rank < ranks; ++rank) enter(rank);
  // The first half is for the handshakes.
  const Millis half = Millis(std::chrono::seconds(seconds)) / 2;
  std::this_thread::sleep_for(half);
  const double cpu_before = nodes_cpu_s(cluster);
  std::this_thread::sleep_for(half);
  const double cpu_waited = nodes_cpu_s(cluster);
  const double last_came = wall_s();
  enter(0);
  const std::uint64_t requests = attendees.wait();
  const double took_s = wall_s() - last_came;
  fmt::print("{} ranks made {} requests. While they waited, all nodes together used {:.2f} cores.\n", ranks,
             requests, (cpu_waited - cpu_before) * 2 / seconds);
  fmt::print("All had the version {:.0f} ms after the last came, for {:.2f} s of the nodes' CPU.\n",
             took_s * 1e3, nodes_cpu_s(cluster) - cpu_waited);
}

}  // namespace cairn::scale
