#include "base/text.hpp"

#include <gtest/gtest.h>

namespace cairn {
namespace {

TEST(Quote, KeepsText) { EXPECT_EQ(quote("d\xc3\xa9j\xc3\xa0 vu"), "\"d\xc3\xa9j\xc3\xa0 vu\""); }

TEST(Quote, EscapesQuotesAndControlBytes) {
  EXPECT_EQ(quote("a\"\\\n\x1b\xc2\x9b"), R"("a\"\\\x0a\x1b\xc2\x9b")");
}

TEST(Quote, EscapesBrokenUtf8) { EXPECT_EQ(quote("\x80u\xd9"), R"("\x80u\xd9")"); }

TEST(Quote, CutsLongText) { EXPECT_EQ(quote(std::string(301, 'a')), '"' + std::string(300, 'a') + "\"..."); }

}  // namespace
}  // namespace cairn
