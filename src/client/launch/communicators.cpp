#include "client/launch/communicators.hpp"

#include <atomic>

#include "base/ids.hpp"

namespace cairn::client {
namespace {

/// A list that only grows. It needs no lock, which a fork could leave held, and outlives the exit handlers.
struct Place {
  std::string job;
  std::uint32_t rank = 0;
  std::uint64_t root = 0;
  const Place* next = nullptr;
};

constinit std::atomic<const Place*> latest = nullptr;

}  // namespace

std::uint64_t own_root() {
  static const std::uint64_t root = random_u64();
  return root;
}

void note_root(const std::string& job, std::uint32_t rank, std::uint64_t root) {
  if (roots_of(job, rank).contains(root)) return;
  auto* added = new Place{job, rank, root, latest};
  while (!latest.compare_exchange_weak(added->next, added)) {
  }
}

std::set<std::uint64_t> roots_of(const std::string& job, std::uint32_t rank) {
  std::set<std::uint64_t> roots;
  for (const Place* known = latest; known != nullptr; known = known->next) {
    if (known->job == job && known->rank == rank) roots.insert(known->root);
  }
  return roots;
}

}  // namespace cairn::client
