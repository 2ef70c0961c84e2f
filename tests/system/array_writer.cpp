// array_writer RUN VERSION c|fortran BOX...  commits the array "field", with cells that do not compress.
#include <cairn/cairn.hpp>

#include "cli/common/region_text.hpp"
#include "format/array/region.hpp"

using namespace cairn;

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv, argv + argc);
  const VersionId version = std::stoull(words.at(2));
  const Order order = words.at(3) == "c" ? Order::c : Order::fortran;
  Transaction transaction = Store::connect().run(words.at(1)).begin(version);
  for (const std::string& text : std::span(words).subspan(4)) {
    const Point origin(std::ranges::count(text, ',') + 1);
    const Box box = cli::parse_region(text, {origin, origin});
    const Point strides = strides_of(box.count, Type::u64, order);
    std::vector<std::uint64_t> cells(*bytes_in(format::region_of(box), 1));
    for_each_cell(format::region_of(box), [&](const format::Region::Corner& cell) {
      std::uint64_t word = version;
      std::int64_t offset = 0;
      for (std::size_t axis = 0; axis < strides.size(); ++axis) {
        word = (word + cell[axis] + 1) * 0x9e3779b97f4a7c15;
        word ^= word >> 29;
        offset += (cell[axis] - box.start[axis]) * strides[axis];
      }
      cells[offset / sizeof word] = word;
    });
    transaction.put_box("field", box, {cells.data(), Type::u64, strides});
  }
  transaction.commit();
}
