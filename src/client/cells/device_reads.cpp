#include "client/cells/device_reads.hpp"

#include "base/result.hpp"
#include "base/text.hpp"
#include "client/cells/expectation.hpp"
#include "client/cells/spread_cells.hpp"

namespace cairn::client {
namespace {

/// A part of a request, on its way through the host.
struct StagedPart {
  std::size_t request;
  std::uint64_t offset;  ///< In the request's bytes.
  SpreadCells cells;
  ByteSpan host;
  std::vector<format::Region> filled{cells.region};
};

/// Has `fill` read the parts of as many `targets` as the stage holds, and sends them on, until all are done.
template <class Fill>
void pass_through_host(const DeviceCopy& copy, const std::vector<SpreadCells>& targets, const Fill& fill) {
  std::size_t room = 0;
  for (const SpreadCells& cells : targets) room = std::min(room + cells.bytes(), device_stage_bytes);
  const Buffer stage = Buffer::allocate(room);
  std::vector<StagedPart> parts;
  ByteSpan unused = stage.span();
  const auto flush = [&] {
    fill(parts);
    for (const StagedPart& part : parts) {
      for (const format::Region& tile : part.filled)
        part.cells.transfer(copy, Direction::to_device, tile, part.host);
    }
    parts.clear();
    unused = stage.span();
  };
  for (std::size_t request = 0; request < targets.size(); ++request) {
    for (std::uint64_t offset = 0; const SpreadCells& cells : targets[request].parts(room)) {
      const std::size_t size = cells.bytes();
      if (size > unused.size()) flush();
      parts.push_back({request, offset, cells, unused.first(size)});
      unused = unused.subspan(size);
      offset += size;
    }
  }
  flush();
}

BlockInfo existing_block(const Version& version, const std::string& key) {
  if (auto block = version.stat(key)) return std::move(*block);
  fail(Errc::not_found, "version {} has no key {}", version.id(), quote(key));
}

void check_within(const BlockInfo& block, std::uint64_t offset, std::uint64_t size) {
  if (offset > block.size || size > block.size - offset) {
    fail(Errc::invalid, "{} bytes from offset {} pass the end of {}, which has {} bytes", size, offset,
         quote(block.key), block.size);
  }
}

/// Of the requests, only the keys, offsets and types count.
void read_ranges(const Version& plain, const DeviceCopy& copy, const std::vector<ReadRequest>& requests,
                 const std::vector<SpreadCells>& targets) {
  pass_through_host(copy, targets, [&](const std::vector<StagedPart>& parts) {
    std::vector<ReadRequest> reads;
    reads.reserve(parts.size());
    for (const StagedPart& part : parts) {
      const ReadRequest& whole = requests[part.request];
      reads.push_back({whole.key, whole.offset + part.offset, part.host.data(), part.host.size(),
                       memory_type(whole.into, whole.type)});
    }
    plain.get_many(reads);
  });
}

Source as_source(const Target& cells) { return {cells.data, cells.type, cells.strides}; }

}  // namespace

void read_to_device(const Version& plain, const DeviceCopy& copy, const std::vector<ReadRequest>& requests) {
  std::vector<SpreadCells> targets;
  targets.reserve(requests.size());
  for (const ReadRequest& request : requests) {
    const BlockInfo block = existing_block(plain, request.key);
    check_expectation(request, block.layout.type, block.size);
    check_within(block, request.offset, request.size);
    targets.push_back(SpreadCells::flat(request.into, request.size));
  }
  read_ranges(plain, copy, requests, targets);
}

void read_to_device(const Version& plain, const DeviceCopy& copy, const std::vector<BlockRequest>& requests) {
  std::vector<ReadRequest> ranges;
  std::vector<SpreadCells> targets;
  for (const BlockRequest& request : requests) {
    const auto& [key, shape, into, match, offset] = request;
    const BlockInfo block = existing_block(plain, key);
    const std::uint64_t size = check_expectation(request, block.layout, block.size);
    check_within(block, offset, size);
    const Type type = match == BlockRequest::Match::shape ? Type::bytes : into.type;
    ranges.push_back({key, offset, nullptr, size, type});
    targets.push_back(into.strides.empty() ? SpreadCells::flat(into.data, size)
                                           : SpreadCells::of_block(shape, as_source(into)));
  }
  read_ranges(plain, copy, ranges, targets);
}

std::vector<std::vector<Box>> read_to_device(const Array& plain, const DeviceCopy& copy,
                                             const std::vector<RegionRequest>& requests) {
  std::vector<SpreadCells> targets;
  targets.reserve(requests.size());
  for (const auto& [region, into] : requests) targets.push_back(SpreadCells::of_box(region, as_source(into)));
  std::vector<std::vector<Box>> gaps(requests.size());
  pass_through_host(copy, targets, [&](std::vector<StagedPart>& parts) {
    std::vector<RegionRequest> reads;
    reads.reserve(parts.size());
    for (const StagedPart& part : parts) {
      const Target& into = requests[part.request].into;
      const Box box = box_of(part.cells.region);
      const Pointer<void> host(part.host.data(), into.data.type());
      reads.push_back({box, {host, into.type, strides_of(box.count, into.type, part.cells.order)}});
    }
    const auto uncovered = plain.read_many_with_gaps(reads);
    for (std::size_t i = 0; i < parts.size(); ++i) {
      if (uncovered[i].empty()) continue;
      StagedPart& part = parts[i];
      std::ranges::copy(uncovered[i], std::back_inserter(gaps[part.request]));
      part.filled.clear();
      plain.boxes(reads[i].region, [&](const Box& box) {
        part.filled.push_back(intersection(format::region_of(box), part.cells.region));
      });
    }
  });
  return gaps;
}

}  // namespace cairn::client
