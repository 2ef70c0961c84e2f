#include "client/write/text_sort.hpp"

#include <gtest/gtest.h>

#include <random>

namespace cairn::client {
namespace {

TEST(TextSort, AgreesWithAPlainSortOnPrefixesZerosHighBytesAndRepeats) {
  std::mt19937_64 random(1);
  constexpr std::array letters{'\0', '\0', '\0', 'a', '\xff'};
  for (const std::size_t count : {0, 1, 2, 50, 3000, 20'000}) {
    for (const std::size_t shared : {0, 7, 8, 21}) {
      std::vector<std::string> texts(count, std::string(shared, 'p'));
      for (std::string& text : texts) {
        for (auto left = random() % 28; left > 0; --left) text += letters[random() % letters.size()];
      }
      std::vector<std::string_view> views(texts.begin(), texts.end());
      std::vector<std::string_view> expected = views;
      std::ranges::sort(expected);
      sort_by_text(std::span(views), [](std::string_view text) { return text; });
      EXPECT_TRUE(views == expected) << count << ' ' << shared;
    }
  }
}

}  // namespace
}  // namespace cairn::client
