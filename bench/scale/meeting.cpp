// Many ranks meet on a real cluster, and then claim the run. They have no threads.
#include <latch>

#include "client/api/run_handle.hpp"
#include "commands.hpp"
#include "commit/protocol/timing.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

/// Further ranks share these.
constexpr std::uint32_t most_connections = 8000;

class Attendees {
 public:
  Attendees(client::Links& links, const commit::Report& claim, std::uint32_t ranks)
      : links_(links), claim_(claim), stages_(ranks), ended_(ranks) {
    for (std::uint32_t rank = 0; rank < std::min(ranks, most_connections); ++rank) {
      channels_.push_back(
          links.connect(rank % links.size(),
                        {.on_notice = std::bind_front(&Attendees::hear, this), .waits_forever = true}));
    }
  }

  void send(commit::query::Meet question) {
    ++requests_;
    // A restart is a process's first request, so it has no map yet.
    const commit::Ask ask{.query = question,
                          .map = question.named != 0 ? links_.map()->stamp : commit::MapStamp(),
                          .hold = commit::timing::longest_hold};
    net::call(channel_of(question.rank), ask, 2 * ask.hold, [=, this](Result<commit::Answer> reply) mutable {
      if (reply.ok() && !reply.value().waits_for.empty()) {
        if (reply.value().meeting != 0) question.named = reply.value().meeting;
        return send(question);
      }
      if (!reply.ok() || reply.value().records.empty()) ++failed_;
      last_answer_s_ = wall_s();
      claim(question.rank, {});
    });
  }

  /// Returns how many requests there were.
  std::uint64_t wait() {
    ended_.wait();
    if (failed_ > 0) fail(Errc::corrupt, "{} ranks got no version", failed_.load());
    return requests_;
  }

  double last_answer_s() const { return last_answer_s_; }

 private:
  net::Channel& channel_of(std::uint32_t rank) { return *channels_[rank % channels_.size()]; }

  void claim(std::uint32_t rank, const commit::Date& date) {
    commit::ReportNotice notice{claim_, links_.map()->stamp};
    notice.report.party = mix(rank) + (commit::PartyId{rank} << 64);
    notice.report.date = date;
    notice.report.serial = date.term;
    channel_of(rank).notify(net::pack(notice));
  }

  /// The first answer brings the date that a claim needs.
  void hear(const net::Incoming& message) {
    const auto notice = serial::decode<commit::VerdictNotice>(message.head);
    const auto rank = static_cast<std::uint32_t>(notice.party >> 64);
    Stage& stage = stages_.at(rank);
    if (stage == Stage::asked) claim(rank, notice.date);
    if (notice.verdict && notice.verdict->final()) ++failed_;
    if (notice.verdict && stage != Stage::admitted) ended_.count_down();
    stage = notice.verdict ? Stage::admitted : std::max(stage, Stage::dated);
  }

  enum class Stage : std::uint8_t { asked, dated, admitted };

  client::Links& links_;
  const commit::Report claim_;
  std::vector<Stage> stages_;
  std::atomic<double> last_answer_s_ = 0;
  std::vector<std::shared_ptr<net::Channel>> channels_;
  std::latch ended_;
  std::atomic<std::uint64_t> requests_ = 0;
  std::atomic<std::uint32_t> failed_ = 0;
};

struct CpuTimes {
  double sum = 0;
  double most = 0;
};

CpuTimes cpu_s_between(const std::vector<Use>& before, const std::vector<Use>& after) {
  CpuTimes times;
  for (std::size_t node = 0; node < before.size(); ++node) {
    times.sum += after[node].cpu_s - before[node].cpu_s;
    times.most = std::max(times.most, after[node].cpu_s - before[node].cpu_s);
  }
  return times;
}

}  // namespace

void run_meeting(const std::filesystem::path& cluster, std::uint32_t ranks, std::uint32_t seconds) {
  const Run run = connect_to(cluster).run("meeting-" + random_token(4));
  run.begin(1, {}, {.allow_empty = true}).commit();
  client::Session session(load_client_config(cluster / "client.toml"), 8);
  session.ask(commit::query::Newest{run.name()}, {1min});
  Attendees attendees(session.links, client::RunHandle::of(run).report_of({1, ranks, "job"}), ranks);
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
  const auto before = node_use(cluster);
  std::this_thread::sleep_for(half);
  const auto waited = node_use(cluster);
  const double last_came = wall_s();
  enter(0);
  const std::uint64_t requests = attendees.wait();
  const double took_s = wall_s() - last_came;
  fmt::print("{} ranks made {} requests. While they waited, all nodes together used {:.2f} cores.\n", ranks,
             requests, cpu_s_between(before, waited).sum * 2 / seconds);
  const CpuTimes cpu_s = cpu_s_between(waited, node_use(cluster));
  fmt::print("After the last came, all had the version in {:.0f} ms, and held the run in {:.0f}.\n",
             (attendees.last_answer_s() - last_came) * 1e3, took_s * 1e3);
  fmt::print("That took {:.2f} s of the nodes' CPU, and {:.2f} of the busiest's.\n", cpu_s.sum, cpu_s.most);
  // No notice may reach the attendees once they have gone.
  session.network.stop();
}

}  // namespace cairn::scale
