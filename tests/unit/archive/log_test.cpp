#include "archive/log.hpp"

#include <gmock/gmock.h>

#include <future>

#include "archive/digest.hpp"
#include "archive/log_format.hpp"
#include "archive/log_volume.hpp"
#include "archive/names.hpp"
#include "base/crc32c.hpp"
#include "servers.hpp"

namespace cairn::archive::test {
namespace {

using namespace std::string_literals;

std::string with_checksum(std::string bytes) {
  const std::uint32_t crc = crc32c(bytes_of(bytes));
  for (int shift = 0; shift < 32; shift += 8) bytes += static_cast<char>(crc >> shift);
  return bytes;
}

TEST(LogFormat, IsAsDocumented) {
  EXPECT_EQ(encode_log_entry(0x0102, {7, "hi"}),
            with_checksum("CAIRNLOG\1\0\0\0\7\0\0\0\2\1\0\0\0\0\0\0hi"s));
}

TEST(LogFormat, AnyFlippedBitCutOrMoveIsCorrupt) {
  const std::string good = encode_log_entry(5, {2, "payload"});
  EXPECT_EQ(decode_log_entry(5, good), (LogEntry{2, "payload"}));
  EXPECT_THROW(decode_log_entry(6, good), Corrupt);
  for (std::size_t bit = 0; bit < 8 * good.size(); ++bit) {
    std::string bad = good;
    bad[bit / 8] = static_cast<char>(bad[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_THROW(decode_log_entry(5, bad), Corrupt) << bit;
    EXPECT_THROW(decode_log_entry(5, good.substr(0, bit / 8)), Corrupt) << bit;
  }
}

TEST(LogFormat, ANewerFormatIsRefused) {
  EXPECT_THROW(decode_log_entry(0, with_checksum("CAIRNLOG\2\0\0\0"s)), Refused);
}

class Log : public testing::Test {
 protected:
  void append(std::uint64_t from, std::uint64_t to) {
    for (; from < to; ++from) append_log(*archive, from, {1, std::to_string(from)}, patient);
  }
  std::uint64_t scan(std::uint64_t position) {
    return scan_log(*archive, position, patient,
                    [&](const LogEntry& entry) { EXPECT_EQ(entry.payload, std::to_string(position++)); });
  }

  ObjectService service;
  std::unique_ptr<Archive> archive = open(service.config);
};

TEST_F(Log, AnEmptyBucketAwaitsNoCluster) {
  EXPECT_FALSE(awaits_first_cluster(*archive, patient));
  EXPECT_EQ(scan(0), 0U);
}

TEST_F(Log, TheHighestIncarnationIsTheLastReserved) {
  EXPECT_EQ(highest_incarnation(*archive, patient), 1U);
  EXPECT_EQ(reserve_incarnation(*archive, 0, patient), 2U);
  EXPECT_EQ(reserve_incarnation(*archive, 6, patient), 7U);
  EXPECT_EQ(highest_incarnation(*archive, patient), 7U);
}

TEST_F(Log, AScanDoesNotRelyOnListings) {
  append(0, 70);
  service.fault({"omit_listing=1"});
  EXPECT_THAT(archive->list("", patient), testing::IsEmpty());
  for (const int start : {0, 10, 66, 69, 70}) EXPECT_EQ(scan(start), 70U);
  archive->remove(log_name(3), patient);
  EXPECT_THROW(scan(0), Corrupt);
}

TEST_F(Log, AWideGapIsCorruptAndNoFreshStart) {
  append(0, 50);
  for (int i = 1; i < 49; ++i) archive->remove(log_name(i), patient);
  EXPECT_THROW(scan(0), Corrupt);
  EXPECT_THROW(awaits_first_cluster(*archive, patient), Corrupt);
  EXPECT_THROW(initialise_log(*archive, patient), Corrupt);
}

TEST_F(Log, VolumesSaveRequestsAndAreNeverNeeded) {
  constexpr std::uint64_t end = 3 * volume_entries + 2;
  append(0, end);
  const auto reads_of_a_scan = [&] {
    const std::uint64_t before = archive->counters.reads;
    EXPECT_EQ(scan(0), end);
    return archive->counters.reads - before;
  };
  EXPECT_LT(reads_of_a_scan(), 20U);
  for (const std::uint64_t start : {std::uint64_t{1}, volume_entries - 1, volume_entries, end - 2})
    EXPECT_EQ(scan(start), end);

  const std::string first = archive->get(volume_name(0), patient).value();
  for (const std::string& bad : {first, ""s, "damaged"s}) {
    archive->put(volume_name(volume_entries), {Buffer::copy_of(bytes_of(bad))}, patient);
    EXPECT_GT(reads_of_a_scan(), volume_entries);
  }
  archive->remove(volume_name(volume_entries), patient);
  EXPECT_THAT(reads_of_a_scan(),
              testing::AllOf(testing::Gt(volume_entries), testing::Lt(2 * volume_entries)));
}

TEST_F(Log, AnAppendLeavesNoGap) {
  append(0, 2);
  EXPECT_THROW(append(3, 4), Corrupt);
  EXPECT_FALSE(read_log(*archive, 3, patient));
}

TEST_F(Log, AScanThatRacesAWriterSeesNoGap) {
  auto writer = std::async(std::launch::async, [&] { append(0, 150); });
  std::uint64_t position = 0;
  while (writer.wait_for(0s) != std::future_status::ready) position = scan(position);
  writer.get();
  EXPECT_EQ(scan(position), 150U);
}

}  // namespace
}  // namespace cairn::archive::test
