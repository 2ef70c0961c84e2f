// What a version is told when it must give its room to an earlier one.
#include <gmock/gmock.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class RoomVictim : public testing::Test, public Rig {
 protected:
  /// Two versions, of which the later takes its room first. Only one fits.
  std::string reason_for_later(const std::string& earlier_run) {
    Report earlier = writer_of(1, 1);
    Report later = writer_of(2, 2);
    earlier.run = earlier_run;
    for (const Report* writer : {&earlier, &later}) {
      report(0, *writer);
      settle();
    }
    for (Report* writer : {&later, &earlier}) {
      writer->writing->txn = verdicts.at(writer->party).txn;
      writer->writing->wanted = writer->writing->spent = 2500 * MiB;
      if (writer == &earlier) writer->writing->spent = 0;
      ++writer->serial;
      report(0, *writer);
      pass(500ms);
    }
    return verdicts.at(2).ending.message;
  }
};

TEST_F(RoomVictim, IsToldOfAVersionOfItsOwnRun) {
  EXPECT_THAT(reason_for_later(writer_of(2, 2).run),
              testing::ContainsRegex("version 1 of .* needs the room"));
}

TEST_F(RoomVictim, IsNotToldTheNameOfAnotherRun) {
  const std::string reason = reason_for_later("unpublished");
  EXPECT_THAT(reason, testing::HasSubstr("needs the room first"));
  EXPECT_THAT(reason, testing::Not(testing::HasSubstr("unpublished")));
}

}  // namespace
}  // namespace cairn::commit
