// Lists that no save would write, as a program with the library can.
#include "files/wanted.hpp"

#include <gtest/gtest.h>

namespace cairn::files {
namespace {

using namespace std::string_literals;

Wanted select_from(std::vector<Entry> entries) { return select({std::move(entries)}, {}); }

TEST(Wanted, FoldersAboveKeysAreImplied) {
  std::vector<std::string> paths;
  for (const Entry& entry : select_from({{"a.b/c"}, {"a/b/c/d"}, {"a/e"}}).entries)
    paths.push_back(entry.path);
  EXPECT_EQ(paths, (std::vector<std::string>{"", "a", "a.b", "a.b/c", "a/b", "a/b/c", "a/b/c/d", "a/e"}));
}

TEST(Wanted, NoEntryLeadsOutside) {
  EXPECT_THROW(select_from({{"..", Kind::folder}}), Invalid);
  EXPECT_THROW(select_from({{"..\0x/y"s}}), Invalid);
  EXPECT_THROW(select_from({{"", Kind::symbolic_link}}), Invalid);
  EXPECT_THROW(select_from({{.path = "a", .kind = Kind::symbolic_link, .target = "/"}, {"a/b/c"}}), Invalid);
  EXPECT_EQ(select_from({{.path = "a", .kind = Kind::hard_link, .target = "../secret"}}).entries.size(), 1);
}

}  // namespace
}  // namespace cairn::files
