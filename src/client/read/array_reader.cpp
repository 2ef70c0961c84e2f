#include "client/read/array_reader.hpp"

#include "base/text.hpp"
#include "client/cells/expectation.hpp"
#include "commit/protocol/validate.hpp"
#include "format/array/cell_type.hpp"

namespace cairn::client {
namespace {

using format::Region;

// Enough for the paths to a few neighbouring cells. A program may have many arrays open.
constexpr std::size_t tree_cache_bytes = 128 * KiB;

}  // namespace

ArrayInfo describe(const format::ArrayHead& head) {
  return {head.name, head.type, box_of(head.root.bounds), head.order};
}

ArrayReader::ArrayReader(std::shared_ptr<VersionReader> version, const format::ArrayHead& head)
    : version_(std::move(version)),
      info_(describe(head)),
      root_(head.root),
      tree_(version_->index(), head.name, tree_cache_bytes) {}

std::shared_ptr<const ArrayReader> ArrayReader::open(const std::shared_ptr<VersionReader>& version,
                                                     std::string_view name) {
  commit::check_array_name(name);
  const auto head = format::find_array(version->index(), name);
  return head ? make_process_owned<const ArrayReader>(version, *head) : nullptr;
}

Region ArrayReader::checked(const Box& box) const {
  version_->check_process();
  const Region region = format::region_of(box);
  if (region.dimensions != root_.bounds.dimensions) {
    fail(Errc::invalid, "the array {} in {} has {} dimensions, but {} has {}", quote(info_.name),
         version_->name(), root_.bounds.dimensions, format::describe(region), region.dimensions);
  }
  return region;
}

void ArrayReader::boxes(const Box& region, const std::function<void(const Box&)>& visit) const {
  const Region wanted = checked(region);
  tree_.search(root_, {&wanted, 1}, [&](const format::StoredBox& box, auto) { visit(box_of(box.region)); });
}

std::vector<std::vector<Box>> ArrayReader::read(std::span<const RegionRequest> requests,
                                                unsigned sharers) const {
  const std::size_t cell_bytes = size_of(info_.type);
  std::vector<Region> regions;
  std::vector<Strides> strides;
  regions.reserve(requests.size());
  strides.reserve(requests.size());
  const auto check_type = [&](const Target& into, Type type) {
    const Type wanted = memory_type(into.data, into.type);
    if (format::alike(wanted, type) || differ_in_sign(wanted, type)) return;
    fail(Errc::invalid, "the array {} in {} has cells of type {}, not {}", quote(info_.name),
         version_->name(), name_of(type), name_of(wanted));
  };
  for (const auto& [region, into] : requests) {
    strides.push_back(
        checked_strides(regions.emplace_back(checked(region)), into.data, into.type, into.strides));
    check_type(into, info_.type);
  }

  FrameReads reads = version_->new_reads(FrameReads::Staging::if_most, sharers);
  std::vector<std::uint64_t> missing;
  missing.reserve(regions.size());
  for (const Region& region : regions) missing.push_back(*bytes_in(region, 1));
  std::vector<BlockRequest> of_other_sign;
  tree_.search(root_, regions, [&](const format::StoredBox& box, std::span<const std::size_t> meeting) {
    const format::BlockEntry entry = format::parse_block(box.value);
    const Order order = order_in(entry.layout, box.region);
    if (held_as(entry.layout.type) != held_as(info_.type) || entry.size != bytes_in(box.region, cell_bytes))
      fail(Errc::corrupt, "a box of the array {} in {} has the wrong size", quote(info_.name),
           version_->name());
    for (const std::size_t i : meeting) {
      // Boxes of bytes may lie beside those that say which numbers their bytes are.
      if (entry.layout.type != info_.type) check_type(requests[i].into, entry.layout.type);
      const Region part = intersection(box.region, regions[i]);
      auto* place = static_cast<std::byte*>(requests[i].into.data);
      for (std::size_t axis = 0; axis < part.dimensions; ++axis)
        place += (part.low[axis] - regions[i].low[axis]) * strides[i][axis];
      plan(box.region, entry, CellMap(box.region, order, cell_bytes, part, place, strides[i]), reads);
      missing[i] -= *bytes_in(part, 1);
      if (const Type type = requests[i].into.type; differ_in_sign(type, info_.type)) {
        const Point steps(strides[i].begin(), strides[i].begin() + part.dimensions);
        of_other_sign.push_back({info_.name, box_of(part).count, {place, type, steps}});
      }
    }
  });
  reads.fill();
  for (const BlockRequest& part : of_other_sign) check_values(part, info_.type);

  // Gaps are rare, so the boxes are kept only when a second search is known to find some.
  std::vector<std::vector<Box>> gaps(requests.size());
  for (std::size_t i = 0; i < regions.size(); ++i) {
    if (missing[i] == 0) continue;
    std::vector<Region> parts;
    tree_.search(root_, {&regions[i], 1}, [&](const format::StoredBox& box, auto) {
      parts.push_back(intersection(box.region, regions[i]));
    });
    for (const Region& gap : uncovered(regions[i], std::move(parts))) gaps[i].push_back(box_of(gap));
  }
  return gaps;
}

void ArrayReader::plan(const Region& box, const format::BlockEntry& entry, CellMap map,
                       FrameReads& reads) const {
  const bool dense = map.dense();
  const CellMap& cells = dense ? map : reads.keep(std::move(map));
  std::pair<format::Extent, std::uint64_t> later;
  const format::Extent* extent = &*entry.first;
  std::uint64_t extent_end = extent->length;
  const std::uint64_t begin = cells.begin();
  for (std::uint64_t at = begin; at < cells.end();) {
    if (at >= extent_end) {
      later = extent_at(box, at);
      extent = &later.first;
      extent_end = later.second;
    }
    const std::uint64_t within = at - (extent_end - extent->length);
    std::uint64_t size = std::min(cells.end(), extent_end) - at;
    if (dense) {
      reads.add(*extent, within, size, cells.memory() + (at - begin));
      at += size;
    } else {
      size = extent->in_one_frame(within, size);
      reads.add(*extent, within, size, cells, at);
      at = cells.next(at + size);
    }
  }
}

std::pair<format::Extent, std::uint64_t> ArrayReader::extent_at(const Region& box,
                                                                std::uint64_t offset) const {
  const std::string key = format::box_key(info_.name, box);
  // No extent has more bytes than this, and a nearer end keeps the scan from asking for further pages.
  constexpr std::uint64_t longest = format::extent_frames * limits::frame_bytes;
  const auto extents = version_->index().scan(format::box_extent_key(key, offset + 1),
                                              format::box_extent_key(key, offset + 1 + longest));
  if (extents->next()) {
    format::Extent extent = format::parse_extent(extents->value());
    const std::uint64_t end = format::extent_end(extents->key());
    if (extent.length <= end && end - extent.length <= offset && offset < end)
      return {std::move(extent), end};
  }
  fail(Errc::corrupt, "the index of {} lacks a part of the array {}", version_->name(), quote(info_.name));
}

}  // namespace cairn::client
