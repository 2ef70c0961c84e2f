// The logs that a crash rarely leaves. tests/system/test_upgrade.py reads those of real etcd.
#include "upgrade/wal.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "base/crc32c.hpp"
#include "base/ids.hpp"
#include "base/serial.hpp"

namespace cairn::upgrade {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

/// A message whose fields, from 1 on, are these numbers and then the bytes.
std::string message(const std::vector<std::uint64_t>& numbers, const std::string& bytes = "") {
  std::string out;
  std::uint64_t field = 0;
  for (const std::uint64_t number : numbers) {
    serial::put_varint(out, ++field << 3);
    serial::put_varint(out, number);
  }
  serial::put_varint(out, ++field << 3 | 2);
  serial::put(out, bytes);
  return out;
}

class WalTest : public testing::Test {
 protected:
  WalTest() { next_file(); }
  ~WalTest() override { remove_all(folder_); }

  void next_file() {
    files_.emplace_back();
    add(4, "");
  }
  void entry(std::uint64_t term, std::uint64_t index, const std::string& request) {
    add(2, message({0, term, index}, request));
  }
  void commit(std::uint64_t index) { add(3, message({1, 1, index})); }
  void snapshot(std::uint64_t term, std::uint64_t index) { add(5, message({index, term})); }

  Wal read() const {
    create_directories(folder_);
    for (std::size_t i = 0; i < files_.size(); ++i)
      std::ofstream(folder_ / fmt::format("{}.wal", i)) << files_[i];
    return read_wal(folder_);
  }
  std::vector<std::string> requests() const {
    std::vector<std::string> all;
    for (const auto& [index, one] : read().entries) all.push_back(one.request);
    return all;
  }

  std::vector<std::string> files_;

 private:
  void add(std::uint64_t type, const std::string& data) {
    checksum_ = crc32c(bytes_of(data), checksum_);
    const std::string record = message({type, checksum_}, data);
    const std::uint64_t padding = -record.size() % 8;
    const std::uint64_t length = record.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
    files_.back().append(reinterpret_cast<const char*>(&length), 8).append(record).append(padding, '\0');
  }

  fs::path folder_ = fs::temp_directory_path() / ("cairn-wal-" + random_token(8));
  std::uint32_t checksum_ = 12345;
};

TEST_F(WalTest, ALaterLeaderReplacesTheEndEvenFromAnotherFile) {
  entry(1, 1, "kept");
  entry(1, 2, "replaced");
  entry(1, 3, "cut off");
  commit(1);
  next_file();
  entry(2, 2, "new");
  EXPECT_THAT(requests(), ElementsAre("kept", "new"));
  EXPECT_EQ(read().end(), (LogPosition{2, 2}));
  EXPECT_EQ(read().committed, 1);
}

TEST_F(WalTest, ALeadersSnapshotReplacesTheLogOnlyOnceItIsCommitted) {
  for (std::uint64_t index = 1; index <= 3; ++index) entry(1, index, "old");
  snapshot(2, 2);
  EXPECT_EQ(read().end(), (LogPosition{1, 3}));
  commit(2);
  EXPECT_THAT(requests(), ElementsAre());
  EXPECT_EQ(read().end(), (LogPosition{2, 2}));
}

TEST_F(WalTest, EndsAtTheFirstTornOrDamagedRecord) {
  entry(1, 1, "whole");
  const std::size_t whole = files_[0].size();
  entry(1, 2, "second");
  const std::string both = files_[0];
  next_file();
  entry(1, 3, "third");
  for (std::size_t size = whole; size < both.find("second") + 6; ++size) {
    for (const std::size_t zeros : {0, 100}) {
      files_[0] = both.substr(0, size) + std::string(zeros, '\0');
      EXPECT_THAT(requests(), ElementsAre("whole")) << size << " " << zeros;
    }
  }
  files_[0] = "no record";
  EXPECT_THROW(read(), Corrupt);
}

}  // namespace
}  // namespace cairn::upgrade
