#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "archive/log.hpp"
#include "base/threads.hpp"
#include "servers.hpp"

namespace cairn::archive::test {
namespace {

class Directory : public testing::Test {
 protected:
  void SetUp() override {
    initialise_log(*archive, patient);
    archive->put("data/1/a", one_part("stored"), patient);
  }

  void expect_all_refused() {
    EXPECT_THROW(archive->put("data/1/b", one_part("bytes"), patient), Refused);
    EXPECT_THROW(archive->create("b", "bytes", patient), Refused);
    EXPECT_THROW(archive->get("data/1/a", patient), Refused);
    EXPECT_THROW(archive->get_range("data/1/a", 0, 1, patient), Refused);
    EXPECT_THROW(archive->size_of("data/1/a", patient), Refused);
    EXPECT_THROW(archive->list("", patient), Refused);
    EXPECT_THROW(archive->remove("data/1/a", patient), Refused);
    EXPECT_THROW(scan_log(*archive, 0, patient, [](const LogEntry&) {}), Refused);
  }

  DirectorySite site;
  const fs::path root = site.config.url;
  std::unique_ptr<Archive> archive = open(site.config);
};

TEST_F(Directory, AMissingRootIsRefusedAndNotCreated) {
  fs::remove_all(root);
  expect_all_refused();
  EXPECT_THROW(initialise_log(*archive, patient), Refused);
  EXPECT_FALSE(fs::exists(root));
}

TEST_F(Directory, AnEmptyMountPointIsRefusedUntilTheArchiveReturns) {
  fs::rename(root, site.scratch.path / "away");
  fs::create_directory(root);
  expect_all_refused();
  EXPECT_TRUE(fs::is_empty(root));
  fs::rename(site.scratch.path / "away", root);
  EXPECT_EQ(archive->get("data/1/a", patient), "stored");
}

std::vector<fs::path> uploads_in(const fs::path& root) {
  std::vector<fs::path> all{fs::recursive_directory_iterator(root / ".Uploads"), {}};
  std::erase_if(all, [](const fs::path& path) { return fs::is_directory(path); });
  return all;
}

TEST_F(Directory, ObjectsArePlainFilesAndLeaveNothingBehind) {
  EXPECT_EQ(read_file(root / "data/1/a"), "stored");
  archive->remove("data/1/a", patient);
  EXPECT_TRUE(fs::is_empty(root / "data")) << "it stays, with what the administrator has set on it";
  EXPECT_THAT(uploads_in(root), testing::IsEmpty());
}

/// Calls `meanwhile` between its two parts.
Content in_two_parts(const std::function<void()>& meanwhile) {
  return {2, [=] {
            return [=, first = true]() mutable {
              if (!std::exchange(first, false)) meanwhile();
              return one_part("x").front();
            };
          }};
}

std::vector<fs::path> entries_of(const fs::path& folder) { return {fs::directory_iterator(folder), {}}; }

TEST_F(Directory, AnObjectIsWrittenInItsOwnFolderAndUnlistedMeanwhile) {
  std::vector<fs::path> seen;
  const auto look = [&] {
    seen = entries_of(root / "data/2");
    EXPECT_EQ(uploads_in(root).at(0).parent_path().parent_path(), root / ".Uploads") << "one folder a host";
    EXPECT_THAT(archive->list("data/", patient), testing::ElementsAre("data/1/a"));
  };
  archive->put_stream("data/2/b", in_two_parts(look), patient);
  EXPECT_THAT(seen, testing::SizeIs(1));
  EXPECT_THAT(entries_of(root / "data/2"), testing::ElementsAre(root / "data/2/b"));

  EXPECT_THROW(archive->put_stream("data/3/c", in_two_parts([] { fail(Errc::lost, "gone"); }), patient),
               Lost);
  EXPECT_FALSE(fs::exists(root / "data/3"));
  EXPECT_THAT(uploads_in(root), testing::IsEmpty());
}

TEST_F(Directory, AnUploadThatLosesItsFileWithItsFoldersLastObjectIsRepeated) {
  bool removed = false;
  const auto remove = [&] {
    if (!std::exchange(removed, true)) open(site.config)->remove("data/1/a", patient);
  };
  archive->put_stream("data/1/b", in_two_parts(remove), patient);
  archive->put_stream("data/2/b", in_two_parts([] {}), patient);
  EXPECT_EQ(archive->get("data/1/b", patient).value(), archive->get("data/2/b", patient).value());
}

TEST_F(Directory, WhatADeadWriterLeftInAnotherFolderIsSwept) {
  EXPECT_EXIT(archive->put_stream("data/2/b", in_two_parts([] { std::_Exit(0); }), patient),
              testing::ExitedWithCode(0), "");
  open(site.config)->put("b", {}, patient);
  ASSERT_THAT(entries_of(root / "data/2"), testing::SizeIs(1));
  fs::last_write_time(entries_of(root / "data/2").front(), fs::file_time_type::clock::now() - 2h);
  // A link can have only an upload deleted.
  fs::create_symlink("../data/1/a", root / ".Uploads/a");
  fs::last_write_time(root / "data/1/a", fs::file_time_type::clock::now() - 2h);
  open(site.config)->put("b", {}, patient);
  EXPECT_THAT(entries_of(root / "data"), testing::ElementsAre(root / "data/1"));
  EXPECT_EQ(archive->get("data/1/a", patient), "stored");
  EXPECT_THAT(uploads_in(root), testing::IsEmpty());
}

TEST_F(Directory, CallsEndThoughTheFileSystemHangsAndDoNothingLater) {
  const auto threads = [] { return entries_of("/proc/self/task").size(); };
  const std::size_t before = threads();
  // Each of the calls opens the first entry, and a pipe does not open until it has a writer.
  const fs::path pipe = root / "log/00000000000000000000";
  fs::rename(pipe, root / "log/00000000000000000001");
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  EXPECT_THROW(archive->get("absent", hasty), Unavailable);
  EXPECT_THROW(archive->get_range("absent", 0, 1, hasty), Unavailable);
  EXPECT_THROW(archive->list("data/", hasty), Unavailable);
  const auto cancelled = [](const std::function<void(const Patience&)>& call) {
    std::stop_source source;
    const std::jthread timer([&] { sleep_for(100ms, {}), source.request_stop(); });
    call(task_patience(source.get_token()));
  };
  EXPECT_THROW(cancelled([&](const Patience& own) { archive->put("b", one_part("x"), own); }), Unavailable);
  EXPECT_THROW(cancelled([&](const Patience& own) { archive->create("b", "x", own); }), Unavailable);
  EXPECT_THROW(cancelled([&](const Patience& own) { archive->remove("data/1/a", own); }), Unavailable);

  const Descriptor writer = open_file(pipe, O_RDWR);
  EXPECT_TRUE(eventually([&] { return threads() <= before; }));
  EXPECT_EQ(archive->get("data/1/a", patient), "stored");
  EXPECT_EQ(archive->get("b", patient), std::nullopt);
}

TEST_F(Directory, APackThatHangsHoldsOnlyAFewThreads) {
  const auto threads = [] { return entries_of("/proc/self/task").size(); };
  const std::size_t before = threads();
  const fs::path pipe = root / "data/1/b";
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  for (int read = 0; read < 8; ++read)
    EXPECT_THROW(archive->get_range("data/1/b", 0, 1, {10ms}), Unavailable);
  EXPECT_LE(threads(), before + 4);
  EXPECT_TRUE(archive->get_range("data/1/a", 0, 1, patient));
  const Descriptor writer = open_file(pipe, O_RDWR);
  EXPECT_FALSE(archive->get_range("data/1/b", 0, 1, patient));
  EXPECT_TRUE(eventually([&] { return threads() <= before; }));
}

TEST_F(Directory, APurgeOfEmptyFoldersNeitherEndsNorStartsTheSharing) {
  const mode_t usual = ::umask(022);
  for (const auto& [folders, files] : {std::pair(0750, 0640), {0700, 0600}, {0755, 0600}}) {
    fs::permissions(root / "log", static_cast<fs::perms>(folders));
    fs::remove_all(root / ".Uploads");
    archive->put("data/1/b", {}, patient);
    EXPECT_EQ(static_cast<int>(fs::status(root / "data/1/b").permissions()), files);
  }
  ::umask(usual);
}

TEST_F(Directory, UnfinishedUploadsAreUnlistedAndOldOnesAreSwept) {
  write_file_durably(root / ".Uploads/old", "part");
  write_file_durably(root / ".Uploads/live", "part");
  fs::last_write_time(root / ".Uploads/old", fs::file_time_type::clock::now() - 2h);
  EXPECT_THAT(archive->list("", patient), testing::ElementsAre("data/1/a", "log/00000000000000000000"));
  open(site.config)->put("b", {}, patient);
  EXPECT_FALSE(fs::exists(root / ".Uploads/old"));
  EXPECT_TRUE(fs::exists(root / ".Uploads/live"));
}

TEST_F(Directory, ThoseThatACopyTookAlongGoWithTheirFoldersLastPack) {
  archive->put("data/1/b", {}, patient);
  write_file_durably(root / "data/1/.Upload-copied", "part");
  archive->remove("data/1/a", patient);
  EXPECT_TRUE(fs::exists(root / "data/1/.Upload-copied"));
  archive->remove("data/1/b", patient);
  EXPECT_FALSE(fs::exists(root / "data/1"));
}

}  // namespace
}  // namespace cairn::archive::test
