#include "files/place.hpp"

#include <gtest/gtest.h>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace cairn::files {
namespace {

namespace fs = std::filesystem;

TEST(Place, AFolderHasItsModeAsSoonAsItHasMoved) {
  const fs::path top = fs::temp_directory_path() / ("cairn-place-" + random_token(8));
  std::vector<Entry> entries{{"", Kind::folder}};
  fs::create_directories(top / "target");
  for (const char* path : {"a", "a/inner", "b"}) {
    fs::create_directories(top / "tree" / path);
    fs::permissions(top / "tree" / path, fs::perms::owner_all);
    entries.push_back({path, Kind::folder, Properties{.mode = 0755}});
  }
  const auto die_after_the_first_move = [&] {
    if (exists(top / "target/a")) fail(Errc::io, "killed");
  };
  EXPECT_THROW(
      place(entries, Folder(top / "tree"), Folder(top / "target"), [] {}, die_after_the_first_move), IoError);
  for (const char* path : {"a", "a/inner"})
    EXPECT_EQ(status(top / "target" / path).permissions(), fs::perms{0755}) << path;
  fs::remove_all(top);
}

}  // namespace
}  // namespace cairn::files
