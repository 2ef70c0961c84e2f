#include "format/shard.hpp"

#include <gtest/gtest.h>

#include "base/crc32c.hpp"
#include "format/fixed.hpp"
#include "unit/format/bytes.hpp"
#include "unit/format/samples.hpp"

namespace cairn::format {
namespace {

constexpr ShardId some_id{{{TxnId{0x0001020304050607}, 8, 9, 10}, 11}, 12};

std::string record_of(const ShardId& id, const std::string& bytes) {
  std::string record = std::string(shard_header_bytes, '?') + bytes;
  write_shard_header(id, bytes_of(bytes), span_of(record));
  return record;
}

TEST(Checksum, IsCrc32c) {
  EXPECT_EQ(crc32c(bytes_of("123456789")), 0xe3069283);
  EXPECT_EQ(crc32c({}, 77), 77);
}

TEST(Checksum, ChainsAtAnySplit) {
  const std::string bytes = samples::noise(700).bytes;
  for (std::size_t split = 0; split <= bytes.size(); ++split) {
    const std::uint32_t first = crc32c(bytes_of(bytes).first(split), 5);
    EXPECT_EQ(crc32c(bytes_of(bytes).subspan(split), first), crc32c(bytes_of(bytes), 5));
  }
}

TEST(Shard, KeepsItsStoredForm) {
  EXPECT_EQ(hex(record_of(some_id, "shard")),
            "43534844010c0000070605040302010008000000090000000a0000000b00000005000000e9eb1377"
            "00000000000000000000000000000000000000006ade88a67368617264");
}

TEST(Shard, GivesItsHeaderBack) {
  const std::string record = record_of(some_id, "shard");
  EXPECT_EQ(check_shard(bytes_of(record)).id, some_id);
  EXPECT_EQ(read_shard_header(bytes_of(record).first(shard_header_bytes)).length, 5);
}

TEST(Shard, AnyFlippedBitOrWrongLengthIsCorrupt) {
  const std::string record = record_of(some_id, samples::noise(100).bytes);
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string bad = record;
    bad[bit / 8] ^= static_cast<char>(1 << bit % 8);
    EXPECT_THROW(check_shard(bytes_of(bad)), Corrupt) << bit;
    EXPECT_THROW(check_shard(bytes_of(record).first(bit / 8)), Corrupt) << bit;
  }
  EXPECT_THROW(check_shard(bytes_of(record + "x")), Corrupt);
  EXPECT_THROW(read_shard_header(bytes_of(std::string(shard_header_bytes, '\0'))), Corrupt);
}

TEST(Shard, ItsIdSeedsItsChecksum) {
  ShardId other = some_id;
  ++other.index;
  EXPECT_NE(check_shard(bytes_of(record_of(some_id, "same"))).checksum,
            check_shard(bytes_of(record_of(other, "same"))).checksum);
}

TEST(Shard, ANewerFormatIsRefused) {
  std::string record = record_of(some_id, "shard");
  record[4] = 2;
  store(&span_of(record)[60], crc32c(bytes_of(record).first(60)));
  EXPECT_THROW(read_shard_header(bytes_of(record)), Refused);
}

}  // namespace
}  // namespace cairn::format
