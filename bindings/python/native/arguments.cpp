#include "arguments.hpp"

#include <cmath>

namespace cairn::python {

void wrong_type(py::handle value, const char* what, const char* wanted) {
  throw py::type_error(fmt::format("{} must be {}, not {}", what, wanted, Py_TYPE(value.ptr())->tp_name));
}

std::string to_text(py::handle value, const char* what) {
  if (py::isinstance<py::bytes>(value)) return py::reinterpret_borrow<py::bytes>(value);
  if (PyUnicode_Check(value.ptr()) == 0) wrong_type(value, what, "a str or bytes");
  if (PyUnicode_IS_COMPACT_ASCII(value.ptr()))
    return {static_cast<const char*>(PyUnicode_DATA(value.ptr())),
            static_cast<std::size_t>(PyUnicode_GET_LENGTH(value.ptr()))};
  PyObject* const bytes = PyUnicode_AsEncodedString(value.ptr(), "utf-8", "surrogateescape");
  if (bytes == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::bytes>(bytes);
}

double to_real(py::handle value, const char* what) {
  py::detail::make_caster<double> caster;
  if (!caster.load(value, true)) wrong_type(value, what, "a number");
  return caster;
}

Millis to_millis(py::handle seconds, const char* what) {
  // Longer than any wait, yet safe to add to a clock.
  constexpr std::chrono::duration<double> longest = std::chrono::years(50);
  const double given = seconds.is_none() ? longest.count() : to_real(seconds, what);
  if (std::isnan(given) || given < 0) fail(Errc::invalid, "{} is {} s; it must be 0 or more", what, given);
  return std::chrono::ceil<Millis>(std::min(std::chrono::duration<double>(given), longest));
}

Box to_box(py::handle box) {
  if (!py::hasattr(box, "start") || !py::hasattr(box, "count")) wrong_type(box, "a region", "a cairn.Box");
  return {to_point(box.attr("start")), to_point(box.attr("count"))};
}

Participant to_participant(py::handle me) {
  return {to_whole<std::uint32_t>(me.attr("rank"), "the rank"),
          to_whole<std::uint32_t>(me.attr("ranks"), "the rank count"),
          to_text(me.attr("job"), "the job token"),
          to_whole<std::uint32_t>(me.attr("attempt"), "the attempt"), py::bool_(me.attr("take_over"))};
}

Retention to_retention(py::handle rule) {
  return {to_whole<std::uint64_t>(rule.attr("keep_last"), "keep_last"),
          to_whole<std::uint64_t>(rule.attr("keep_every"), "keep_every"),
          to_millis(rule.attr("keep_within"), "keep_within")};
}

}  // namespace cairn::python
