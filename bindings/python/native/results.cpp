#include "results.hpp"

namespace cairn::python {
namespace {

template <class Number>
py::tuple tuple_of(const std::vector<Number>& numbers) {
  py::tuple tuple(numbers.size());
  for (std::size_t i = 0; i < numbers.size(); ++i) tuple[i] = numbers[i];
  return tuple;
}

}  // namespace

py::object to_python(const std::string& text) {
  PyObject* const decoded = PyUnicode_DecodeUTF8(text.data(), text.size(), "surrogateescape");
  if (decoded == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(decoded);
}

py::object to_python(std::chrono::duration<double> time) { return py::float_(time.count()); }

py::object to_python(Type type) { return py::int_(static_cast<int>(type)); }

py::object to_python(const Box& box) { return py::make_tuple(tuple_of(box.start), tuple_of(box.count)); }

py::object to_python(const BlockInfo& block) {
  const auto& [type, shape, fields] = block.layout;
  if (!fields.empty() && !shape.empty()) {
    return py::make_tuple(to_python(block.key), block.size, to_python(fields),
                          tuple_of(std::vector(shape.begin(), shape.end() - 1)));
  }
  return py::make_tuple(to_python(block.key), block.size, to_python(type), tuple_of(shape));
}

py::object to_python(const ArrayInfo& array) {
  return py::make_tuple(to_python(array.name), to_python(array.type), to_python(array.bounds),
                        array.order == Order::c ? "C" : "F");
}

py::object to_python(const Sample& sample) {
  const py::bytes value(reinterpret_cast<const char*>(sample.bytes), size_of(sample.type));
  return py::make_tuple(to_python(sample.version), to_python(sample.type),
                        sample.covered ? py::object(value) : py::none());
}

py::object to_python(const VersionTimes& times) {
  return record({{"opened", times.opened},
                 {"arrived", times.arrived},
                 {"finished", times.finished},
                 {"decided", times.decided},
                 {"persisted", times.persisted},
                 {"room_wait", times.room_wait},
                 {"last_rank", times.last_rank},
                 {"last_host", times.last_host}});
}

py::object to_python(const VersionInfo& info) {
  return record({{"version", info.version},
                 {"state", std::string(name_of(info.state))},
                 {"buffered", info.buffered},
                 {"unfit", info.unfit},
                 {"pinned", info.pinned},
                 {"bytes", info.bytes},
                 {"stored_bytes", info.stored_bytes},
                 {"blocks", info.blocks},
                 {"ranks", info.ranks},
                 {"job", info.job},
                 {"attempt", info.attempt},
                 {"attributes", std::vector(info.attributes.begin(), info.attributes.end())},
                 {"reason", info.reason},
                 {"step", info.step},
                 {"time", info.time},
                 {"base", info.base},
                 {"times", info.times},
                 {"parent", info.parent},
                 {"abandoned", info.abandoned}});
}

py::object to_python(const WriteStats& stats) {
  return record({{"bytes", stats.bytes},
                 {"stored_bytes", stats.stored_bytes},
                 {"room_wait", stats.room_wait},
                 {"finished", stats.finished.time_since_epoch()},
                 {"spooled_bytes", stats.spooled_bytes},
                 {"reused_bytes", stats.reused_bytes},
                 {"blocked", stats.blocked},
                 {"blocked_by", stats.blocked_by}});
}

py::object to_python(const DrainRule& rule) { return record({{"every", rule.every}}); }

py::object to_python(const Retention& rule) {
  return record(
      {{"keep_last", rule.keep_last}, {"keep_every", rule.keep_every}, {"keep_within", rule.keep_within}});
}

py::object to_python(const PruneReport& report) {
  return record({{"pruned", report.pruned}, {"spared", report.spared}});
}

py::object to_python(const Advice& advice) {
  return record({{"fits", advice.fits},
                 {"must_wait", advice.must_wait},
                 {"wait", advice.wait},
                 {"free_bytes", advice.free_bytes}});
}

py::object to_python(const VerifyReport& report) {
  return record({{"segments", report.segments},
                 {"bad_shards", report.bad_shards},
                 {"bad_archive_segments", report.bad_archive_segments},
                 {"unreadable_segments", report.unreadable_segments}});
}

py::object to_python(const RecoverReport& report) {
  return record({{"rebuilt_catalog", report.rebuilt_catalog},
                 {"kept_versions", report.kept_versions},
                 {"lost", report.lost},
                 {"log_gap", report.log_gap},
                 {"unknown", report.unknown}});
}

}  // namespace cairn::python
