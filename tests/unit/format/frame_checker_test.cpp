#include "format/frame_checker.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/result.hpp"
#include "format/frame.hpp"

namespace cairn::format {
namespace {

class Checking : public testing::Test {
 protected:
  Checking() {
    FrameEncoder encoder;
    for (const std::size_t size : {1, 100, 7, 30}) {
      const std::size_t start = bytes.size();
      bytes.resize(start + size + frame_overhead_bytes);
      bytes.resize(start + encoder.encode(bytes_of(std::string(size, 'x')), {}, Effort::none,
                                          frame_seed(id, start), std::span(bytes).subspan(start)));
      ends.push_back(bytes.size());
    }
  }

  std::uint32_t last_end(std::size_t offset) const { return *(std::ranges::upper_bound(ends, offset) - 1); }

  const SegmentId id{{TxnId{7}, 1, 2, 3}, 4096};
  std::vector<std::byte> bytes;
  std::vector<std::uint32_t> ends{0};
};

TEST_F(Checking, PassesWholeFramesWhereverThePiecesEnd) {
  for (std::size_t piece = 1; piece <= bytes.size(); ++piece) {
    FrameChecker checker(id);
    for (std::size_t offset = 0; offset < bytes.size(); offset += piece) {
      const std::size_t size = std::min(piece, bytes.size() - offset);
      checker.add(ByteView(bytes).subspan(offset, size));
      ASSERT_EQ(checker.checked(), last_end(offset + size));
    }
  }
}

TEST_F(Checking, PassesNothingFromADamagedFrameOn) {
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::vector<std::byte> bad = bytes;
    bad[bit / 8] ^= std::byte{1} << (bit % 8);
    FrameChecker checker(id);
    const auto added = attempt([&] { checker.add(bad); });
    EXPECT_TRUE(added.ok() || added.code() == Errc::corrupt);
    EXPECT_EQ(checker.checked(), last_end(bit / 8)) << bit;
  }
  EXPECT_THROW(FrameChecker({id.pack, 0}).add(bytes), Corrupt);
}

}  // namespace
}  // namespace cairn::format
