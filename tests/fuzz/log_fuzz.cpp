// Any bytes are either refused, or are exactly the encoding of the entry that they decode to.
#include "archive/digest.hpp"
#include "archive/log_format.hpp"
#include "base/crc32c.hpp"
#include "base/result.hpp"

namespace {

using namespace cairn;
using namespace cairn::archive;

void check(const std::string& bytes) {
  auto entry = attempt([&] { return decode_log_entry(0, bytes); });
  if (entry.ok()) {
    // Between the format and the checksum.
    const auto fields = [](const std::string& all) { return all.substr(12, all.size() - 16); };
    require(fields(encode_log_entry(0, entry.value())) == fields(bytes), "an entry has one encoding");
  } else {
    require(entry.code() == Errc::corrupt || entry.code() == Errc::refused, "a bad entry is named as such");
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  check(input);

  // With a true checksum, the input reaches the fields behind it.
  std::string sealed = "CAIRNLOG" + input;
  const std::uint32_t crc = crc32c(bytes_of(sealed));
  for (int shift = 0; shift < 32; shift += 8) sealed += static_cast<char>(crc >> shift);
  check(sealed);
  return 0;
}
