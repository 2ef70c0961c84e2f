#include <deque>

#include "classes.hpp"
#include "device.hpp"
#include "view.hpp"

namespace cairn::python {
namespace {

using ArrayHandle = Handle<Array>;

py::object boxes(const ArrayHandle& self, py::handle given) {
  const auto region = given.is_none() ? std::nullopt : std::optional(to_box(given));
  return to_python(self.use([&](const Array& array) {
    std::vector<Box> found;
    const auto visit = [&](const Box& box) { found.push_back(box); };
    region ? array.boxes(*region, visit) : array.boxes(visit);
    return found;
  }));
}

// Each read is a start and a target, whose shape is the region's count.
py::object read_boxes(const ArrayHandle& self, const py::iterable& reads, bool gaps, py::handle device) {
  std::deque<View> views;
  std::vector<RegionRequest> requests;
  for (const py::handle given : reads) {
    const auto [start, into] = given.cast<std::pair<py::object, py::object>>();
    const View& view = views.emplace_back(into, View::write);
    requests.push_back({{to_point(start), view.count()}, view.cells()});
  }
  return to_python(self.use([&](const Array& plain, Unlocked& unlocked) {
    const Array array = plain.on_device(to_copy(device, unlocked));
    // NumPy has one type for both.
    for (RegionRequest& request : requests) {
      if (request.into.type == Type::u8 && held_as(array.info().type) == Type::bytes)
        request.into.type = Type::bytes;
    }
    if (gaps) return array.read_many_with_gaps(requests);
    array.read_many(requests);
    return std::vector<std::vector<Box>>(requests.size());
  }));
}

}  // namespace

void define_array(py::module_& module) {
  define_class<ArrayHandle>(module, "Array")
      .def("info", getter<&Array::info, Array>)
      .def("boxes", boxes)
      .def("read_into", read_boxes);
}

}  // namespace cairn::python
