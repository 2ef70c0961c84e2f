#include "client/write/neighbours.hpp"

#include "client/write/packer.hpp"
#include "format/codec/model/modelled.hpp"

namespace cairn::client {

using format::codec::Cube;

Neighbours::Neighbours(std::size_t most_bytes) : most_bytes_(std::min(most_bytes, 1 * GiB)) {}
Neighbours::~Neighbours() = default;

std::optional<Cube> Neighbours::cube_of(const Piece& piece) const {
  return piece.codec ? std::nullopt : format::plan_neighbour(piece.layout, most_bytes_ / 2);
}

bool Neighbours::has_place_for(const Cube& cube) const {
  if (empty()) return true;
  const Cube& last = blocks_.back().cube;
  const std::size_t variables = variables_ + cube.variables;
  return blocks_.back().filled == last.bytes() && variables <= format::most_slab_variables &&
         variables * cube.cells() * cube.width <= most_bytes_ &&
         std::tie(cube.width, cube.planes, cube.rows, cube.columns) ==
             std::tie(last.width, last.planes, last.rows, last.columns);
}

void Neighbours::open(const Cube& cube) {
  blocks_.push_back({cube});
  variables_ += cube.variables;
}

bool Neighbours::expects(const Piece& piece) const {
  return !empty() && !piece.codec &&
         blocks_.back().filled + piece.bytes.size() <= blocks_.back().cube.bytes();
}

bool Neighbours::add(const Piece& piece) {
  Block& block = blocks_.back();
  block.pieces.push_back(piece);
  block.filled += piece.bytes.size();
  return !piece.bytes.empty() && block.filled == block.cube.bytes();
}

void Neighbours::Block::copy(std::size_t offset, ByteSpan into) const {
  for (auto piece = pieces.begin(); !into.empty(); ++piece) {
    const std::size_t skip = std::min(offset, piece->bytes.size());
    const std::size_t size = std::min(into.size(), piece->bytes.size() - skip);
    std::copy_n(piece->bytes.data() + skip, size, into.data());
    into = into.subspan(size);
    offset -= skip;
  }
}

void Neighbours::relate() {
  if (blocks_.size() == 1) return;
  // The same cells from the middle of each variable.
  constexpr std::size_t sample_cells = 2048;
  const Cube& own = blocks_.back().cube;
  Cube sample{own.width, 0, own.variables, std::min(own.planes, 8U), std::min(own.rows, 16U)};
  sample.columns = std::min<std::size_t>(own.columns, sample_cells / sample.cells());
  auto first = blocks_.end() - 1;
  while (first != blocks_.begin() && sample.variables < own.variables + format::codec::most_paired)
    sample.variables += (--first)->cube.variables;

  const Buffer raw = Buffer::allocate(sample.bytes());
  const std::size_t row_bytes = std::size_t{sample.columns} * own.width;
  const std::size_t corner = (own.planes - sample.planes) / 2 * own.plane() +
                             std::size_t{(own.rows - sample.rows) / 2} * own.columns +
                             (own.columns - sample.columns) / 2;
  std::byte* next = raw.data();
  for (auto block = first; block != blocks_.end(); ++block) {
    for (std::size_t row = 0; row < block->cube.variables * sample.cells() / sample.columns; ++row) {
      const std::size_t plane = row / sample.rows;
      const std::size_t cell = plane / sample.planes * own.cells() + plane % sample.planes * own.plane() +
                               row % sample.rows * own.columns + corner;
      block->copy(cell * own.width, {std::exchange(next, next + row_bytes), row_bytes});
    }
  }
  const std::size_t source = format::codec::first_source(raw, sample, sample.variables - own.variables);
  for (std::size_t end = first->cube.variables; end <= source;) end += (++first)->cube.variables;
  blocks_.back().reach = blocks_.end() - 1 - first;
}

Neighbours::Family Neighbours::take() {
  std::size_t count = 1;
  for (std::size_t i = 1; i < blocks_.size(); ++i) {
    if (i < count + blocks_[i].reach) count = i + 1;
  }
  Family family;
  Cube cube = blocks_.front().cube;
  cube.variables = 0;
  for (std::size_t i = 0; i < count; ++i, blocks_.pop_front()) {
    cube.variables += blocks_.front().cube.variables;
    std::ranges::move(blocks_.front().pieces, std::back_inserter(family.pieces));
  }
  variables_ -= cube.variables;
  if (count > 1) family.cube = cube;
  return family;
}

}  // namespace cairn::client
