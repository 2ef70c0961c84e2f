#include "client/write/key_list.hpp"

#include <gtest/gtest.h>

#include <random>

#include "client/segments/key_chunks.hpp"

namespace cairn::client {
namespace {

constexpr std::uint32_t stored_bytes = 100;
constexpr std::uint32_t frame_count = 600;

/// A frame's number, the bytes before the block's in it, and how many are the block's.
using Part = std::array<std::uint32_t, 3>;

std::vector<format::Extent> extents_of(const std::vector<Part>& parts) {
  KeyList list;
  for (std::uint32_t frame = 0; frame < frame_count; ++frame)
    list.add_frame(frame * stored_bytes, stored_bytes);
  list.add_segment({{{TxnId{7}, 0, 1, 0}, 0}, frame_count * stored_bytes, {0, 0xf}});
  const std::size_t block = list.add_block("k", {});
  for (const auto& [frame, skip, length] : parts) list.extend(block, frame, skip, length);
  std::vector<format::Extent> extents;
  for (const protocol::KeyChunk& chunk : list.sort(0, 1).chunks) {
    for (const auto entries = read_chunk(chunk.run); entries->next();) {
      if (entries->key() == format::block_key("k")) {
        extents.push_back(format::parse_block(entries->value()).first.value());
      } else if (entries->key().starts_with(format::extent_key("k", 0).substr(0, 2))) {
        extents.push_back(format::parse_extent(entries->value()));
      }
    }
  }
  return extents;
}

TEST(KeyList, AVariableOfWideFramesIsOneExtent) {
  std::vector<Part> parts;
  parts.reserve(8);
  for (std::uint32_t frame = 0; frame < 8; ++frame) parts.push_back({frame, 3 * 65'536, 65'536});
  EXPECT_EQ(extents_of(parts).size(), 1U);
}

TEST(KeyList, ExtentsNameTheBytesThatTheyWereGiven) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const std::uint64_t steadiness = 2 + random() % 400;
    std::vector<Part> given;
    for (Part part{0, 0, 1000}; part[0] < frame_count; ++part[0]) {
      if (random() % steadiness == 0) part[1] = random() % 4 * (random() % 2 == 0 ? part[2] : 300);
      if (random() % steadiness == 0) part[2] = 1 + random() % 100'000;
      if (random() % steadiness != 0) given.push_back(part);
    }
    std::vector<Part> named;
    for (const format::Extent& extent : extents_of(given)) {
      // Release 0.6.0 skips in the first frame only. It must read the extent alike, or refuse it.
      EXPECT_TRUE(extent.skip == 0 || extent.frames.size() == 1 ||
                  divide_up(extent.skip + extent.length, extent.frame_bytes) != extent.frames.size());
      for (std::uint32_t done = 0, frame = extent.offset / stored_bytes; done < extent.length; ++frame) {
        const std::uint32_t size = extent.in_one_frame(done, extent.length - done);
        named.push_back({frame, extent.skip, size});
        done += size;
      }
    }
    ASSERT_EQ(named, given) << "seed " << seed;
  }
}

}  // namespace
}  // namespace cairn::client
