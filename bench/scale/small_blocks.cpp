// A few ranks write the same bytes as large blocks, and as millions of small ones.
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <random>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/result.hpp"
#include "commands.hpp"
#include "probes.hpp"

namespace cairn::scale {

void run_small_blocks(const std::filesystem::path& cluster, const MeshOptions& mesh) {
  using Words = std::array<std::uint64_t, 8>;
  const std::size_t each = divide_up(mesh.keys, mesh.ranks);
  const auto key_of = [](std::uint64_t number) { return fmt::format("level0/box{:010}/density", number); };
  std::vector<Words> data(each * mesh.ranks);
  std::mt19937_64 random(1);
  for (Words& block : data) std::ranges::generate(block, std::ref(random));
  const std::string name = "small-" + random_token(4);
  std::vector<Run> runs;
  runs.reserve(mesh.ranks);
  for (std::uint32_t rank = 0; rank < mesh.ranks; ++rank) runs.push_back(connect_to(cluster).run(name));

  VersionId version = 0;
  for (const std::string_view kind : {"large", "sorted", "shuffled"}) {
    const std::size_t joined = kind == "large" ? each : 1;
    std::vector<std::size_t> firsts(data.size() / joined);
    for (std::size_t i = 0; i < firsts.size(); ++i) firsts[i] = i * joined;
    if (kind == "shuffled") std::ranges::shuffle(firsts, random);
    std::vector<std::string> keys(firsts.size());
    std::ranges::transform(firsts, keys.begin(), key_of);
    std::vector<double> stalls;
    for (int repeat = 0; repeat < 3; ++repeat) {
      ++version;
      const double began = wall_s();
      const auto write = [&](std::uint32_t rank) {
        Transaction tx = runs[rank].begin(version, {rank, mesh.ranks, "job"});
        for (std::size_t i = rank * each / joined; i < (rank + 1) * each / joined; ++i)
          tx.put(keys[i], static_cast<const void*>(&data[i * joined]), joined * sizeof(Words));
        tx.commit();
      };
      std::vector<std::future<void>> ranks(mesh.ranks);
      for (std::uint32_t rank = 0; rank < mesh.ranks; ++rank)
        ranks[rank] = std::async(std::launch::async, write, rank);
      for (auto& rank : ranks) rank.get();
      stalls.push_back(wall_s() - began);
      const Version saved = runs.front().open(version);
      for (int sample = 0; sample < 200; ++sample) {
        const std::size_t i = random() % keys.size();
        std::uint64_t word = 0;
        saved.get(keys[i], 0, word);
        if (word != data[i * joined].front()) fail(Errc::corrupt, "{} has wrong bytes", keys[i]);
      }
      runs.front().persist(version);
    }
    fmt::print("{}: {} blocks, a median stall of {:.3f} s\n", kind, keys.size(), median(stalls));
  }
}

}  // namespace cairn::scale
