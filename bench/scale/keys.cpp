// One version with many keys, through a real cluster. One more rank, with no blocks, finishes last, so
// the time of its commit is that of the index and the decision.
#include <future>

#include "base/config.hpp"
#include "client/segments/open_index.hpp"
#include "format/entry.hpp"
#include "format/frame.hpp"
#include "mesh.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

constexpr std::uint64_t checked_keys = 2000;
constexpr Millis long_wait = std::chrono::hours(1);

std::vector<Commit> put_all(const std::filesystem::path& cluster, const std::string& run,
                            const MeshOptions& options, unsigned threads,
                            std::vector<std::optional<Store>>& stores) {
  std::atomic<std::uint32_t> next = 0;
  const auto work = [&] {
    std::vector<Commit> commits;
    for (std::uint32_t rank = next++; rank < options.ranks; rank = next++) {
      const Store& store = stores[rank].emplace(connect_to(cluster));
      auto tx = store.run(run).begin(1, {rank, options.ranks + 1, "job"}, {.deadline = long_wait});
      Mesh(options).each_of(rank,
                            [&](std::uint64_t number) { tx.put(Mesh::key(number), &number, sizeof number); });
      commits.push_back(tx.commit_async());
      while (tx.stats().stored_bytes == 0 && tx.stats().bytes > 0 && !commits.back().ready(20ms)) {
      }
    }
    return commits;
  };
  std::vector<std::future<std::vector<Commit>>> workers(threads);
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  std::vector<Commit> commits;
  for (auto& worker : workers) std::ranges::move(worker.get(), std::back_inserter(commits));
  return commits;
}

void check_version(const std::filesystem::path& cluster, const Run& run, std::uint64_t keys) {
  client::Session session(load_client_config(cluster / "client.toml"), 1);
  const commit::Record record = session.ask(commit::query::Open{run.name(), 1}, {long_wait}).records.at(0);
  if (record.totals.blocks != keys) fail(Errc::corrupt, "the version has {} blocks", record.totals.blocks);
  client::SegmentReader reader(session, {long_wait});
  std::uint64_t pages = 0;
  std::uint64_t index_bytes = 0;
  client::open_index(reader, record.root, nullptr).visit_pages([&](const format::FrameRef& page) {
    ++pages;
    index_bytes += page.length;
  });

  const Version version = run.open(1);
  std::size_t most_pages = 0;
  for (std::uint64_t i = 0; i < checked_keys; ++i) {
    const std::uint64_t number = mix(i) % keys;
    std::uint64_t value = 0;
    version.get(Mesh::key(number), 0, value);
    if (value != number) fail(Errc::corrupt, "{} holds {}", Mesh::key(number), value);
    if (i % 10 != 0) continue;
    std::size_t read = 0;
    const format::IndexReader cold(record.root, [&](const format::FrameRef& place) {
      ++read;
      const Buffer stored = reader.read(place, {});
      const Buffer raw = Buffer::allocate(format::frame_sizes(stored).raw);
      format::decode_frame(stored, raw.span());
      return format::parse_page(raw);
    });
    cold.find(format::block_key(Mesh::key(number))).value();
    most_pages = std::max(most_pages, read);
  }
  fmt::print("index: {} pages, {:.1f} bytes a key, at most {} pages for a cold lookup\n", pages,
             static_cast<double>(index_bytes) / static_cast<double>(keys), most_pages);
}

}  // namespace

void run_keys(const std::filesystem::path& cluster, const MeshOptions& mesh, unsigned threads) {
  const Store store = connect_to(cluster);
  const Run run = store.run(fmt::format("keys-{:x}", random_u64()));
  const std::vector<Use> idle = node_use(cluster);
  auto last = run.begin(1, {mesh.ranks, mesh.ranks + 1, "job"}, {.deadline = long_wait});
  std::vector<std::optional<Store>> stores(mesh.ranks);
  const std::vector<Commit> commits = put_all(cluster, run.name(), mesh, threads, stores);
  const std::string only_last = fmt::format("waiting for rank {} (on", mesh.ranks);
  while (!run.outcome(1, "job").reason.starts_with(only_last) && !commits.front().ready(100ms)) {
  }

  const std::vector<Use> before = node_use(cluster);
  const double began = wall_s();
  last.commit();
  const double took = wall_s() - began;
  const std::vector<Use> after = node_use(cluster);
  for (const Commit& commit : commits) commit.wait();

  double cpu_s = 0;
  double growth_mib = 0;
  for (std::size_t node = 0; node < after.size(); ++node) {
    cpu_s += after[node].cpu_s - before[node].cpu_s;
    growth_mib = std::max(growth_mib, after[node].peak_mib - idle[node].resident_mib);
  }
  const double millions = static_cast<double>(mesh.keys) / 1e6;
  fmt::print(
      "commit: {:.3f} s and {:.2f} CPU s on {} nodes; million keys a second: {:.2f} a node, {:.2f} a core\n",
      took, cpu_s, after.size(), millions / took / static_cast<double>(after.size()), millions / cpu_s);
  fmt::print("memory: a node's peak is at most {:.0f} MiB above its start\n", growth_mib);
  stores.clear();
  check_version(cluster, run, mesh.keys);
}

}  // namespace cairn::scale
