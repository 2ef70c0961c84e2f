#include "node/shards/disk_witness.hpp"

#include <gtest/gtest.h>

#include <random>
#include <thread>

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

// The model is whether every disk has been kept, on a host that stayed up, since the count last rose.
TEST(DiskWitness, CountsAsEmptiedJustWhenADiskMayLackShards) {
  const fs::path root = "/dev/shm/cairn-test-" + random_token(8);
  const std::shared_ptr<void> clean(nullptr, [&](void*) { fs::remove_all(root); });
  const std::vector<fs::path> all{root / "a", root / "b", root / "c"};
  for (const fs::path& folder : all) fs::create_directories(folder);
  fs::create_directory(root / "memory");
  ClusterConfig config;
  config.nodes.push_back({.folder = root});

  std::mt19937_64 random(1);
  std::vector<fs::path> disks = all;
  Millis emptied{0};
  bool whole = false;
  int quiet_restarts = 0;
  for (int life = 0; life < 300; ++life) {
    std::this_thread::sleep_for(1ms);
    DiskWitness witness({config, 0, "disks", root / "memory"}, disks);
    ASSERT_EQ(witness.emptied() == emptied, whole) << life;
    quiet_restarts += whole;
    witness.raise();
    const fs::path count = disks[random() % disks.size()] / "count";
    const std::string snapshot = read_file(count);
    witness.raise();
    if (random() % 8 == 0) witness.note_emptied();
    emptied = witness.emptied();

    const auto fault = random() % 8;
    whole = fault > 3;
    if (fault == 0) write_file_durably(count, snapshot);
    if (fault == 1) fs::remove(count);
    if (fault == 2) fs::remove(*fs::directory_iterator(root / "memory"));
    if (fault == 3) disks = std::vector(all.begin(), all.end() - (disks == all ? 1 : 0));
  }
  EXPECT_GT(quiet_restarts, 100);
}

}  // namespace
}  // namespace cairn::node
