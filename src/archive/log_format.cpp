#include "archive/log_format.hpp"

#include <boost/endian/arithmetic.hpp>

#include <algorithm>

#include "archive/digest.hpp"
#include "archive/names.hpp"
#include "base/crc32c.hpp"
#include "base/result.hpp"

namespace cairn::archive {
namespace {

using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;

constexpr std::string_view magic = "CAIRNLOG";

template <class Number>
void append(std::string& bytes, Number number) {
  bytes.append(reinterpret_cast<const char*>(number.data()), sizeof number);
}

template <class Number>
Number take(std::string_view& bytes) {
  Number number{};
  std::copy_n(bytes.begin(), sizeof number, number.data());
  bytes.remove_prefix(sizeof number);
  return number;
}

}  // namespace

std::string encode_log_entry(std::uint64_t position, const LogEntry& entry) {
  std::string bytes(magic);
  append<little_uint32_t>(bytes, log_format_version);
  append<little_uint32_t>(bytes, entry.incarnation);
  append<little_uint64_t>(bytes, position);
  bytes += entry.payload;
  append<little_uint32_t>(bytes, crc32c(bytes_of(bytes)));
  return bytes;
}

LogEntry decode_log_entry(std::uint64_t position, std::string_view bytes) {
  const auto expect = [&](bool holds, std::string_view otherwise) {
    if (!holds) fail(Errc::corrupt, "the archive's {} is damaged: {}", log_name(position), otherwise);
  };
  // Every format keeps the magic, the version and the final checksum, so damage never looks like a newer one.
  expect(bytes.starts_with(magic), "it is not an entry of a log");
  expect(bytes.size() >= magic.size() + 2 * sizeof(little_uint32_t), "it is cut short");
  std::string_view checksum = bytes.substr(bytes.size() - sizeof(little_uint32_t));
  bytes.remove_suffix(checksum.size());
  expect(take<little_uint32_t>(checksum) == crc32c(bytes_of(bytes)), "its checksum is wrong");
  bytes.remove_prefix(magic.size());
  const std::uint32_t version = take<little_uint32_t>(bytes);
  if (version > log_format_version) {
    fail(Errc::refused, "the archive's {} has format {}, and this release reads up to {}; upgrade Cairn",
         log_name(position), version, log_format_version);
  }

  expect(version > 0, "its format does not exist");
  expect(bytes.size() >= sizeof(little_uint32_t) + sizeof(little_uint64_t), "it is cut short");
  const Incarnation incarnation = take<little_uint32_t>(bytes);
  expect(take<little_uint64_t>(bytes) == position, "it was written for another position");
  return {incarnation, std::string(bytes)};
}

std::uint64_t stated_position(std::string_view bytes) {
  bytes.remove_prefix(std::min(bytes.size(), magic.size() + 2 * sizeof(little_uint32_t)));
  return bytes.size() < sizeof(little_uint64_t) ? 0 : take<little_uint64_t>(bytes).value();
}

}  // namespace cairn::archive
