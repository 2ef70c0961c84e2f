#include "catalog/witness_file.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

namespace fs = std::filesystem;

class WitnessFiles : public testing::Test {
 protected:
  WitnessFiles() {
    fs::create_directory(memory);
    config.name = "one";
    for (const char* name : {"a", "b"}) config.nodes.push_back({.folder = root.path / name});
    for (const NodeConfig& node : config.nodes) fs::create_directory(node.folder);
  }
  ~WitnessFiles() override { fs::remove_all(memory); }

  WitnessFile open(NodeId node = 0, const char* subject = "x") const {
    return {config, node, subject, memory};
  }
  std::vector<fs::path> files() const { return {fs::directory_iterator(memory), {}}; }
  void age() const {
    for (const fs::path& file : files()) last_write_time(file, last_write_time(file) - 1h);
  }

  Scratch root;
  const fs::path memory = "/dev/shm/cairn-test-" + random_token(8);
  ClusterConfig config;
};

TEST_F(WitnessFiles, OutliveTheProcessForOneNodeAndSubject) {
  EXPECT_FALSE(open().kept());
  open().keep("a longer one");
  open().keep("short");
  EXPECT_EQ(open().kept(), "short");
  EXPECT_EQ(fs::status(files().at(0)).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_FALSE(open(1).kept());
  EXPECT_FALSE(open(0, "y").kept());
}

TEST_F(WitnessFiles, PassToTheNextClusterInTheFolderEmpty) {
  open().keep("old");
  config.name = "two";
  EXPECT_FALSE(open().kept());
  EXPECT_EQ(files().size(), 1U);
}

TEST_F(WitnessFiles, CountOnlyIfNobodyElseCanHaveWrittenThem) {
  const std::vector<std::function<void(const fs::path&)>> spoilers{
      [](const fs::path& file) { fs::permissions(file, fs::perms::others_write, fs::perm_options::add); },
      [&](const fs::path& file) { fs::create_hard_link(file, memory / "link"); },
      [&](const fs::path& file) {
        fs::rename(file, memory / "target");
        fs::create_symlink(memory / "target", file);
      },
      [](const fs::path& file) { ASSERT_TRUE(fs::remove(file) && mkfifo(file.c_str(), 0600) == 0); },
      [](const fs::path& file) { fs::resize_file(file, 3); },
      [](const fs::path& file) {
        // Only root can give a file away.
        if (chown(file.c_str(), geteuid() + 1, -1) != 0) fs::remove(file);
      }};
  for (const auto& spoil : spoilers) {
    for (const fs::path& file : files()) fs::remove(file);
    open().keep("forged");
    spoil(files().at(0));
    EXPECT_FALSE(open().kept());
    open().keep("own");
    EXPECT_EQ(open().kept(), "own");
  }
}

TEST_F(WitnessFiles, AreDeletedOnceTheirFolderAndNodeHaveLongBeenGone) {
  std::optional running(open(1));
  fs::remove(config.nodes[1].folder);
  open().keep("kept");
  age();
  open();
  ASSERT_EQ(files().size(), 2U);
  running->keep("lately");
  running.reset();
  open();
  ASSERT_EQ(files().size(), 2U);
  age();
  open(0, "y");
  EXPECT_EQ(files().size(), 2U);
  EXPECT_EQ(open().kept(), "kept");
  EXPECT_FALSE(open(1).kept());
}

TEST_F(WitnessFiles, AreNotKeptOnADiskOrForAJobsBuffer) {
  WitnessFile(config, 0, "x", "/proc").keep("lost");
  EXPECT_FALSE(WitnessFile(config, 0, "x", "/proc").kept());
  config.job.emplace();
  WitnessFile of_job = open();
  of_job.keep("in the process");
  EXPECT_EQ(of_job.kept(), "in the process");
  EXPECT_TRUE(files().empty());
}

}  // namespace
}  // namespace cairn::catalog
