// Python's values as the library's. A failure names the argument, given as `what`.
#pragma once

#include <cairn/cairn.hpp>

#include <limits>

#include "call.hpp"

namespace cairn::python {

[[noreturn]] void wrong_type(py::handle value, const char* what, const char* wanted);

/// From bytes, or from a str as UTF-8 in which lone surrogates stand for other bytes, as in os.fsencode.
std::string to_text(py::handle value, const char* what);

template <class Whole>
Whole to_whole(py::handle value, const char* what) {
  if (PyIndex_Check(value.ptr()) == 0) wrong_type(value, what, "an integer");
  const auto number = py::reinterpret_steal<py::object>(PyNumber_Index(value.ptr()));
  if (!number) throw py::error_already_set();
  py::detail::make_caster<Whole> caster;
  if (caster.load(number, false)) return caster;
  fail(Errc::invalid, "{} is {}; it must be from {} to {}", what, std::string(py::str(number)),
       std::numeric_limits<Whole>::min(), std::numeric_limits<Whole>::max());
}

template <class Whole>
std::optional<Whole> to_optional(py::handle value, const char* what) {
  return value.is_none() ? std::nullopt : std::optional(to_whole<Whole>(value, what));
}

template <class Whole>
std::vector<Whole> to_wholes(py::handle values, const char* what) {
  std::vector<Whole> numbers;
  for (const py::handle value : values) numbers.push_back(to_whole<Whole>(value, what));
  return numbers;
}

inline VersionId to_version(py::handle value) { return to_whole<VersionId>(value, "the version"); }
inline Point to_point(py::handle value) { return to_wholes<std::int64_t>(value, "a coordinate"); }
double to_real(py::handle value, const char* what);
/// From seconds. None means for ever.
Millis to_millis(py::handle seconds, const char* what);

// These take the classes of cairn._values.
Box to_box(py::handle box);
Participant to_participant(py::handle me);
Retention to_retention(py::handle rule);

}  // namespace cairn::python
