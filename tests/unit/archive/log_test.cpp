#include "archive/log.hpp"

#include <gmock/gmock.h>

#include <future>

#include "archive/digest.hpp"
#include "archive/incarnations.hpp"
#include "archive/log_format.hpp"
#include "archive/log_volume.hpp"
#include "archive/names.hpp"
#include "archive/verdicts.hpp"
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
            with_checksum("CAIRNLOG\5\0\0\0\7\0\0\0\2\1\0\0\0\0\0\0hi"s));
  EXPECT_EQ(decode_log_entry(0x0102, with_checksum("CAIRNLOG\1\0\0\0\7\0\0\0\2\1\0\0\0\0\0\0hi"s)),
            (LogEntry{7, "hi"}));
  EXPECT_EQ(decode_log_entry(0x0102, with_checksum("CAIRNLOG\3\0\0\0\7\0\0\0\2\1\0\0\0\0\0\0hi"s)),
            (LogEntry{7, "hi"}));
  EXPECT_EQ(decode_log_entry(0x0102, with_checksum("CAIRNLOG\2\0\0\0\7\0\0\0\2\1\0\0\0\0\0\0hi"s)),
            (LogEntry{7, "hi"}));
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
  EXPECT_THROW(decode_log_entry(0, with_checksum("CAIRNLOG\6\0\0\0"s)), Refused);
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

  /// Returns the positions at which it went on after a gap.
  std::vector<std::uint64_t> scan_over_gaps(std::uint64_t end) {
    std::vector<std::uint64_t> resumed;
    std::uint64_t position = 0;
    const auto visit = [&](const LogEntry& entry) { EXPECT_EQ(entry.payload, std::to_string(position++)); };
    const auto skip = [&](std::uint64_t next) { resumed.push_back(position = next); };
    EXPECT_EQ(scan_log(*archive, 0, patient, visit, skip), end);
    EXPECT_EQ(position, end);
    return resumed;
  }
  void remove(std::uint64_t from, std::uint64_t to) {
    for (; from < to; ++from) archive->remove(log_name(from), patient);
  }

  ObjectService service;
  std::unique_ptr<Archive> archive = open(service.config);
};

TEST_F(Log, AnEmptyBucketAwaitsNoCluster) {
  EXPECT_FALSE(awaits_first_cluster(*archive, patient));
  EXPECT_EQ(scan(0), 0U);
}

TEST_F(Log, TheHighestIncarnationIsTheLastToAppend) {
  EXPECT_EQ(highest_incarnation(*archive, patient), 0U);
  append(0, 3);
  EXPECT_EQ(reserve_incarnation(*archive, 6, patient), 7U);
  EXPECT_EQ(highest_incarnation(*archive, patient), 1U);
  append_log(*archive, 3, {7, "entered"}, patient);
  archive->remove(head_name(7, 3), patient);
  for (const char* fault : {"clear=1", "omit_listing=1"}) {
    service.fault({fault});
    EXPECT_EQ(highest_incarnation(*archive, patient), 7U);
  }
}

TEST_F(Log, APurgeFreesNoIncarnation) {
  append_log(*archive, 0, {5, "served"}, patient);
  EXPECT_EQ(highest_incarnation(*archive, patient), 5U);
  archive->remove(head_name(5, 0), patient);
  EXPECT_EQ(reserve_incarnation(*archive, 0, patient), 6U);

  const auto old = archive->list("", patient);
  renew_reservation(*archive, 6, 1, patient);
  for (const std::string& name : old) archive->remove(name, patient);
  EXPECT_EQ(reserve_incarnation(*archive, 0, patient), 7U);
}

TEST_F(Log, ARecoveryWinsItsVerdictOrIsVoid) {
  append(0, 3);
  for (const char* fault : {"clear=1", "omit_listing=1"}) {
    service.fault({fault});
    const Incarnation overruled = reserve_incarnation(*archive, 0, patient);
    EXPECT_EQ(settle_recoveries(*archive, 1, 0, true, patient), 1U);
    EXPECT_FALSE(win_verdict(*archive, overruled, patient));
  }
  const Incarnation winner = reserve_incarnation(*archive, 0, patient);
  EXPECT_EQ(settle_recoveries(*archive, 1, 0, false, patient), 1U);
  EXPECT_TRUE(win_verdict(*archive, winner, patient));

  // A catalog that has been replaced does not hinder the next recovery.
  const Incarnation next = reserve_incarnation(*archive, 0, patient);
  EXPECT_EQ(settle_recoveries(*archive, 1, 0, true, patient), winner);
  EXPECT_TRUE(win_verdict(*archive, next, patient));
}

TEST_F(Log, AVerdictThatIsGoneDecidesNothingAnew) {
  append(0, 3);
  const Incarnation purged = reserve_incarnation(*archive, 0, patient);
  archive->remove(reservation_name(purged), patient);
  EXPECT_FALSE(win_verdict(*archive, purged, patient));
  append_log(*archive, 3, {reserve_incarnation(*archive, 0, patient), "of an older release"}, patient);
  EXPECT_EQ(settle_recoveries(*archive, 1, 0, true, patient), 3U);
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
  for (const std::string& name : {head_name(1, 40), head_name(1, 49), log_name(49)}) {
    EXPECT_FALSE(awaits_first_cluster(*archive, patient));
    EXPECT_FALSE(initialise_log(*archive, patient));
    archive->remove(name, patient);
  }
  EXPECT_TRUE(awaits_first_cluster(*archive, patient));
  archive->put("data/1/a", one_part("a pack"), patient);
  EXPECT_FALSE(awaits_first_cluster(*archive, patient));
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

TEST_F(Log, AScanReportsEachGapThatNoCopyFills) {
  constexpr std::uint64_t end = 2 * volume_entries + 30;
  append(0, end);
  archive->remove(volume_name(0), patient);
  remove(0, 20);
  remove(21, 22);
  remove(100, 2 * volume_entries + 10);
  remove(end - 2, end);
  EXPECT_THAT(scan_over_gaps(end),
              testing::ElementsAre(20, 22, volume_entries, 2 * volume_entries + 10, end - 1));
  EXPECT_EQ(scan_log(
                *archive, volume_entries + 5, patient, [](const LogEntry&) {},
                [](std::uint64_t next) { EXPECT_GT(next, 2 * volume_entries); }),
            end);
}

TEST_F(Log, AnAuditDoesNotRelyOnListings) {
  append(0, 9);
  remove(0, 1);
  remove(6, 7);
  for (const char* fault : {"clear=1", "omit_listing=1"}) {
    service.fault({fault});
    EXPECT_EQ(find_gap(*archive, 0, 9, patient), 6U);
    EXPECT_EQ(find_gap(*archive, 0, 6, patient), std::nullopt);
    EXPECT_EQ(find_gap(*archive, 7, 10, patient), 9U);
  }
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
