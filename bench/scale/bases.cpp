// A long line of versions on a base: what each costs to write, and whether reading gets dearer.
#include <random>

#include "base/ids.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"
#include "commands.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

constexpr std::size_t block_words = 32 * KiB / 8;

std::uint64_t word_of(VersionId version, std::uint64_t block, std::uint64_t place) {
  return mix(mix(mix(version) + block) + place);
}

std::string key_of(std::uint64_t block) { return fmt::format("box/{:08}", block); }

struct Reading {
  double whole_s = 0;
  double cell_s = 0;
};

// By a new client, with every byte checked. `writers` has the version that last wrote each block.
Reading read_back(const std::filesystem::path& cluster, const std::string& run,
                  const std::vector<VersionId>& writers) {
  const Run reader = connect_to(cluster).run(run);
  const Version version = reader.open(*reader.newest());
  std::vector<double> cells;
  for (std::mt19937_64 random(version.id()); cells.size() < 200;) {
    const std::uint64_t block = random() % writers.size();
    std::uint64_t cell = 0;
    const double began = wall_s();
    version.get(key_of(block), 80, cell);
    cells.push_back(wall_s() - began);
    if (cell != word_of(writers[block], block, 10)) fail(Errc::corrupt, "a cell of block {} is wrong", block);
  }
  std::vector<std::uint64_t> words(writers.size() * block_words, 1);
  std::vector<ReadRequest> requests;
  requests.reserve(writers.size());
  for (std::uint64_t block = 0; block < writers.size(); ++block)
    requests.push_back({key_of(block), 0, &words[block * block_words], block_words * 8});
  const double began = wall_s();
  version.get_many(requests);
  const double whole_s = wall_s() - began;
  for (std::uint64_t at = 0; at < words.size(); ++at) {
    if (words[at] != word_of(writers[at / block_words], at / block_words, at % block_words))
      fail(Errc::corrupt, "block {} is wrong", at / block_words);
  }
  return {whole_s, median(cells)};
}

}  // namespace

void run_bases(const std::filesystem::path& cluster, const BasesOptions& options) {
  const Store store = connect_to(cluster);
  const Run run = store.run(fmt::format("bases-{:x}", random_u64()));
  std::vector<VersionId> writers(options.blocks);
  std::mt19937_64 random(1);
  std::vector<double> stalls;
  fmt::print("   heirs  stall ms  stored KiB  whole read ms  cell read ms  archive reads\n");
  for (VersionId version = 0, shown = 1; version <= options.versions; ++version) {
    const double began = wall_s();
    auto tx = run.begin(version, {}, {.base = version > 0 ? std::optional(version - 1) : std::nullopt});
    // A refined patch of neighbouring blocks changes, more often near the start of the mesh.
    const std::uint64_t changed = version == 0 ? options.blocks : std::min(options.changed, options.blocks);
    const std::uint64_t first = random() % (1 + random() % (options.blocks - changed + 1));
    std::vector<std::uint64_t> words(block_words);
    for (std::uint64_t block = first; block < first + changed; ++block) {
      for (std::size_t at = 0; at < block_words; ++at) words[at] = word_of(version, block, at);
      tx.put(key_of(block), words);
      writers[block] = version;
    }
    tx.commit();
    if (version > 0) stalls.push_back(wall_s() - began);
    if (version != shown && (version != options.versions || version == 0)) continue;

    shown *= 10;
    run.persist(version);
    const auto archive_reads = [&] {
      std::uint64_t reads = 0;
      for (const NodeStatus& node : store.status().nodes) reads += node.archive_reads;
      return reads;
    };
    const std::uint64_t before = archive_reads();
    const Reading reading = read_back(cluster, run.name(), writers);
    fmt::print("{:8} {:9.1f} {:11} {:14.0f} {:13.2f} {:14}\n", version,
               median(std::exchange(stalls, {})) * 1e3, run.open(version).info().stored_bytes / KiB,
               reading.whole_s * 1e3, reading.cell_s * 1e3, archive_reads() - before);
    std::fflush(stdout);
  }
}

}  // namespace cairn::scale
