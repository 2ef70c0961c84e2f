// The library's values as Python's. A struct becomes a dict with the fields of its class in cairn._values.
#pragma once

#include <cairn/cairn.hpp>

#include "call.hpp"

namespace cairn::python {

/// Bytes that are not UTF-8 become lone surrogates, which to_text turns back.
py::object to_python(const std::string& text);
/// Seconds.
py::object to_python(std::chrono::duration<double> time);
/// The position in the enum.
py::object to_python(Type type);
/// (start, count)
py::object to_python(const Box& box);
/// (key, size, type, shape)
py::object to_python(const BlockInfo& block);
/// (name, type, bounds, order)
py::object to_python(const ArrayInfo& array);
/// (version, type, bytes or None)
py::object to_python(const Sample& sample);
py::object to_python(const VersionTimes& times);
py::object to_python(const VersionInfo& info);
py::object to_python(const WriteStats& stats);
py::object to_python(const Retention& rule);
py::object to_python(const DrainRule& rule);
py::object to_python(const PruneReport& report);
py::object to_python(const Advice& advice);
py::object to_python(const VerifyReport& report);
py::object to_python(const RecoverReport& report);

// For the classes of cairn._status.
py::object to_python(Cause cause);
/// (run, version)
py::object to_python(const TimelineEntry& entry);
py::object to_python(const AwaitedRanks& ranks);
py::object to_python(const OpenStatus& open);
py::object to_python(const Usage& usage);
py::object to_python(const PrefixUsage& sum);
py::object to_python(const RunStatus& run);
py::object to_python(const Exposure& exposure);
py::object to_python(const RoomStatus& room);
py::object to_python(const DrainStatus& drain);
py::object to_python(const Activity& activity);
py::object to_python(const NodeStatus& node);
py::object to_python(const ClusterStatus& status);

template <class Number>
  requires std::is_arithmetic_v<Number>
py::object to_python(Number number) {
  return py::cast(number);
}

template <class First, class Second>
py::object to_python(const std::pair<First, Second>& pair) {
  return py::make_tuple(to_python(pair.first), to_python(pair.second));
}

template <class Value>
py::object to_python(const std::optional<Value>& value) {
  return value ? to_python(*value) : py::none();
}

template <class Value>
py::object to_python(const std::vector<Value>& values) {
  py::list list;
  for (const Value& value : values) list.append(to_python(value));
  return std::move(list);
}

struct Field {
  template <class Value>
  Field(const char* field, const Value& given) : name(field), value(to_python(given)) {}

  const char* name;
  py::object value;
};

inline py::object record(std::initializer_list<Field> fields) {
  py::dict dict;
  for (const Field& field : fields) dict[field.name] = field.value;
  return std::move(dict);
}

}  // namespace cairn::python
