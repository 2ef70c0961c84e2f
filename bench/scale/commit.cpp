// Many ranks commit on a real cluster. They have no thread, and those of one home share its connections and
// one real segment, in which all their blocks lie.
#include <unistd.h>

#include <latch>

#include "client/context/context.hpp"
#include "client/segments/segment_writer.hpp"
#include "client/write/key_list.hpp"
#include "commands.hpp"
#include "mesh.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

constexpr Millis crowd_patience = std::chrono::minutes(2);
constexpr std::uint32_t frame_words = 8192;
constexpr std::uint32_t frames_per_segment = 3;  // Enough for the widest stripe.
constexpr std::uint32_t stored_frame_bytes = format::frame_header_bytes + frame_words * sizeof(std::uint64_t);
constexpr std::uint32_t checked_ranks = 8;

/// Each block is one word of its home's segment.
std::uint32_t place_of(std::uint64_t key) { return mix(key) % (frames_per_segment * frame_words); }
std::uint64_t word_at(VersionId version, NodeId home, std::uint32_t place) {
  return mix(mix(version << 32 | home) + place);
}

/// Returns once all processes have come, and when part 0 knew that.
double meet(const CommitOptions& options) {
  const auto with_all = [&](auto transfer) {
    for (char byte = 0; const int socket : options.sockets) {
      if (transfer(socket, &byte, 1) != 1) fail(Errc::unavailable, "another part of the crowd has ended");
    }
  };
  if (options.part != 0) with_all(::write);
  with_all(::read);
  const double met = wall_s();
  if (options.part == 0) with_all(::write);
  return met;
}

/// The ranks of one home in one version.
class Household {
 public:
  Household(client::Context& context, NodeId home, const std::string& run, VersionId version,
            const MeshOptions& mesh, bool on_base)
      : context_(context),
        home_(home),
        version_(version),
        mesh_(mesh),
        erasures_(on_base ? std::optional(client::Erasures()) : std::nullopt),
        decided_(divide_up(mesh.ranks - home, context.session.links.size())) {
    for (std::uint32_t rank = home; rank < mesh.ranks; rank += context.session.links.size()) {
      commit::Report report{.run = run, .job = "job"};
      report.writing = {version, 0, rank, mesh.ranks, {.deadline = crowd_patience}};
      if (on_base) report.writing->options.base = version - 1;
      seats_.emplace_back(context.home, std::move(report), [this] { decided_.count_down(); });
    }
  }

  void await_admission() {
    for (client::Home::Seat& seat : seats_) seat.admission(crowd_patience);
  }

  void store_segment() {
    const commit::Verdict admitted = seats_.front().admission(crowd_patience);
    client::SegmentWriter segments(context_.session.links, context_.segment_memory,
                                   {.txn = admitted.txn,
                                    .rank = home_,
                                    .nonce = admitted.nonce,
                                    .patience = {crowd_patience},
                                    .spread = home_});
    format::SegmentBuilder& builder = segments.open(std::size_t{frames_per_segment} * stored_frame_bytes);
    std::vector<std::uint64_t> words(frame_words);
    for (std::uint32_t place = 0; place < frames_per_segment * frame_words;) {
      for (std::uint64_t& word : words) word = word_at(version_, home_, place++);
      const ByteView bytes = std::as_bytes(std::span(words));
      builder.add_copy({format::Codec::raw, static_cast<std::uint32_t>(bytes.size()), bytes});
    }
    segment_ = segments.seal();
    holdings_ = segments.finish();
    totals_ = segments.totals();
  }

  /// The last rank does not finish.
  void hand_in() {
    for (std::uint32_t seat = 0; seat < seats_.size(); ++seat) {
      hand_in_keys(seat);
      if (seat + 1 < seats_.size()) finish(seats_[seat]);
    }
  }

  void finish_last() { finish(seats_.back()); }
  void await_verdicts() {
    decided_.wait();
    if (const Status ending = seats_.back().standing().verdict->ending; !ending.ok()) raise(ending);
  }

 private:
  static void finish(client::Home::Seat& seat) {
    seat.update([](commit::Writing& writing, const client::Standing&) {
      writing.receipt->early = false;
      return true;
    });
  }

