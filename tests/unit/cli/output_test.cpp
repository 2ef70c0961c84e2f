#include "cli/common/output.hpp"

#include <gtest/gtest.h>

#include "cli/common/json.hpp"

namespace cairn::cli {
namespace {

TEST(Output, OddBytesCannotDriveATerminal) {
  EXPECT_EQ(printable("level/2/é ρ"), "level/2/é ρ");
  EXPECT_EQ(printable("a\n\x1b[2J\x7f"), R"(a\x0a\x1b[2J\x7f)");
  EXPECT_EQ(printable("\xc2\x9b"), R"(\xc2\x9b)");
  EXPECT_EQ(printable("\xff\xe2\x82"), R"(\xff\xe2\x82)");
  EXPECT_EQ(printable(R"(\xff)"), R"(\\xff)");
}

TEST(Output, AdviceCanBePastedIntoAShell) {
  EXPECT_EQ(shell_word("/tmp/c-1"), "/tmp/c-1");
  EXPECT_EQ(shell_word("it's $HOME"), R"('it'\''s $HOME')");
  EXPECT_EQ(shell_word("a\nb"), R"($'a\x0ab')");
}

TEST(Output, AKeyThatIsNotTextIsAlsoGivenExactly) {
  EXPECT_FALSE(Json::parse(monitor::dump(json_of(BlockInfo{.key = "é"}))).contains("key_hex"));
  testing::internal::CaptureStdout();
  print_json(json_of(BlockInfo{.key = "a\xff", .size = UINT64_MAX}));
  const Json printed = Json::parse(testing::internal::GetCapturedStdout());
  EXPECT_EQ(printed["key"], "a\ufffd");
  EXPECT_EQ(printed["key_hex"], "61ff");
  EXPECT_EQ(printed["size"], UINT64_MAX);
}

}  // namespace
}  // namespace cairn::cli
