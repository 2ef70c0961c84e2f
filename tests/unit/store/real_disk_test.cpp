#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include "base/file.hpp"
#include "unit/store/support.hpp"

namespace cairn::store {
namespace {

namespace fs = std::filesystem;

struct RealDisk : testing::Test {
  fs::path root = fs::temp_directory_path() / ("cairn-store-" + random_token(8));
  fs::path folder = root / "node" / "buffer";
  bool mounted = false;

  /// Mounts it in a namespace that only this thread and its later threads see.
  bool mount_root(const char* type, const char* options) {
    fs::create_directory(root);
    mounted = ::unshare(CLONE_NEWNS) == 0 && ::mount("", "/", "", MS_REC | MS_PRIVATE, "") == 0 &&
              ::mount(type, root.c_str(), type, 0, options) == 0;
    return mounted;
  }

  void TearDown() override {
    if (mounted) ::umount2(root.c_str(), MNT_DETACH);
    fs::remove_all(root);
  }

  void expect_round_trip() const {
    const auto length = [](std::uint32_t number) {
      return number == 0 ? 8 * MiB : mix(number) % (600 * KiB);
    };
    {
      ShardStore store({folder, 256 * MiB});
      std::vector<std::future<Errc>> puts;
      puts.reserve(60);
      for (std::uint32_t n = 0; n < 60; ++n) puts.push_back(start_put(store, shard(1 + n % 2, n), length(n)));
      for (auto& done : puts) ASSERT_EQ(done.get(), Errc::ok);
    }
    ShardStore store({folder, 256 * MiB});
    for (std::uint32_t n = 0; n < 60; ++n) EXPECT_TRUE(serves(store, shard(1 + n % 2, n), length(n)));
    store.drop(TxnId{1});
    store.drop(TxnId{2});
    EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 1);
  }

  std::vector<fs::path> shard_files() const {
    std::vector<fs::path> files;
    for (const auto& entry : fs::directory_iterator(folder)) {
      if (entry.path().extension() == ".shards") files.push_back(entry.path());
    }
    std::ranges::sort(files);
    return files;
  }
};

TEST_F(RealDisk, KeepsShardsOverARestart) { expect_round_trip(); }

TEST_F(RealDisk, RunsWhereDirectIoIsRefused) {
  if (!mount_root("ramfs", "")) GTEST_SKIP() << "mounting is not allowed";
  ASSERT_THROW(open_file(root / "probe", O_CREAT | O_RDWR | O_DIRECT), IoError);
  expect_round_trip();
}

TEST_F(RealDisk, AFileCutInMidPageKeepsItsWholeShards) {
  {
    ShardStore store({folder, 256 * MiB});
    fill(store, 1, 3, filling(page_bytes));
  }
  fs::resize_file(shard_files().at(0), 2 * page_bytes + 1000);
  EXPECT_EQ(ShardStore({folder, 256 * MiB}).inventory(TxnId{1}).size(), 2);
}

TEST_F(RealDisk, NamesAFolderThatItCannotUse) {
  fs::create_directory(root);
  write_file_durably(root / "node", "a file");
  EXPECT_THAT([&] { ShardStore({folder, MiB}); },
              testing::ThrowsMessage<IoError>(testing::HasSubstr(folder)));
}

TEST_F(RealDisk, StopsVouchingForAFileThatVanishes) {
  ShardStore store({folder, 256 * MiB});
  fill(store, 1, 2, 10);
  fill(store, 2, 2, 10);
  fs::remove(shard_files().at(0));
  EXPECT_TRUE(eventually([&] { return store.inventory(TxnId{1}).empty(); }));
  EXPECT_THAT(store.usage().disk_failure, testing::HasSubstr("vanished"));
  EXPECT_TRUE(serves(store, shard(2, 0), 10));
}

TEST_F(RealDisk, StopsVouchingForAFolderThatVanishesOrIsReplaced) {
  for (const bool replaced : {false, true}) {
    ShardStore store({folder, 256 * MiB});
    fill(store, 1, 2, 10);
    fs::remove_all(folder);
    if (replaced) fs::create_directory(folder);
    EXPECT_TRUE(
        eventually([&] { return store.inventory(TxnId{1}).empty() && usage_of(store, 1).shard_bytes == 0; }));
    EXPECT_THAT(store.usage().disk_failure, testing::HasSubstr("vanished"));
    EXPECT_EQ(put(store, shard(2, 0), 10), Errc::io);
  }
}

TEST_F(RealDisk, EvictsDropsRestartsAndResumesOnAFullFileSystem) {
  if (!mount_root("tmpfs", "size=8m")) GTEST_SKIP() << "mounting is not allowed";
  constexpr std::uint32_t length = filling(256 * KiB);
  const auto fill_up = [&](const char* name) {
    EXPECT_THROW(write_at(open_file(root / name, O_CREAT | O_WRONLY), bytes_of(std::string(8 * MiB, 'x')), 0),
                 IoError);
  };
  {
    // It never looks at the free space again, so only the failed writes can tell it.
    Tuning blind = Tuning::for_capacity(16 * MiB);
    blind.watch_period = 1h;
    ShardStore store({folder, 16 * MiB}, open_disk(folder), blind);
    EXPECT_LT(store.usage().capacity_bytes, 8 * MiB);
    fill(store, 1, 8, length);
    fill(store, 2, 4, length);
    fill_up("first");
    EXPECT_EQ(put(store, shard(3, 0), length), Errc::buffer_full);
    store.allow_eviction(TxnId{1}, 0);
    fill(store, 3, 4, length);
    EXPECT_EQ(store.inventory(TxnId{1}).size(), 4);
    store.drop(TxnId{2});
    fill(store, 4, 4, length);
    EXPECT_EQ(store.usage().disk_failure, "");
  }
  ShardStore store({folder, 16 * MiB});
  EXPECT_TRUE(usage_of(store, 1).trimmed);
  EXPECT_TRUE(serves(store, shard(3, 3), length));
  EXPECT_EQ(put(store, shard(5, 0), length), Errc::buffer_full);
  fs::remove(root / "first");
  EXPECT_TRUE(eventually([&] { return put(store, shard(5, 0), length) == Errc::ok; }));
}

}  // namespace
}  // namespace cairn::store
