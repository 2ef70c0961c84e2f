// Any bytes are a shard or a clean error, and a shard that passes has the header that would be written.
#include <vector>

#include "base/crc32c.hpp"
#include "format/fixed.hpp"
#include "format/shard.hpp"

using namespace cairn;
using namespace cairn::format;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input = std::as_bytes(std::span(data, size));
  std::vector<std::byte> record(input.begin(), input.end());
  // A fuzzer cannot guess a checksum, so the header gets a right one.
  constexpr std::size_t checked = shard_header_bytes - 4;
  if (size >= shard_header_bytes) store(&record[checked], crc32c(input.first(checked)));
  ShardHeader header;
  auto read = attempt([&] { return header = read_shard_header(record); });
  const auto whole = attempt([&] { return check_shard(record); });
  require(whole.ok() || whole.code() == Errc::corrupt || whole.code() == Errc::refused, "errors are clean");
  if (!read.ok()) return 0;

  write_shard_header(header.id, input.subspan(shard_header_bytes), record, header.segment);
  const ShardHeader written = check_shard(record);
  require(written.id == header.id, "a header keeps its ID");
  require(whole.ok() == (written.length == header.length && written.checksum == header.checksum),
          "only the right bytes pass");
  return 0;
}
