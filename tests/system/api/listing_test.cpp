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
