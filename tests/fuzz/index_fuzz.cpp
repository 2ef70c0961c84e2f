// Any pages, linked in any way, give a clean error or an index on which scans and lookups agree.
#include <fuzzer/FuzzedDataProvider.h>

#include <map>

#include "format/page.hpp"
#include "unit/format/memory_index.hpp"

using namespace cairn;
using namespace cairn::format;

namespace {

/// Plain bytes seldom parse, so most pages are well formed and only their links are wild.
void add_page(FuzzedDataProvider& input, MemoryPages& memory) {
  const auto small = [&] { return input.ConsumeIntegralInRange<std::uint8_t>(0, 7); };
  const std::uint8_t height = small();
  if (height == 7) return memory.pages.push_back(input.ConsumeRandomLengthString());
  std::map<std::string, std::string> entries;
  for (int left = small() * (height == 0 ? 8 : 1); left >= 0; --left) {
    const std::string key = input.ConsumeBytesAsString(small());
    entries[key] = height == 0 ? key : encode_child({MemoryPages::place_of(small()), small()});
  }
  PageWriter writer;
  for (const auto& [key, value] : entries) writer.add(key, value);
  writer.flush(height, memory.sink());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const std::string from = input.ConsumeRandomLengthString(4);
  MemoryPages memory;
  while (input.remaining_bytes() > 0 && memory.pages.size() < 8) add_page(input, memory);
  const IndexReader reader(MemoryPages::place_of(0), memory.source());

  const auto found = attempt([&] { return reader.find(from); });
  const auto visited = attempt([&] {
    reader.visit_pages([](const FrameRef& place) { require(place.valid(), "only valid places are shown"); });
  });
  auto all = attempt([&] { return drain(*reader.scan("", "")); });
  for (const Errc code : {found.code(), visited.code(), all.code()}) {
    require(code == Errc::ok || (!all.ok() && (code == Errc::corrupt || code == Errc::refused)),
            "errors are clean");
  }
  if (!all.ok()) return 0;

  const std::map model(all.value().begin(), all.value().end());
  require(Entries(model.begin(), model.end()) == all.value(), "keys rise strictly");
  for (const auto& [key, value] : model) require(reader.find(key) == value, "a scanned key is found");
  require(reader.find(from).has_value() == model.contains(from), "no other key is found");
  require(drain(*reader.scan(from, "")) == Entries(model.lower_bound(from), model.end()),
          "a scan starts at its key");
  return 0;
}
