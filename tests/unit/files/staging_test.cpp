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
  StaleNames() {
    staging.emplace(meeting, 2, 1, [] {});
    own = *fs::directory_iterator(target);
    fs::create_directory(own / "taken/1");
  }
  ~StaleNames() override { fs::remove_all(target); }

  void take_part() {
    staging->take_part({[](std::uint32_t) {}, [] { FAIL() << "the other rank places the tree"; }, [] {}});
  }

  const fs::path target = fs::canonical(fs::temp_directory_path()) / ("cairn-staging-" + random_token(8));
  const Meeting meeting{made(target), "job", "run", 0, 2, 5s};
  fs::path own;
  std::optional<TempTree> staging;
  test::Spy spy;
};

TEST_F(StaleNames, TheEndIsSeen) {
  const std::string record = meeting.record_name(Round::read(Folder(own), "").value().name);
  spy.on_refresh = [&](const fs::path& folder) {
    if (folder == target && exists(own / "done/0")) fs::rename(own, target / record);
  };
  EXPECT_NO_THROW(take_part());
}

TEST_F(StaleNames, AStagingFolderThatVanishesIsNoSuccess) {
  spy.on_refresh = [&](const fs::path& folder) {
    if (folder == target && exists(own / "done/0")) fs::remove_all(own);
  };
  EXPECT_THROW(take_part(), Error);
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
