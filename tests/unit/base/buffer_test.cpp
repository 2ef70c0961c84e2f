#include "base/buffer.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

#include "base/limits.hpp"

namespace cairn {
namespace {

TEST(Buffer, OwnsWholePages) {
  for (const std::size_t size : {std::size_t{1}, page_bytes, page_bytes + 1, 512 * KiB + 1, 17 * MiB}) {
    const Buffer buffer = Buffer::allocate(size);
    EXPECT_EQ(buffer.size(), size);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(buffer.data()) % page_bytes, 0U);
    std::fill_n(buffer.data(), round_up(size, page_bytes), std::byte{1});
  }
  EXPECT_TRUE(Buffer::allocate(0).empty());
  EXPECT_TRUE(Buffer::copy_of({}).slice(0, 0).empty());
}

TEST(Buffer, ASliceKeepsTheBytesAndTheTokenAlive) {
  const auto token = std::make_shared<int>();
  Buffer slice = Buffer::copy_of(bytes_of("checkpoint")).holding(token).slice(2, 8).slice(3, 5);
  const Buffer later = Buffer::copy_of(bytes_of("other text"));
  EXPECT_EQ(text_of(slice), "point");
  EXPECT_EQ(token.use_count(), 2);
  slice = later;
  EXPECT_EQ(token.use_count(), 1);
}

TEST(BufferDeathTest, ASliceOutsideItsBufferEndsTheProcess) {
  const Buffer buffer = Buffer::allocate(10);
  EXPECT_DEATH(buffer.slice(5, 6), "inside its buffer");
  EXPECT_DEATH(buffer.slice(5, SIZE_MAX), "inside its buffer");
}

TEST(Buffer, FreedNeighboursServeALargerBuffer) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "every buffer comes from the sanitizer";
  std::vector<Buffer> parts(3);
  for (Buffer& part : parts) part = Buffer::allocate(MiB);
  const std::byte* first = parts.front().data();
  for (const int part : {0, 2, 1}) parts[part] = {};
  EXPECT_EQ(Buffer::allocate(3 * MiB).data(), first);
}

TEST(Buffer, LiveBuffersNeverOverlap) {
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (unsigned seed = 0; seed < 4; ++seed) {
    threads.emplace_back([seed] {
      std::mt19937 random(seed);
      std::deque<std::pair<Buffer, std::byte>> live;
      for (int i = 0; i < 300; ++i) {
        const auto& [fresh, mark] = live.emplace_back(Buffer::allocate(random() % MiB), std::byte(random()));
        for (std::size_t at = 0; at < fresh.size(); at += page_bytes) fresh.data()[at] = mark;
        if (i % 50 == 0) Buffer::release_spare_memory();
        if (live.size() < 8) continue;
        const auto& [oldest, expected] = live.front();
        for (std::size_t at = 0; at < oldest.size(); at += page_bytes) ASSERT_EQ(oldest.data()[at], expected);
        live.pop_front();
      }
    });
  }
}

}  // namespace
}  // namespace cairn
