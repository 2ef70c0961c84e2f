// Many versions in one run: what grows while they are written, and what they add to a lookup.
#include <algorithm>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"
#include "commands.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

namespace fs = std::filesystem;

std::vector<std::uint64_t> block_of(VersionId version, std::uint32_t rank, std::size_t bytes) {
  std::vector<std::uint64_t> words(divide_up(bytes, 8));
  std::uint64_t state = mix(mix(version) + rank);
  for (std::uint64_t& word : words) word = mix(++state);
  return words;
}

/// The files of the nodes, their catalog members' apart.
std::size_t count_files(const fs::path& cluster, std::size_t nodes) {
  std::size_t files = 0;
  for (std::size_t node = 0; node < nodes; ++node) {
    fs::recursive_directory_iterator entry(cluster / fmt::format("node-{}", node));
    for (; entry != fs::end(entry); ++entry, ++files) {
      if (entry->path().filename() == "catalog") entry.disable_recursion_pending();
    }
  }
  return files;
}

void print_row(const fs::path& cluster, const Store& store, VersionId version, std::vector<double> stalls) {
  const std::vector<Use> nodes = node_use(cluster);
  Use most;
  for (const Use& node : nodes) {
    most.resident_mib = std::max(most.resident_mib, node.resident_mib);
    most.descriptors = std::max(most.descriptors, node.descriptors);
  }
  std::uint64_t used = 0;
  std::uint64_t unpersisted = 0;
  for (const NodeStatus& node : store.status().nodes) {
    used += node.used_bytes;
    unpersisted += node.unpersisted_bytes;
  }
  const Use own = own_use();
  fmt::print("{:8} {:9.1f} {:9.0f} {:9} {:11.0f} {:11} {:6} {:11} {:10}\n", version,
             median(std::move(stalls)) * 1e3, most.resident_mib, most.descriptors, own.resident_mib,
             own.descriptors, count_files(cluster, nodes.size()), used / MiB, unpersisted / KiB);
  std::fflush(stdout);
}

}  // namespace

void run_soak(const fs::path& cluster, const SoakOptions& options) {
  std::vector<Store> stores;
  std::vector<Run> ranks;
  while (ranks.size() < options.ranks)
    ranks.push_back(stores.emplace_back(connect_to(cluster)).run(options.run));
  const std::string job = fmt::format("{:x}", random_u64());
  const VersionId before = ranks[0].newest().value_or(0);
  fmt::print(
      " version  stall ms  node MiB  node fds  client MiB  client fds  files  buffer MiB  pinned KiB\n");
  std::vector<double> stalls;
  for (std::uint64_t done = 1; done <= options.versions; ++done) {
    const VersionId version = before + done;
    std::vector<std::vector<std::uint64_t>> blocks;
    while (blocks.size() < options.ranks)
      blocks.push_back(block_of(version, blocks.size(), options.rank_bytes));
    const double began = wall_s();
    std::vector<Commit> commits;
    for (std::uint32_t rank = 0; rank < options.ranks; ++rank) {
      auto tx = ranks[rank].begin(version, {rank, options.ranks, job, 0, true});
      tx.put(std::to_string(rank), blocks[rank]);
      commits.push_back(tx.commit_async());
    }
    for (const Commit& commit : commits) commit.wait();
    stalls.push_back(wall_s() - began);
    if (done % divide_up(options.versions, 10) != 0 && done != options.versions) continue;

    ranks[0].persist(version);
    if (!std::ranges::equal(ranks[0].open(version).get("0"), std::as_bytes(std::span(blocks[0]))))
      fail(Errc::corrupt, "version {} has wrong bytes", version);
    print_row(cluster, stores[0], version, std::exchange(stalls, {}));
  }
}

void run_lookups(const fs::path& cluster, const std::string& name) {
  constexpr std::uint64_t clients = 100;
  constexpr std::uint64_t calls = 10;
  std::vector<double> newest_s;
  std::vector<double> open_s;
  for (std::uint64_t client = 0; client < clients; ++client) {
    const Run run = connect_to(cluster).run(name);
    const std::optional<VersionId> last = run.newest();
    if (!last) fail(Errc::not_found, "the run has no version; write some with `soak`");
    for (std::uint64_t call = 0; call < calls; ++call) {
      const double began = wall_s();
      run.newest();
      const double between = wall_s();
      run.open(1 + mix(client * calls + call) % *last);
      newest_s.push_back(between - began);
      open_s.push_back(wall_s() - between);
    }
  }
  fmt::print("newest {:.3f} ms, open {:.3f} ms\n", median(newest_s) * 1e3, median(open_s) * 1e3);
}

}  // namespace cairn::scale
