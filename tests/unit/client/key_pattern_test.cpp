#include "client/read/key_pattern.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "format/entry.hpp"

namespace cairn::client {
namespace {

class KeyPattern : public testing::Test {
 protected:
  using Keys = std::vector<std::string>;

  /// What follows the first 12 keys, in an index of all of them.
  Keys guess(const Keys& keys, std::size_t count, const Keys& others = {}) {
    std::set<std::string> sorted(keys.begin(), keys.end());
    sorted.insert(others.begin(), others.end());
    const auto sink = [this](ByteView page) {
      pages_.push_back(format::parse_page(page));
      return format::FrameRef{{{}, 1000, {0, 7}}, static_cast<std::uint32_t>(pages_.size() - 1), 1};
    };
    format::IndexBuilder builder(sink);
    for (const std::string& key : sorted) builder.add(format::block_key(key), "");
    const format::IndexReader index(
        format::join_index(builder.finish(), sink),
        [this](const format::FrameRef& place) { return pages_.at(place.offset); });
    return continue_keys(std::span(keys).first(12), index, count);
  }

  static Keys made_by(const std::function<std::string(int)>& key_of, int count = 40) {
    Keys keys(count);
    for (int i = 0; i < count; ++i) keys[i] = key_of(i);
    return keys;
  }

  void expect_continued(const Keys& keys, const Keys& others = {}) {
    EXPECT_EQ(guess(keys, keys.size() - 12, others), Keys(keys.begin() + 12, keys.end()));
  }

 private:
  std::vector<std::shared_ptr<const format::Page>> pages_;
};

TEST_F(KeyPattern, ANumberThatCountsIsContinued) {
  expect_continued(made_by([](int i) { return fmt::format("level2/box{}/f64", 3 + 7 * i); }));
  expect_continued(made_by([](int i) { return fmt::format("b{:05}", 120 - i); }));
  expect_continued(made_by([](int i) { return fmt::format("var{}/{}", i % 5, 2000 * (i / 5)); }));
  EXPECT_EQ(guess(made_by([](int i) { return std::to_string(13 - i); }, 14), 9), (Keys{"1", "0"}));
}

TEST_F(KeyPattern, SoIsAnEvenWalkThroughTheIndexButNoOtherOrder) {
  Keys all = made_by([](int i) { return fmt::format("{:x}", mix(i + 1)); }, 200);
  EXPECT_EQ(guess(all, 9), Keys{});
  std::ranges::sort(all);
  expect_continued(all);
  expect_continued(made_by([&](std::size_t i) { return all[5 * i]; }), all);
  EXPECT_EQ(guess(made_by([&](std::size_t i) { return all[i * i]; }, 12), 9, all), Keys{});
}

}  // namespace
}  // namespace cairn::client
