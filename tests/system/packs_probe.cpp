// packs_probe COUNT commits version 1 of the run "r" from that many ranks. Each makes one pack, with the key
// rank-R.
#include <algorithm>
#include <cairn/cairn.hpp>
#include <random>

int main(int, char** words) {
  const auto ranks = static_cast<std::uint32_t>(std::stoul(words[1]));
  auto run = cairn::Store::connect().run("r");
  std::vector<cairn::Commit> commits;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    auto tx = run.begin(1, {rank, ranks, "job"});
    std::vector<std::uint32_t> values(12 << 10);
    std::ranges::generate(values, std::mt19937(rank));
    tx.put("rank-" + std::to_string(rank), values);
    commits.push_back(tx.commit_async());
  }
  for (auto& commit : commits) commit.wait();
}
