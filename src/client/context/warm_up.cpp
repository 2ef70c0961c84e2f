#include "client/context/warm_up.hpp"

#include "client/segments/placement.hpp"

namespace cairn::client {
namespace {

// On average. A host of 128 ranks then spends about a core on it, for three seconds.
constexpr Millis step_period = 150ms;
// No rank knows when the others have read. A restart that lasts longer hardly notices the warm-up.
constexpr Millis reading_time = 30s;
// What a rank of one segment touches. A larger one hardly notices the rest.
constexpr std::size_t first_segment_bytes = 10 * MiB;
constexpr std::size_t step_bytes = 2 * MiB;

}  // namespace

WarmUp::WarmUp(Links& links, std::size_t memory_bytes)
    : links_(links), memory_bytes_(std::min(memory_bytes, first_segment_bytes)) {}

void WarmUp::start(const Participant& me, bool reads_first) {
  const auto map = links_.map();
  if (map->groups.empty() || started_.test_and_set()) return;
  const Placer placer(*map, {}, spread_of(me.job, me.rank), me.ranks);
  for (const commit::Slot& slot : placer.group(*map)) {
    if (!slot.empty()) nodes_.push_back(slot.front());
  }
  step_later(reads_first ? reading_time : 0ms);
}

void WarmUp::step_later(Millis pause) {
  links_.network().schedule(pause + step_period / 2 + Millis(random_u64() % step_period.count()), [this] {
    // The version will report whatever stands in its way.
    if (auto more = attempt([this] { return !stopped_ && step(); }); more.ok() && more.value())
      step_later(0ms);
  });
}

bool WarmUp::step() {
  if (!nodes_.empty()) {
    if (links_.usable(nodes_.back())) links_.channel(nodes_.back(), Lane::bulk_write)->open();
    nodes_.pop_back();
    return true;
  }
  if (mapped_bytes_ + step_bytes > memory_bytes_) return false;
  // Freed buffers stay mapped, and the next ones take their place.
  const Buffer all = Buffer::allocate(mapped_bytes_ + step_bytes);
  for (; mapped_bytes_ < all.size(); mapped_bytes_ += page_bytes)
    *static_cast<volatile std::byte*>(all.data() + mapped_bytes_) = {};
  return true;
}

}  // namespace cairn::client
