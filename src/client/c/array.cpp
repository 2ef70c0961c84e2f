#include <algorithm>

#include "client/c/handles.hpp"
#include "client/cells/to_doubles.hpp"

using namespace cairn;
using namespace cairn::c;

namespace {

Box box_from(const cairn_box* box) {
  const std::uint32_t dimensions = given(box, "the box").dimensions;
  check_dimensions(dimensions);
  return {{box->start, box->start + dimensions}, {box->count, box->count + dimensions}};
}

cairn_box view(const Box& box) {
  cairn_box theirs{static_cast<std::uint32_t>(box.start.size())};
  check_dimensions(theirs.dimensions);
  std::ranges::copy(box.start, theirs.start);
  std::ranges::copy(box.count, theirs.count);
  return theirs;
}

cairn_array_info view(const ArrayInfo& info) {
  return {info.name.c_str(), static_cast<cairn_type>(info.type), static_cast<cairn_order>(info.order),
          view(info.bounds)};
}

Order order_from(cairn_order order) {
  if (order != CAIRN_ORDER_C && order != CAIRN_ORDER_FORTRAN)
    fail(Errc::invalid, "{} is not an order", order);
  return static_cast<Order>(order);
}

Target cells_from(const cairn_cells* cells, const Box& box) {
  const auto& [data, their_type, order, held, strides] = given(cells, "the cairn_cells");
  const Type type = memory_type_from(their_type).value_or(Type::bytes);
  if (held != nullptr && strides != nullptr) fail(Errc::invalid, "cells have either `held` or `strides`");
  if (strides != nullptr) return {data, type, {strides, strides + box.start.size()}};
  if (held != nullptr) return cells_within(box, box_from(held), data, type, order_from(order));
  return {data, type, order_from(order) == Order::c ? Point() : strides_of(box.count, type, Order::fortran)};
}

void read(const Array& array, const std::vector<RegionRequest>& regions, const cairn_gaps** gaps) {
  if (gaps == nullptr) return array.read_many(regions);
  const auto uncovered = array.read_many_with_gaps(regions);
  std::vector<cairn_box> boxes;
  std::vector<std::size_t> requests;
  for (std::size_t request = 0; request < uncovered.size(); ++request) {
    for (const Box& box : uncovered[request]) {
      boxes.push_back(view(box));
      requests.push_back(request);
    }
  }
  *gaps = publish([&](Arena& arena) {
    return cairn_gaps{boxes.size(), arena.keep(std::move(boxes)).data(),
                      arena.keep(std::move(requests)).data()};
  });
}

}  // namespace

cairn_code cairn_put_box(cairn_transaction* transaction, const char* array, const cairn_box* box,
                         const cairn_cells* cells) {
  return guarded([&] {
    const Box ours = box_from(box);
    Target place = cells_from(cells, ours);
    of(transaction)
        .put_box(text(array, "the array's name"), ours, {place.data, place.type, std::move(place.strides)});
  });
}

cairn_code cairn_erase_box(cairn_transaction* transaction, const char* array, const cairn_box* box) {
  return guarded([&] { of(transaction).erase_box(text(array, "the array's name"), box_from(box)); });
}

cairn_code cairn_erase_array(cairn_transaction* transaction, const char* array) {
  return guarded([&] { of(transaction).erase_array(text(array, "the array's name")); });
}

cairn_code cairn_list_arrays(const cairn_version* version, const char* prefix, cairn_array_visitor* visit,
                             void* user) {
  return guarded([&] {
    given(visit, "the visitor");
    of(version).arrays(or_empty(prefix), [&](const ArrayInfo& info) {
      const cairn_array_info theirs = view(info);
      go_on_if_zero(visit(&theirs, user));
    });
  });
}

cairn_code cairn_open_array(const cairn_version* version, const char* name, cairn_array** array) {
  return guarded([&] {
    auto& result = cleared(array);
    const Array ours = of(version).array(text(name, "the array's name"));
    result = new cairn_array{ours, view(ours.info())};  // Copies of an Array share their info.
  });
}

void cairn_close_array(cairn_array* array) { delete array; }

const cairn_array_info* cairn_describe_array(const cairn_array* array) {
  return array != nullptr ? &array->info : nullptr;
}

cairn_code cairn_list_boxes(const cairn_array* array, const cairn_box* region, cairn_box_visitor* visit,
                            void* user) {
  return guarded([&] {
    given(visit, "the visitor");
    const auto show = [&](const Box& box) {
      const cairn_box theirs = view(box);
      go_on_if_zero(visit(&theirs, user));
    };
    region != nullptr ? of(array).boxes(box_from(region), show) : of(array).boxes(show);
  });
}

cairn_code cairn_read(const cairn_array* array, const cairn_box* region, const cairn_cells* into,
                      const cairn_gaps** gaps) {
  return guarded([&] {
    if (gaps != nullptr) *gaps = nullptr;
    const Box ours = box_from(region);
    read(of(array), {{ours, cells_from(into, ours)}}, gaps);
  });
}

cairn_code cairn_read_many(const cairn_array* array, const cairn_region_request* requests, size_t count,
                           const cairn_gaps** gaps) {
  return guarded([&] {
    if (gaps != nullptr) *gaps = nullptr;
    std::vector<RegionRequest> ours;
    ours.reserve(count);
    for (const cairn_region_request& request : given(requests, count, "the list of requests")) {
      RegionRequest& added = ours.emplace_back(RegionRequest{box_from(&request.region)});
      added.into = cells_from(&request.into, added.region);
    }
    read(of(array), ours, gaps);
  });
}

cairn_code cairn_history(const cairn_run* run, const char* array, uint32_t dimensions, const int64_t* at,
                         uint64_t first, uint64_t last, const cairn_sample_list** history) {
  return guarded([&] {
    auto& result = cleared(history);
    check_dimensions(dimensions);
    const auto cell = given(at, dimensions, "the cell");
    result = publish([&](Arena& arena) {
      const auto show = [&](const Sample& sample) {
        return &arena.keep(cairn_sample{arena.view(sample.version), sample.covered,
                                        static_cast<cairn_type>(sample.type), sample.bytes, sample.value});
      };
      const auto& samples = arena.keep(
          of(run).history(text(array, "the array's name"), {cell.begin(), cell.end()}, first, last));
      return cairn_sample_list{samples.size(), arena.array(samples, show)};
    });
  });
}

cairn_code cairn_history_many(const cairn_run* run, const char* array, const cairn_box* regions, size_t count,
                              cairn_order order, uint64_t first, uint64_t last, const cairn_series** series) {
  return guarded([&] {
    auto& result = cleared(series);
    std::vector<Box> boxes;
    for (const cairn_box& region : given(regions, count, "the list of regions"))
      boxes.push_back(box_from(&region));
    result = publish([&](Arena& arena) {
      const Series& ours = arena.keep(
          of(run).history_many(text(array, "the array's name"), boxes, first, last, order_from(order)));
      const auto show = [&](const VersionInfo& info) { return arena.view(info); };
      return cairn_series{ours.versions.size(), arena.array(ours.versions, show),
                          ours.cells,           static_cast<cairn_type>(ours.type),
                          ours.values.get(),    ours.covered.get()};
    });
  });
}

cairn_code cairn_series_as_doubles(const cairn_series* series, double* values) {
  return guarded([&] {
    const cairn_series& theirs = given(series, "the series");
    const std::size_t count = given(values, theirs.count * theirs.cells, "the place for the values").size();
    client::to_doubles(static_cast<Type>(theirs.type), theirs.values, {values, count});
  });
}
