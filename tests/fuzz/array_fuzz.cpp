// Any key or node of an array is refused cleanly or makes sense, and a search of a damaged tree ends.
#include <fuzzer/FuzzedDataProvider.h>

#include "../unit/format/array_index.hpp"
#include "../unit/format/boxes.hpp"

using namespace cairn;
using namespace cairn::format;

namespace {

void require_sound(const Region& region) {
  require(!region.empty() && region_of(box_of(region)) == region, "a stored region is one that can be put");
}

void require_clean(const std::function<void()>& work) {
  const Errc code = attempt([&] { work(); }).code();
  require(code == Errc::ok || code == Errc::corrupt, "errors are clean");
}

const Entries& sound_index() {
  static const Entries all = [] {
    Entries boxes;
    for (const Region& box : tiles(region_of({{-6, 0}, {24, 16}}), {2, 2}))
      boxes.push_back(box_entry("T", box));
    return drain(*ArrayIndex(boxes, 2).reader->scan("", ""));
  }();
  return all;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  require_clean([&] {
    const std::string text = array_prefix("T").append(bytes);
    const ArrayKey key = parse_array_key(text).value();
    require_sound(key.region);
    require(key.box_key == box_key("T", key.region), "a box has just one key");
  });
  require_clean([&] {
    for (const BoxLink& link : parse_links(bytes)) require_sound(link.bounds);
  });

  FuzzedDataProvider input(data, size);
  Entries entries = sound_index();
  while (input.remaining_bytes() > 0) {
    auto& [key, value] = entries[input.ConsumeIntegralInRange<std::size_t>(0, entries.size() - 1)];
    std::string& text = input.ConsumeBool() ? key : value;
    text[input.ConsumeIntegralInRange<std::size_t>(0, text.size() - 1)] = input.ConsumeIntegral<char>();
  }
  MemoryPages memory;
  IndexBuilder builder(memory.sink());
  for (const auto& [key, value] : std::map(entries.begin(), entries.end())) builder.add(key, value);
  const IndexReader index(join_index(builder.finish(), memory.sink()), memory.source());
  require_clean([&] {
    visit_arrays(index, "", [&](const ArrayHead& head) {
      BoxTree(index, head.name, MiB)
          .search(head.root, {&head.root.bounds, 1}, [&](const StoredBox& box, auto) {
            require(head.root.bounds.holds(box.region), "a box is within the bounds");
            order_in(parse_block(box.value).layout, box.region);
          });
    });
  });
  return 0;
}
