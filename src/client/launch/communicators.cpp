#include "client/launch/communicators.hpp"

#include <atomic>

#include "base/ids.hpp"
#include "base/openssl_use.hpp"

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
constinit std::atomic<const Place*> proposed = nullptr;

void add_place(std::atomic<const Place*>& list, Place place) {
  place.next = list;
  auto* added = new Place(std::move(place));
  while (!list.compare_exchange_weak(added->next, added)) {
  }
}

}  // namespace

std::uint64_t own_root() {
  const OpenSslUse no_fork;
  static const std::uint64_t root = random_u64();
  return root;
}

void note_root(const std::string& job, std::uint32_t rank, std::uint64_t root) {
  if (!roots_of(job, rank).contains(root)) add_place(latest, {job, rank, root});
}

std::string first_token() {
  const Place* first = latest;
  while (first != nullptr && first->next != nullptr) first = first->next;
  return first != nullptr ? first->job : "";
}

std::string propose_token(const std::string& token) {
  if (std::string first = first_token(); !first.empty()) return first;
  if (const Place* last = proposed; last == nullptr || last->job != token) add_place(proposed, {token});
  return token;
}

std::string token_to_offer() {
  if (std::string first = first_token(); !first.empty()) return first;
  const OpenSslUse no_fork;
  static const auto* const random = new std::string("mpi-" + random_token(12));
  const Place* last = proposed;
  return last != nullptr ? last->job : *random;
}

std::set<std::uint64_t> roots_of(const std::string& job, std::uint32_t rank) {
  std::set<std::uint64_t> roots;
  for (const Place* known = latest; known != nullptr; known = known->next) {
    if (known->job == job && known->rank == rank) roots.insert(known->root);
  }
  return roots;
}

}  // namespace cairn::client