  void hand_in_keys(std::uint32_t number) {
    client::Home::Seat& seat = seats_[number];
    client::Links& links = context_.session.links;
    const std::uint32_t rank = home_ + number * links.size();
    client::KeyList list;
    for (std::uint32_t frame = 0; frame < frames_per_segment; ++frame)
      list.add_frame(frame * stored_frame_bytes, stored_frame_bytes);
    list.add_segment(segment_);
    mesh_.each_of(rank, [&](std::uint64_t key) {
      list.extend(list.add_block(Mesh::key(key), {}), place_of(key) / frame_words,
                  place_of(key) % frame_words * sizeof key, sizeof key);
    });
    const client::SortedKeys keys = list.sort(rank, seat.party(), erasures_);
    commit::Receipt receipt{.totals = std::exchange(totals_, {}), .holdings = holdings_, .early = true};
    receipt.totals.blocks = list.blocks();
    receipt.totals.bytes = list.blocks() * sizeof(std::uint64_t);
    keys.note_in(receipt);
    seat.update([&](commit::Writing& writing, const client::Standing&) {
      writing.receipt = receipt;
      return true;
    });
    if (!receipt.keys.empty()) return;
    const protocol::PutKeys message{seat.party(), 0, static_cast<std::uint32_t>(keys.chunks.size()),
                                    keys.chunks};
    links.start(seat.standing().home, client::Lane::bulk_write, message, {crowd_patience, crowd_patience})
        .get()
        .value();
  }

  client::Context& context_;
  const NodeId home_;
  const VersionId version_;
  const Mesh mesh_;
  const std::optional<client::Erasures> erasures_;
  format::SegmentRef segment_;
  std::vector<commit::Holding> holdings_;
  commit::Totals totals_;
  std::latch decided_;
  std::deque<client::Home::Seat> seats_;
};

void check_version(const Version& version, const MeshOptions& mesh, std::uint32_t nodes) {
  if (version.info().blocks != mesh.keys)
    fail(Errc::corrupt, "the version has {} blocks", version.info().blocks);
  for (std::uint32_t count = 0; count < checked_ranks; ++count) {
    const std::uint32_t rank = random_u64() % mesh.ranks;
    Mesh(mesh).each_of(rank, [&](std::uint64_t key) {
      std::uint64_t word = 0;
      version.get(Mesh::key(key), 0, &word, sizeof word);
      if (word != word_at(version.info().version, rank % nodes, place_of(key)))
        fail(Errc::corrupt, "{} is wrong", Mesh::key(key));
    });
  }
}

}  // namespace

void run_commits(const std::filesystem::path& cluster, const MeshOptions& mesh,
                 const CommitOptions& options) {
  const ClientConfig config = load_client_config(cluster / "client.toml");
  const Run run = connect_to(cluster).run(options.run);
  const std::uint32_t nodes = config.nodes.size();
  if (mesh.ranks < nodes) fail(Errc::invalid, "each of the {} nodes needs a rank", nodes);
  std::map<NodeId, client::Context> contexts;
  for (NodeId node = options.part; node < nodes; node += options.parts) {
    client::Session& session =
        contexts.try_emplace(node, config, StoreOptions{.timeout = crowd_patience}).first->second.session;
    session.move_contact(session.contact(), node);
  }
  std::vector<double> times_ms;
  for (VersionId version = 1; version <= options.versions; ++version) {
    const double began = meet(options);
    std::deque<Household> homes;
    for (auto& [node, context] : contexts)
      homes.emplace_back(context, node, options.run, version, mesh, options.on_bases && version > 1);
    for (Household& home : homes) home.await_admission();
    const double admitted = meet(options);
    ParallelFor crew(4);
    crew.for_each(homes.size(), [&](std::size_t home, unsigned) { homes[home].store_segment(); });
    meet(options);
    crew.for_each(homes.size() - (options.part == 0 ? 1 : 0), [&](std::size_t home, unsigned) {
      homes[home].hand_in();
      homes[home].finish_last();
    });
    double last_finished = meet(options);
    if (options.part == 0) {
      std::this_thread::sleep_for(Millis(options.late_ms));
      homes.back().hand_in();
      std::this_thread::sleep_for(Millis(options.flight_ms));
      last_finished = wall_s();
      homes.back().finish_last();
    }
    for (Household& home : homes) home.await_verdicts();
    times_ms.push_back((meet(options) - last_finished) * 1e3);
    if (options.part != 0) continue;
    check_version(run.open(version), mesh, nodes);
    fmt::print("version {}: begin {:.0f} ms, commit {:.0f} ms\n", version, (admitted - began) * 1e3,
               times_ms.back());
    run.persist(version);
  }
  if (options.part == 0) {
    fmt::print("{} ranks on {} nodes: a commit's median is {:.0f} ms, and the worst {:.0f}\n", mesh.ranks,
               nodes, median(times_ms), std::ranges::max(times_ms));
  }
}

}  // namespace cairn::scale
