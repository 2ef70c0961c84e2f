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

std::vector<Buffer> SegmentPatchwork::complete(const format::FrameRef& range,
                                               std::span<const format::FrameRef> known, const Fetch& here,
                                               const Fetch& beside) {
  const std::uint32_t end = range.offset + range.length;
  std::vector<format::FrameRef> gaps;
  std::vector<format::FrameRef> used;
  std::uint32_t at = range.offset;
  for (const format::FrameRef& part : known) {
    if (part.offset > at) gaps.push_back({range.segment, at, part.offset - at});
    const std::uint32_t from = std::max(at, part.offset);
    at = std::min(end, part.offset + part.length);
    used.push_back({range.segment, from, at - from});
  }
  if (at < end) gaps.push_back({range.segment, at, end - at});
  if (known.empty() || gaps.size() > most_gaps) return {};

  std::map<std::uint32_t, std::future<Result<Buffer>>> patches;
  const auto expect = [&](const format::FrameRef& patch, std::uint32_t skip = 0) -> Callback<Buffer> {
    const auto promise = std::make_shared<std::promise<Result<Buffer>>>();
    patches[patch.offset] = promise->get_future();
    return [promise, skip, length = patch.length](Result<Buffer> bytes) {
      promise->set_value(bytes.ok() ? bytes.value().slice(skip, length) : std::move(bytes));
    };
  };
  for (std::size_t i = 0; i < known.size(); ++i) {
    if (cache_.get(known[i], expect(used[i], used[i].offset - known[i].offset)))
      cache_.load(known[i], [&](const auto& publish) { publish(beside(known[i])); });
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
