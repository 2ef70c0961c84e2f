#include "files/shares.hpp"

#include <algorithm>
#include <bit>
#include <queue>

#include "base/limits.hpp"

namespace cairn::files {
namespace {

constexpr std::uint64_t least_piece_bytes = 4 * MiB;
/// Opening a file takes about as long as moving this much.
constexpr std::uint64_t task_cost_bytes = 16 * KiB;
constexpr std::uint64_t bundle_cost_bytes = 1 * MiB;

struct Bundle {
  std::uint64_t cost = 0;
  std::vector<Task> tasks;
  std::uint32_t rank = 0;
};

std::vector<Bundle> bundle(const std::vector<Entry>& entries) {
  std::vector<Bundle> bundles;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    for (std::uint64_t piece = 0; piece < std::max<std::uint64_t>(entries[i].pieces(), 1); ++piece) {
      const std::uint64_t cost = entries[i].size_of(piece) + task_cost_bytes;
      if (bundles.empty() || bundles.back().cost + cost > bundle_cost_bytes) bundles.emplace_back();
      bundles.back().cost += cost;
      bundles.back().tasks.push_back({i, piece});
    }
  }
  return bundles;
}

}  // namespace

void cut_large_files(std::vector<Entry>& entries, std::uint32_t ranks) {
  if (ranks == 1) return;
  const std::uint64_t mean = total_bytes(entries) / ranks;
  const auto fair = [&](const std::vector<Task>& share) {
    return bytes_in(entries, share) <= mean + mean / 4;
  };
  if (std::ranges::all_of(deal(entries, ranks), fair)) return;
  const std::uint64_t piece_bytes = std::max(std::bit_floor(mean / 8), least_piece_bytes);
  for (Entry& entry : entries) {
    if (entry.size > std::max(mean / 4, piece_bytes)) entry.piece_bytes = piece_bytes;
  }
}

std::vector<std::vector<Task>> deal(const std::vector<Entry>& entries, std::uint32_t ranks) {
  std::vector<Bundle> bundles = bundle(entries);
  std::vector<Bundle*> dearest_first;
  dearest_first.reserve(bundles.size());
  for (Bundle& one : bundles) dearest_first.push_back(&one);
  std::ranges::sort(dearest_first, std::greater(),
                    [](const Bundle* one) { return std::pair(one->cost, one); });

  using Load = std::pair<std::uint64_t, std::uint32_t>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) loads.emplace(0, rank);
  for (Bundle* one : dearest_first) {
    const auto [load, rank] = loads.top();
    loads.pop();
    loads.emplace(load + one->cost, rank);
    one->rank = rank;
  }

  std::vector<std::vector<Task>> shares(ranks);
  for (const Bundle& one : bundles)
    shares[one.rank].insert(shares[one.rank].end(), one.tasks.begin(), one.tasks.end());
  return shares;
}

std::uint64_t bytes_in(const std::vector<Entry>& entries, const std::vector<Task>& share) {
  std::uint64_t total = 0;
  for (const Task& task : share) total += entries[task.entry].size_of(task.piece);
  return total;
}

std::uint64_t total_bytes(const std::vector<Entry>& entries) {
  std::uint64_t total = 0;
  for (const Entry& entry : entries) total += entry.size;
  return total;
}

}  // namespace cairn::files
