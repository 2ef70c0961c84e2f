#include "files/syncer.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstring>

namespace {

std::atomic<int> syncs = 0;
std::atomic<bool> on_fuse = false;
std::atomic<const char*> release = "6.1.0";
std::atomic<bool> next_sync_fails = false;
std::atomic<int> told_below = 0;  ///< Lower descriptors were open when a write failed.

}  // namespace

// Like the kernel, it reports a failed write once.
extern "C" int syncfs(
    int descriptor) noexcept {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  const bool fails = next_sync_fails.exchange(false) || descriptor < told_below;
  ++syncs;
  syncs.notify_all();
  errno = EIO;
  return fails ? -1 : 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fstatfs(int descriptor, struct statfs* system) noexcept {
  const auto result = static_cast<int>(syscall(SYS_fstatfs, descriptor, system));
  system->f_type = on_fuse ? FUSE_SUPER_MAGIC : EXT4_SUPER_MAGIC;
  return result;
}

extern "C" int uname(
    utsname* kernel) noexcept {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  const auto result = static_cast<int>(syscall(SYS_uname, kernel));
  std::strncpy(kernel->release, release, sizeof kernel->release - 1);
  return result;
}

namespace cairn::files {
namespace {

TEST(Syncer, AnEarlySyncDoesNotStandInForTheLast) {
  syncs = 0;
  Syncer syncer{Folder(testing::TempDir())};
  syncer.wrote_files(100'000);
  syncs.wait(0);
  syncer.finish();
  EXPECT_EQ(syncs, 2);
}

TEST(Syncer, AFailureThatOnlyAnEarlySyncSawIsThrown) {
  syncs = 0;
  next_sync_fails = true;
  Syncer syncer{Folder(testing::TempDir())};
  syncer.wrote_files(100'000);
  syncs.wait(0);
  EXPECT_THROW(syncer.finish(), IoError);
}

TEST(Syncer, AFailureThatAnotherProgramHasSeenIsThrown) {
  Syncer syncer{Folder(testing::TempDir())};
  const Descriptor next = open_file(testing::TempDir(), O_RDONLY);
  told_below = next.get();
  EXPECT_THROW(syncer.finish(), IoError);
  told_below = 0;
}

TEST(Syncer, OnFuseEachFileIsSynced) {
  const Descriptor cannot_be_synced = open_file("/dev/null", O_WRONLY);
  EXPECT_NO_THROW(Syncer{Folder(testing::TempDir())}.wrote(cannot_be_synced, "file"));
  on_fuse = true;
  EXPECT_THROW(Syncer{Folder(testing::TempDir())}.wrote(cannot_be_synced, "file"), IoError);
  on_fuse = false;
}

TEST(Syncer, EachFileIsSyncedIfTheKernelWouldHideAFailure) {
  const Descriptor cannot_be_synced = open_file("/dev/null", O_WRONLY);
  for (const char* old : {"3.10.0-1160.el7.x86_64", "4.18.0-553.el8", "5.4.0-150-generic", "5.7.19"}) {
    release = old;
    EXPECT_THROW(Syncer{Folder(testing::TempDir())}.wrote(cannot_be_synced, "file"), IoError) << old;
  }
  for (const char* recent : {"5.8.0", "5.14.0-427.el9", "10.0", "6.1.0"}) {
    release = recent;
    EXPECT_NO_THROW(Syncer{Folder(testing::TempDir())}.wrote(cannot_be_synced, "file")) << recent;
  }
}

}  // namespace
}  // namespace cairn::files
