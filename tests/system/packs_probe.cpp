// packs_probe COUNT commits version 1 of the run "r" from that many ranks. Each makes one pack, with the key
// rank-R. With a second number only rank 0 writes, and that many MiB; `check` after it reads those back
// instead.
#include <algorithm>
#include <cairn/cairn.hpp>
#include <random>
#include <span>

int main(int count, char** words) {
  const auto ranks = static_cast<std::uint32_t>(std::stoul(words[1]));
  const auto values_of = [&](std::uint32_t rank) {
    std::vector<std::uint32_t> values(count > 2 ? std::stoul(words[2]) << 18 : 12 << 10);
    std::ranges::generate(values, std::mt19937(rank));
    return values;
  };
  auto run = cairn::Store::connect().run("r");
  if (count > 3) {
    const auto got = run.open(1).get("rank-0");
    const auto values = values_of(0);
    return std::ranges::equal(got, std::as_bytes(std::span(values))) ? 0 : 1;
  }
  std::vector<cairn::Commit> commits;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    auto tx = run.begin(1, {rank, ranks, "job"});
    if (count == 2 || rank == 0) tx.put("rank-" + std::to_string(rank), values_of(rank));
    commits.push_back(tx.commit_async());
  }
  for (auto& commit : commits) commit.wait();
}
