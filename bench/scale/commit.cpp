// Many ranks commit on a real cluster. They have keys but no bytes and no thread, and those of one home share
// its connections.
#include <latch>

#include "client/context/context.hpp"
#include "client/write/key_list.hpp"
#include "commands.hpp"
#include "mesh.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

constexpr Millis crowd_patience = std::chrono::minutes(5);

class Crowd {
 public:
  Crowd(std::deque<client::Context>& homes, const std::string& run, VersionId version,
        const MeshOptions& mesh)
      : homes_(homes), mesh_(mesh), decided_(mesh.ranks) {
    for (std::uint32_t rank = 0; rank < mesh.ranks; ++rank) {
      commit::Report report{.run = run, .job = "job"};
      report.writing = {version, 0, rank, mesh.ranks, {.deadline = crowd_patience, .allow_empty = true}};
      seats_.emplace_back(context_of(rank).home, std::move(report), [this] { decided_.count_down(); });
    }
    for (client::Home::Seat& seat : seats_) seat.admission(crowd_patience);
  }

  void finish(std::uint32_t rank) {
    seats_[rank].update([](commit::Writing& writing, const client::Standing&) {
      writing.receipt->early = false;
      return true;
    });
  }

  void hand_in_keys(std::uint32_t rank) {
    client::Home::Seat& seat = seats_[rank];
    client::KeyList list;
    mesh_.each_of(rank, [&](std::uint64_t number) { list.add_block(Mesh::key(number), {}); });
    const client::SortedKeys keys = list.sort(rank, seat.party());
    commit::Receipt receipt{.totals = {.blocks = list.blocks()}, .early = true};
    keys.note_in(receipt);
    seat.update([&](commit::Writing& writing, const client::Standing&) {
      writing.receipt = receipt;
      return true;
    });
    if (!receipt.keys.empty()) return;
    const protocol::PutKeys message{seat.party(), 0, static_cast<std::uint32_t>(keys.chunks.size()),
                                    keys.chunks};
    client::Links& links = context_of(rank).session.links;
    links.start(seat.standing().home, client::Lane::bulk_write, message, {crowd_patience, crowd_patience})
        .get()
        .value();
  }

  void await_verdicts() { decided_.wait(); }

 private:
  client::Context& context_of(std::uint32_t rank) { return homes_[rank % homes_.size()]; }

  std::deque<client::Context>& homes_;
  const Mesh mesh_;
  std::latch decided_;
  std::deque<client::Home::Seat> seats_;
};

}  // namespace

void run_commits(const std::filesystem::path& cluster, const MeshOptions& mesh, std::uint64_t versions,
                 std::chrono::milliseconds flight) {
  const ClientConfig config = load_client_config(cluster / "client.toml");
  const Run run = connect_to(cluster).run("commit-" + random_token(4));
  std::deque<client::Context> homes;
  for (NodeId node = 0, nodes = node_use(cluster).size(); node < nodes; ++node) {
    client::Session& session = homes.emplace_back(config, StoreOptions{.timeout = crowd_patience}).session;
    session.move_contact(session.contact(), node);
  }
  std::vector<double> times_ms;
  for (VersionId version = 1; version <= versions; ++version) {
    const double began = wall_s();
    Crowd crowd(homes, run.name(), version, mesh);
    const double admitted = wall_s();
    ParallelFor(8).for_each(mesh.ranks - 1, [&](std::size_t rank, unsigned) {
      crowd.hand_in_keys(rank + 1);
      crowd.finish(rank + 1);
    });
    crowd.hand_in_keys(0);
    std::this_thread::sleep_for(flight);
    const double last_finished = wall_s();
    crowd.finish(0);
    crowd.await_verdicts();
    times_ms.push_back((wall_s() - last_finished) * 1e3);
    if (const std::uint64_t blocks = run.open(version).info().blocks; blocks != mesh.keys)
      fail(Errc::corrupt, "the version has {} blocks", blocks);
    fmt::print("version {}: begin {:.0f} ms, commit {:.0f} ms\n", version, (admitted - began) * 1e3,
               times_ms.back());
  }
  fmt::print("{} ranks on {} nodes: a commit's median is {:.0f} ms, and the worst {:.0f}\n", mesh.ranks,
             homes.size(), median(times_ms), std::ranges::max(times_ms));
}

}  // namespace cairn::scale
