#include "node/staging/segment_patchwork.hpp"

#include <gtest/gtest.h>

namespace cairn::node {
namespace {

TEST(SegmentPatchwork, FetchesOnlyWhatNoReadHasFetched) {
  constexpr std::string_view stored = "0123456789";
  const format::SegmentRef segment{{}, stored.size()};
  std::string fetched;
  const auto fetch = [&](const format::FrameRef& range) {
    fetched += stored.substr(range.offset, range.length);
    return Buffer::copy_of(bytes_of(stored.substr(range.offset, range.length)));
  };
  FetchCache cache(MiB);
  SegmentPatchwork patchwork(cache);
  const auto completed = [&](const format::FrameRef& range) {
    fetched.clear();
    std::string bytes;
    for (const Buffer& patch : patchwork.complete(range, cache.overlapping(range), fetch, fetch))
      bytes += text_of(patch);
    return bytes;
  };
  EXPECT_EQ(completed({segment, 0, 10}), "");

  for (const format::FrameRef part : {format::FrameRef{segment, 0, 3}, {segment, 1, 1}, {segment, 8, 2}}) {
    ASSERT_TRUE(cache.get(part, [](const Result<Buffer>&) {}));
    cache.load(part, [&](const FetchCache::Publish& publish) { publish(fetch(part)); });
  }
  EXPECT_EQ(completed({segment, 2, 4}), "2345");
  EXPECT_EQ(fetched, "345");
  EXPECT_EQ(completed({segment, 9, 1}), "9");
  EXPECT_EQ(fetched, "");
  EXPECT_EQ(completed({segment, 0, 10}), stored);
  EXPECT_EQ(fetched, "34567");
}

}  // namespace
}  // namespace cairn::node
