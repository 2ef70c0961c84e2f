#include "posix/folder_record.hpp"

#include <gtest/gtest.h>

#include "base/serial.hpp"

namespace cairn::posix {
namespace {

struct RecordOfRelease06 {
  struct RankPart {
    std::uint32_t files = 0;
    bool gave_sign = false;
  };
  struct Habits {
    std::vector<std::optional<RankPart>> parts;
    bool is_proved = false;
    std::set<std::string> temporaries;
  };

  std::vector<OlderFile> older;
  std::vector<std::string> also;
  Habits habits;
  std::map<std::string, files::Properties> folders;
  std::map<std::string, std::string> links;
};

TEST(FolderRecord, OfRelease06KeepsAllButItsHabits) {
  const auto record =
      serial::decode<FolderRecord>(serial::encode(RecordOfRelease06{{{"mesh", {3, "mesh", 9}}},
                                                                    {"log"},
                                                                    {{{{2, true}}, {}}, true, {"chk.tmp"}},
                                                                    {{"out", {.mode = 0750}}},
                                                                    {{"latest", "chk.4"}}}));
  EXPECT_EQ(record.older.at(0).file.version, 3);
  EXPECT_EQ(record.also.at(0), "log");
  EXPECT_EQ(record.folders.at("out").mode, 0750);
  EXPECT_EQ(record.links.at("latest"), "chk.4");
  EXPECT_TRUE(record.flags.empty() && !record.is_tested);
}

}  // namespace
}  // namespace cairn::posix
