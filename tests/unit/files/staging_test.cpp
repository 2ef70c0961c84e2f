// A rank that waits for another host, on a file system that shows that host's work only when asked to.
#include "files/temp_tree.hpp"

#include <gmock/gmock.h>

#include "base/ids.hpp"
#include "unit/system_calls.hpp"

namespace cairn::files {
namespace {

namespace fs = std::filesystem;

Folder made(const fs::path& path) {
  fs::create_directory(path);
  return Folder(path);
}

class StaleNames : public testing::Test {
 protected:
  ~StaleNames() override { fs::remove_all(target); }

  void take_part() {
    TempTree(meeting, 2).take_part({[] {}, [] {}, [] { FAIL() << "the other rank places the tree"; }, [] {}});
  }

  const fs::path target = fs::canonical(fs::temp_directory_path()) / ("cairn-staging-" + random_token(8));
  const Meeting meeting{made(target), "ticket", 0, 2, 5s};
  const fs::path own = target / meeting.staging_name();
  test::Spy spy;
};

TEST_F(StaleNames, TheEndIsSeen) {
  spy.on_refresh = [&](const fs::path& folder) {
    if (folder == target && exists(own / "done/0")) fs::rename(own, target / meeting.record_name());
  };
  EXPECT_NO_THROW(take_part());
}

TEST_F(StaleNames, AStagingFolderThatVanishesIsNoSuccess) {
  spy.on_refresh = [&](const fs::path& folder) {
    if (folder == target && exists(own / "done/0")) fs::remove_all(own);
  };
  EXPECT_THROW(take_part(), Refused);
}

TEST_F(StaleNames, AFailureIsSeen) {
  spy.on_refresh = [&](const fs::path& folder) {
    if (folder == own && exists(own / "done/0") && !is_symlink(own / "failed"))
      fs::create_symlink("zthe other disk is full", own / "failed");
  };
  EXPECT_THAT([&] { take_part(); },
              testing::ThrowsMessage<IoError>(testing::HasSubstr("other disk is full")));
}

}  // namespace
}  // namespace cairn::files
