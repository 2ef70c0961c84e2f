#include "node/staging/segment_patchwork.hpp"

#include <algorithm>
#include <future>

#include "base/clock.hpp"

namespace cairn::node {
namespace {

// More requests would cost more than the bytes that they save.
constexpr std::size_t most_gaps = 32;
// A part may be queued behind this very transfer.
constexpr Millis patch_grace = 2s;

}  // namespace

std::vector<Buffer> SegmentPatchwork::complete(const format::SegmentRef& segment, const Fetch& here,
                                               const Fetch& beside) {
  const std::vector<format::FrameRef> known = cache_.parts_of(segment);
  std::vector<format::FrameRef> gaps;
  std::uint32_t at = 0;
  for (const format::FrameRef& part : known) {
    if (part.offset > at) gaps.push_back({segment, at, part.offset - at});
    at = part.offset + part.length;
  }
  if (at < segment.length) gaps.push_back({segment, at, segment.length - at});
  if (known.empty() || gaps.size() > most_gaps) return {};

  std::map<std::uint32_t, std::future<Result<Buffer>>> patches;
  const auto expect = [&](const format::FrameRef& range) -> Callback<Buffer> {
    const auto promise = std::make_shared<std::promise<Result<Buffer>>>();
    patches[range.offset] = promise->get_future();
    return [promise](Result<Buffer> bytes) { promise->set_value(std::move(bytes)); };
  };
  for (const format::FrameRef& part : known) {
    if (cache_.get(part, expect(part)))
      cache_.load(part, [&](const auto& publish) { publish(beside(part)); });
  }
  std::ranges::sort(gaps, {}, &format::FrameRef::length);
  for (const format::FrameRef& gap : gaps) {
    if (gap == gaps.back()) {
      expect(gap)(here(gap));
    } else {
      gaps_.run([beside, gap, done = expect(gap)] { done(attempt([&] { return beside(gap); })); });
    }
  }
  std::vector<Buffer> all;
  for (const Instant due = after(patch_grace); auto& [offset, patch] : patches) {
    if (patch.wait_until(due) != std::future_status::ready) return {};
    Result<Buffer> bytes = patch.get();
    if (!bytes.ok()) return {};
    all.push_back(bytes.value());
  }
  return all;
}

}  // namespace cairn::node
