#include "mount/array_nodes.hpp"

#include <fmt/ranges.h>

#include "base/result.hpp"
#include "base/text.hpp"
#include "format/array/npy.hpp"
#include "format/array/region.hpp"
#include "mount/names.hpp"

namespace cairn::mount {
namespace {

using format::npy_header_bytes;

std::string text_of(const ArrayInfo& array) {
  return fmt::format("{}@{}.npy", array.name, fmt::join(array.bounds.start, ","));
}

/// Bounds that no file could hold get the largest size. They have gaps, so no program reads to the end.
std::uint64_t file_bytes(const ArrayInfo& array) {
  constexpr std::uint64_t most = std::uint64_t{1} << 62;
  const auto bytes = bytes_in(format::region_of(array.bounds), size_of(array.type));
  return npy_header_bytes + std::min(bytes.value_or(most), most);
}

/// The largest box that starts at the cell with that place in the array's order, and whose cells, at most
/// `most`, follow each other. Returns their number too.
std::pair<Box, std::uint64_t> box_at(const ArrayInfo& array, std::uint64_t place, std::uint64_t most) {
  const std::size_t dimensions = array.bounds.count.size();
  Box box{array.bounds.start, Point(dimensions, 1)};
  std::uint64_t cells = 1;
  bool grows = true;
  for (std::size_t turn = 0; turn < dimensions; ++turn) {
    const std::size_t axis = array.order == Order::c ? dimensions - 1 - turn : turn;
    const auto extent = static_cast<std::uint64_t>(array.bounds.count[axis]);
    const std::uint64_t first = std::exchange(place, place / extent) % extent;
    const std::uint64_t count = grows ? std::min(extent - first, most / cells) : 1;
    box.start[axis] += static_cast<std::int64_t>(first);
    box.count[axis] = static_cast<std::int64_t>(count);
    cells *= count;
    grows &= count == extent;
  }
  return {box, cells};
}

void read_npy(const Array& array, std::uint64_t offset, ByteSpan out) {
  const ArrayInfo& info = array.info();
  if (offset < npy_header_bytes) {
    const std::string header = format::npy_header(info.type, info.bounds.count, info.order);
    const std::size_t size = header.copy(reinterpret_cast<char*>(out.data()), out.size(), offset);
    offset += size;
    out = out.subspan(size);
  }
  if (out.empty()) return;
  const std::size_t cell_bytes = size_of(info.type);
  const std::uint64_t first = (offset - npy_header_bytes) / cell_bytes;
  const std::size_t skipped = (offset - npy_header_bytes) % cell_bytes;
  const std::uint64_t count = divide_up(skipped + out.size(), cell_bytes);
  Buffer cells = Buffer::allocate(count * cell_bytes);
  std::vector<RegionRequest> requests;
  for (std::uint64_t done = 0; done < count;) {
    const auto [box, held] = box_at(info, first + done, count - done);
    void* into = cells.span().subspan(done * cell_bytes).data();
    requests.push_back({box, {into, info.type, strides_of(box.count, info.type, info.order)}});
    done += held;
  }
  for (const std::vector<Box>& gaps : array.read_many_with_gaps(requests)) {
    if (gaps.empty()) continue;
    fail(Errc::not_found, "no box of {} covers {}; cairn export and cairn read take arrays with gaps",
         quote(info.name), describe(format::region_of(gaps.front())));
  }
  std::ranges::copy(cells.span().subspan(skipped, out.size()), out.begin());
}

class ArrayFile : public Node {
 public:
  ArrayFile(std::string identity, Version version, const ArrayInfo& array, std::shared_ptr<Shared> shared)
      : Node(std::move(identity), S_IFREG | 0644, file_bytes(array),
             files::time_at(version.info().times.decided)),
        version_(std::move(version)),
        name_(array.name),
        shared_(std::move(shared)) {}

  std::unique_ptr<OpenFile> open() const override {
    return std::make_unique<OpenFile>(status().st_size, std::bind_front(read_npy, version_.array(name_)),
                                      shared_->read_ahead);
  }

 private:
  const Version version_;
  const std::string name_;
  const std::shared_ptr<Shared> shared_;
};

class ArrayFolder : public Node {
 public:
  ArrayFolder(std::string identity, Version version, std::shared_ptr<Shared> shared)
      : Node(std::move(identity), S_IFDIR | 0755, 0, files::time_at(version.info().times.decided)),
        version_(std::move(version)),
        shared_(std::move(shared)) {}

  std::vector<Child> list(Cursor& cursor) const override {
    std::vector<Child> children;
    version_.arrays("", [&](const ArrayInfo& array) {
      children.push_back({text_of(array), file_name_of(text_of(array)), S_IFREG});
    });
    cursor.done = true;
    return children;
  }

 protected:
  std::unique_ptr<Node> child_for(const std::string& text) const override {
    const std::size_t end = text.rfind('@');
    if (end > limits::array_name_bytes) return nullptr;
    std::unique_ptr<Node> found;
    version_.arrays(text.substr(0, end), [&](const ArrayInfo& array) {
      if (text_of(array) == text)
        found = std::make_unique<ArrayFile>(identity_below(text), version_, array, shared_);
    });
    return found;
  }

 private:
  const Version version_;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace

std::unique_ptr<Node> arrays_of(const Version& version, std::string identity,
                                std::shared_ptr<Shared> shared) {
  bool any = false;
  version.arrays("", [&](const ArrayInfo&) { any = true; });
  return any ? std::make_unique<ArrayFolder>(std::move(identity), version, std::move(shared)) : nullptr;
}

}  // namespace cairn::mount
