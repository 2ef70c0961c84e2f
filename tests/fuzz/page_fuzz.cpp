// Any page of a written file is refused, or gives parts that rise and lie inside their extents.
#include "base/result.hpp"
#include "client/tree/extents.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cairn;
  auto decoded = attempt([&] { return files::decode_page({reinterpret_cast<const char*>(data), size}); });
  require(decoded.ok() || decoded.code() == Errc::corrupt, "a bad page is Corrupt");
  if (!decoded.ok() || decoded.value().empty()) return 0;
  const files::Page& page = decoded.value();
  require(files::decode_page(files::encode_page(page)) == page, "a page survives encoding");
  for (const std::uint64_t middle : {page.front().offset, page.back().end()}) {
    const files::Range range{middle - std::min<std::uint64_t>(middle, 128), 256};
    std::uint64_t at = range.offset;
    for (const files::Part& part : files::locate(page, range)) {
      const files::Extent& extent = page.at(part.extent);
      require(part.range.offset >= at && part.range.size > 0 && part.range.end() <= range.end(),
              "parts rise");
      require(extent.touches(part.range) && part.skip + part.range.size <= extent.bytes(), "it has the part");
      at = part.range.end();
    }
  }
  return 0;
}
