#include "api.hpp"

TEST_F(Api, APageOfKeysStartsAfterTheGivenOne) {
  auto tx = run.begin(1);
  for (const char* key : {"a", "b/1", "b/1\x01", "b/2", "c"}) tx.put(key, nullptr, 0);
  tx.commit();

  const auto page = [version = run.open(1)](const char* prefix, const char* after, std::size_t most) {
    std::string keys;
    for (const auto& block : version.list_page(prefix, after, most)) keys += block.key + " ";
    return keys;
  };
  EXPECT_EQ(page("", "", 2), "a b/1 ");
  EXPECT_EQ(page("b/", "b/1", 9), "b/1\x01 b/2 ");
  EXPECT_EQ(page("b/", "0", 1), "b/1 ");
  EXPECT_EQ(page("b/", "c", 9), "");
  EXPECT_EQ(page("", "", 0), "");
}

TEST_F(Api, WholeBlocksAreReadIntoAnyStridesAndMustMatch) {
  constexpr std::int64_t rows = 1500, columns = 1001;  // Several segments, in frames of an odd size.
  const Words words = noise(0, rows * columns);
  auto tx = run.begin(1);
  tx.put("grid", words, {rows, columns});
  tx.put("text", std::string("abc"));
  tx.commit();

  const auto version = run.open(1);
  Words turned(words.size());
  std::string text(3, ' ');
  const cairn::Target into{turned.data(), cairn::Type::u64, {8, 8 * rows}};
  version.get_blocks({{"text", {3}, {text.data(), cairn::Type::u8, {}}}, {"grid", {rows, columns}, into}});
  EXPECT_EQ(text, "abc");
  for (std::int64_t i = 0; i < rows * columns; ++i)
    ASSERT_EQ(turned[i % columns * rows + i / columns], words[i]);

  EXPECT_THROW(version.get_blocks({{"grid", {columns, rows}, into}}), cairn::Invalid);
  EXPECT_THROW(version.get_blocks({{"text", {3}, {text.data(), cairn::Type::i8, {}}}}), cairn::Invalid);
  EXPECT_THROW(version.get_blocks({{"text", {3}, {}}}), cairn::Invalid);
}
