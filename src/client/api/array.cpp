#include <fmt/ranges.h>

#include "base/text.hpp"
#include "client/cells/device_reads.hpp"
#include "client/read/array_reader.hpp"

namespace cairn {
namespace {

template <class Address, class Byte>
Cells<Address> within(const Box& box, const Box& held, Byte* data, Type type, Order order) {
  const format::Region inner = format::region_of(box);
  const format::Region outer = format::region_of(held);
  if (inner.dimensions != outer.dimensions || (!inner.empty() && !outer.holds(inner)))
    fail(Errc::invalid, "the box {} is not within {}, which the memory holds", describe(inner),
         describe(outer));
  Point strides = strides_of(held.count, type, order);
  for (std::size_t axis = 0; axis < inner.dimensions && data != nullptr && !inner.empty(); ++axis)
    data += (inner.low[axis] - outer.low[axis]) * strides[axis];
  return {data, type, std::move(strides)};
}

void add_axis_of_parts(Box& box) {
  box.start.insert(box.start.begin(), 0);
  box.count.insert(box.count.begin(), 2);
}

void drop_axis_of_parts(Box& box) {
  box.start.erase(box.start.begin());
  box.count.erase(box.count.begin());
}

/// Whether they ask for complex cells of an array that has their parts along an added first dimension.
bool asks_for_pairs(const ArrayInfo& array, std::span<const RegionRequest> requests) {
  const auto is_pairs = [&](const RegionRequest& request) {
    return is_complex(request.into.type) && parts_of(request.into.type) == array.type &&
           request.region.start.size() + 1 == array.bounds.start.size();
  };
  return !requests.empty() && std::ranges::all_of(requests, is_pairs) && array.bounds.start[0] == 0 &&
         array.bounds.count[0] == 2;
}

std::vector<std::vector<Box>> read_pairs(const Array& array, std::vector<RegionRequest> requests) {
  for (auto& [region, into] : requests) {
    if (into.strides.empty()) into.strides = strides_of(region.count, into.type, Order::c);
    into.type = parts_of(into.type);
    into.strides.insert(into.strides.begin(), static_cast<std::int64_t>(size_of(into.type)));
    add_axis_of_parts(region);
  }
  auto uncovered = array.read_many_with_gaps(requests);
  for (std::vector<Box>& gaps : uncovered) std::ranges::for_each(gaps, drop_axis_of_parts);
  return uncovered;
}

/// The reverse: whether they ask for both parts of complex cells, side by side.
bool asks_for_parts(const ArrayInfo& array, std::span<const RegionRequest> requests) {
  const auto is_parts = [&](const RegionRequest& request) {
    const auto& [region, into] = request;
    const std::size_t dimensions = array.bounds.start.size() + 1;
    return into.type == parts_of(array.type) && region.start.size() == dimensions &&
           region.count.size() == dimensions && into.strides.size() == dimensions && region.start[0] == 0 &&
           region.count[0] == 2 && std::cmp_equal(into.strides[0], size_of(into.type));
  };
  return is_complex(array.type) && !requests.empty() && std::ranges::all_of(requests, is_parts);
}

std::vector<std::vector<Box>> read_parts(const Array& array, std::vector<RegionRequest> requests) {
  for (auto& [region, into] : requests) {
    into.type = array.info().type;
    into.strides.erase(into.strides.begin());
    drop_axis_of_parts(region);
  }
  auto uncovered = array.read_many_with_gaps(requests);
  for (std::vector<Box>& gaps : uncovered) std::ranges::for_each(gaps, add_axis_of_parts);
  return uncovered;
}

}  // namespace

Point strides_of(const Point& count, Type type, Order order) {
  const format::Region region = format::region_of({Point(count.size()), count});
  if (!is_known(type) || order > Order::fortran) fail(Errc::invalid, "there is no such type or order");
  Point strides(count.size());
  auto stride = static_cast<std::int64_t>(size_of(type));
  for (std::size_t place = 0; place < count.size(); ++place) {
    const std::size_t axis = order == Order::fortran ? place : count.size() - 1 - place;
    strides[axis] = stride;
    if (__builtin_mul_overflow(stride, count[axis], &stride))
      fail(Errc::invalid, "the box {} has too many cells to be in memory", describe(region));
  }
  return strides;
}

Source cells_within(const Box& box, const Box& held, const void* data, Type type, Order order) {
  return within<const void*>(box, held, static_cast<const std::byte*>(data), type, order);
}

Target cells_within(const Box& box, const Box& held, void* data, Type type, Order order) {
  return within<void*>(box, held, static_cast<std::byte*>(data), type, order);
}

const ArrayInfo& Array::info() const { return reader_->info(); }

void Array::boxes(const std::function<void(const Box&)>& visit) const { boxes(info().bounds, visit); }

void Array::boxes(const Box& region, const std::function<void(const Box&)>& visit) const {
  reader_->boxes(region, visit);
}

void Array::read(const Box& region, const Target& into) const { read_many({{region, into}}); }

void Array::read_many(const std::vector<RegionRequest>& requests) const {
  for (const std::vector<Box>& gaps : read_many_with_gaps(requests)) {
    if (!gaps.empty())
      fail(Errc::not_found, "no box of the array {} has the cell {}", quote(info().name), gaps.front().start);
  }
}

std::vector<Box> Array::read_with_gaps(const Box& region, const Target& into) const {
  const RegionRequest request{region, into};
  if (device_ || region.start.size() != info().bounds.start.size())
    return std::move(read_many_with_gaps({request}).front());
  return std::move(reader_->read({&request, 1}).front());
}

std::vector<std::vector<Box>> Array::read_many_with_gaps(const std::vector<RegionRequest>& requests) const {
  if (asks_for_pairs(info(), requests)) return read_pairs(*this, requests);
  if (asks_for_parts(info(), requests)) return read_parts(*this, requests);
  return device_ ? client::read_to_device(Array(reader_), device_, requests) : reader_->read(requests);
}

Array Array::on_device(DeviceCopy copy) const {
  Array same(reader_);
  same.device_ = std::move(copy);
  return same;
}

Array Version::array(std::string_view name) const {
  auto array = client::ArrayReader::open(reader_, name);
  if (!array) fail(Errc::not_found, "{} has no array {}", reader_->name(), quote(name));
  return Array(std::move(array)).on_device(device_);
}

void Version::arrays(std::string_view prefix, const std::function<void(const ArrayInfo&)>& visit) const {
  format::visit_arrays(reader_->index(), prefix,
                       [&](const format::ArrayHead& head) { visit(client::describe(head)); });
}

}  // namespace cairn
