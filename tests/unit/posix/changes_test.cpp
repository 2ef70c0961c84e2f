#include "posix/changes.hpp"

#include <gtest/gtest.h>

namespace cairn::posix {
namespace {

files::Write kept_write(std::uint32_t rank, std::uint64_t epoch, std::uint64_t offset,
                        const std::string& bytes) {
  return {{.offset = offset, .length = bytes.size(), .rank = rank},
          epoch,
          std::hash<std::string>()(bytes),
          bytes};
}

std::string read_back(const Changes& file, std::uint64_t offset, bool knows_all) {
  std::string bytes(8, '?');
  bytes.resize(file.read_back(offset, std::as_writable_bytes(std::span(bytes)), 0, knows_all).value());
  return bytes;
}

TEST(Changes, TheLaterEpochIsReadBackWhoeverWroteIt) {
  Changes file{.own = {kept_write(0, 1, 0, "aaa"), kept_write(0, 3, 2, "c"), kept_write(0, 3, 2, "d")}};
  file.hear(kept_write(1, 2, 1, "bbb"));
  file.hear(kept_write(1, 2, 5, "e"));
  EXPECT_EQ(read_back(file, 0, false), std::string("abdb\0e", 6));
  EXPECT_EQ(read_back(file, 4, true), std::string("\0e", 2));
  EXPECT_THROW(read_back(file, 4, false), Refused);
  file.own.front().kept.clear();
  EXPECT_THROW(read_back(file, 0, true), Refused);
}

TEST(Changes, AWriteThatAReadHasMissedIsRefused) {
  Changes file{.own = {kept_write(0, 2, 0, "same")}, .readings = {{{0, 8}, 2}}};
  file.hear(kept_write(1, 2, 0, "same"));
  file.hear(kept_write(1, 2, 8, "beside"));
  file.hear(kept_write(1, 3, 0, "later"));
  EXPECT_THROW(file.hear(kept_write(1, 2, 7, "x")), Refused);
}

TEST(Changes, TheSizeFollowsTheEpochs) {
  EXPECT_EQ(final_size({{3, 0, false, 7}, {1, 1, false, 90}, {2, 1, true, 5}, {2, 2, true, 5}}, "f"), 7);
  EXPECT_EQ(final_size({{1, 0, false, 90}, {1, 0, true, 5}, {1, 1, false, 4}}, "f"), 5);
  EXPECT_THROW(final_size({{1, 0, true, 5}, {1, 1, false, 6}}, "f"), Refused);
  EXPECT_THROW(final_size({{1, 0, true, 5}, {1, 1, true, 4}}, "f"), Refused);
}

}  // namespace
}  // namespace cairn::posix
