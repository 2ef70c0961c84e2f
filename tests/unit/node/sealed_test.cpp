#include "node/common/sealed.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "commit/protocol/cluster_map.hpp"

namespace cairn::node {
namespace {

TEST(Sealed, EveryFlippedBitIsDamageAndNoneANewerFormat) {
  const std::filesystem::path file = std::filesystem::path(testing::TempDir()) / random_token(8);
  const auto read = [&](const std::string& contents) {
    std::ofstream(file, std::ios::binary) << contents;
    return attempt([&] { return read_sealed<commit::ClusterMap>(file); }).code();
  };
  const std::string whole = seal(commit::ClusterMap{.stamp = {7, 8, 9}, .groups = {commit::Group(100, {3})}});
  EXPECT_EQ(read(whole), Errc::ok);
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string damaged = whole;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_EQ(read(damaged), Errc::corrupt) << "bit " << bit;
  }
  EXPECT_EQ(read(""), Errc::corrupt);

  const std::uint8_t newer = commit::record_format + 1;
  EXPECT_EQ(read(static_cast<char>(newer) + serial::encode(Sealed("x", seal_checksum(newer, "x")))),
            Errc::refused);
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace cairn::node
