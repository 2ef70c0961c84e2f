#include "classes.hpp"

namespace cairn::python {
namespace {

using RunHandle = Handle<Run>;

WhenFull to_when_full(py::handle given) {
  const std::string name = to_text(given, "when_full");
  if (name != "wait" && name != "refuse") fail(Errc::invalid, "when_full must be 'wait' or 'refuse'");
  return name == "wait" ? WhenFull::wait : WhenFull::refuse;
}

History to_history(py::handle given) {
  const std::string name = to_text(given, "history");
  if (name == "check") return History::check;
  if (name == "trust") return History::trust;
  if (name == "branch") return History::branch;
  if (name == "afresh") return History::afresh;
  fail(Errc::invalid, "history must be 'check', 'trust', 'branch' or 'afresh'");
}

Attributes to_attributes(const py::dict& given) {
  Attributes attributes;
  for (const auto& [name, value] : given)
    attributes[to_text(name, "an attribute's name")] = to_text(value, "an attribute's value");
  return attributes;
}

std::optional<bool> to_mark(py::handle given) {
  return given.is_none() ? std::nullopt : std::optional<bool>(py::bool_(given.cast<py::object>()));
}

py::object begin(const RunHandle& self, py::handle id, py::handle who, py::handle deadline,
                 py::handle when_full, py::handle room_wait, const py::dict& attributes, py::handle step,
                 py::handle time, py::handle base, const py::dict& agreed, py::handle history,
                 bool allow_empty, py::handle reuse, py::handle from) {
  const auto version = id.is_none() ? std::nullopt : std::optional(to_version(id));
  const Participant me = to_participant(who);
  WriteOptions options{to_millis(deadline, "the deadline"), to_when_full(when_full),
                       to_millis(room_wait, "room_wait")};
  options.attributes = to_attributes(attributes);
  options.agreed = to_attributes(agreed);
  options.history = to_history(history);
  options.allow_empty = allow_empty;
  options.reuse = to_whole<std::uint32_t>(reuse, "reuse");
  options.step = to_optional<std::int64_t>(step, "the step");
  if (!time.is_none()) options.time = to_real(time, "the time");
  options.base = to_optional<VersionId>(base, "the base");
  options.from = to_optional<VersionId>(from, "from_");
  return wrap(self.use([&](const Run& run) {
    return version ? run.begin(*version, me, options) : run.begin_next(me, options);
  }));
}

template <auto Meet>
py::object meet(const RunHandle& self, py::handle who) {
  auto version = self.use([me = to_participant(who)](const Run& run) { return (run.*Meet)(me); });
  return version ? py::cast(Handle(std::move(*version))) : py::none();
}

VersionId at_step(const RunHandle& self, py::handle given) {
  return self.use(
      [step = to_whole<std::int64_t>(given, "the step")](const Run& run) { return run.at_step(step); });
}

Handle<Version> open(const RunHandle& self, py::handle id) {
  return Handle(self.use([version = to_version(id)](const Run& run) { return run.open(version); }));
}

py::object wait_next(const RunHandle& self, py::handle after, py::handle timeout) {
  const auto seen = to_optional<VersionId>(after, "the version");
  const Millis limit = to_millis(timeout, "the timeout");
  return to_python(self.use([&](const Run& run) { return run.wait_next(seen, limit); }));
}

py::object history(const RunHandle& self, py::handle array, py::handle cell, py::handle from, py::handle to) {
  const std::string name = to_text(array, "the array's name");
  const Point at = to_point(cell);
  const VersionId first = to_version(from);
  const VersionId last = to.is_none() ? ~VersionId{0} : to_version(to);
  return to_python(self.use([&](const Run& run) { return run.history(name, at, first, last); }));
}

/// Bytes of the library's, which NumPy takes without a copy.
struct Memory {
  std::shared_ptr<void> bytes;
  std::size_t size;

  py::buffer_info buffer() const {
    return {static_cast<std::uint8_t*>(bytes.get()), static_cast<py::ssize_t>(size)};
  }
};

py::object history_many(const RunHandle& self, py::handle array, py::handle starts, py::handle count,
                        py::handle from, py::handle to) {
  const std::string name = to_text(array, "the array's name");
  const Point counts = to_point(count);
  std::vector<Box> regions;
  for (const py::handle start : starts) regions.push_back({to_point(start), counts});
  const VersionId first = to_version(from);
  const VersionId last = to.is_none() ? ~VersionId{0} : to_version(to);
  const Series series =
      self.use([&](const Run& run) { return run.history_many(name, regions, first, last); });
  const std::size_t cells = series.versions.size() * series.cells;
  return py::make_tuple(to_python(series.versions), to_python(series.type),
                        Memory{series.values, cells * size_of(series.type)}, Memory{series.covered, cells});
}

py::object advise(const RunHandle& self, py::handle size) {
  const auto bytes = to_whole<std::uint64_t>(size, "the size");
  return to_python(self.use([&](const Run& run) { return run.advise(bytes); }));
}

py::object outcome(const RunHandle& self, py::handle id, py::handle token, py::handle which) {
  const VersionId version = to_version(id);
  const std::string job = to_text(token, "the job token");
  const auto attempt = to_optional<std::uint32_t>(which, "the attempt");
  return to_python(self.use([&](const Run& run) { return run.outcome(version, job, attempt); }));
}

void abort(const RunHandle& self, py::handle id, py::handle why) {
  self.use([version = to_version(id), reason = to_text(why, "the reason")](const Run& run) {
    run.abort(version, reason);
  });
}

void mark(const RunHandle& self, py::handle id, py::handle unfit, py::handle pinned) {
  const Marks marks{to_mark(unfit), to_mark(pinned)};
  self.use([&, version = to_version(id)](const Run& run) { run.mark(version, marks); });
}

py::object prune(const RunHandle& self, py::handle given, bool dry_run) {
  const Retention rule = to_retention(given);
  return to_python(self.use([&](const Run& run) { return run.prune(rule, dry_run); }));
}

void set_retention(const RunHandle& self, py::handle given) {
  const auto rule = given.is_none() ? std::nullopt : std::optional(to_retention(given));
  self.use([&](const Run& run) { run.set_retention(rule); });
}

void set_drain_rule(const RunHandle& self, py::handle given) {
  std::optional<DrainRule> rule;
  if (!given.is_none()) rule = {to_whole<std::uint64_t>(given.attr("every"), "every")};
  self.use([&](const Run& run) { run.set_drain_rule(rule); });
}

bool persist(const RunHandle& self, py::handle id, py::handle timeout, bool first) {
  const Millis limit = to_millis(timeout, "the timeout");
  return self.use([&, version = to_version(id)](const Run& run) {
    return first ? run.persist_first(version, limit) : run.persist(version, limit);
  });
}

void evict(const RunHandle& self, py::handle id) {
  self.use([version = to_version(id)](const Run& run) { run.evict(version); });
}

void stage(const RunHandle& self, py::handle id) {
  self.use([version = to_version(id)](const Run& run) { run.stage(version); });
}

py::object verify(const RunHandle& self, py::handle id) {
  return to_python(self.use([version = to_version(id)](const Run& run) { return run.verify(version); }));
}

}  // namespace

void define_run(py::module_& module) {
  py::class_<Memory>(module, "Memory", py::module_local(), py::buffer_protocol()).def_buffer(&Memory::buffer);
  define_class<RunHandle>(module, "Run")
      .def("name", getter<&Run::name, Run>)
      .def("begin", begin)
      .def("restart", meet<&Run::restart>)
      .def("peek", meet<&Run::peek>)
      .def("newest", getter<&Run::newest, Run>)
      .def("newest_fit", getter<&Run::newest_fit, Run>)
      .def("at_step", at_step)
      .def("open", open)
      .def("wait_next", wait_next)
      .def("versions", getter<&Run::versions, Run>)
      .def("history", history)
      .def("history_many", history_many)
      .def("advise", advise)
      .def("outcome", outcome)
      .def("abort", abort)
      .def("mark", mark)
      .def("prune", prune)
      .def("set_retention", set_retention)
      .def("retention", getter<&Run::retention, Run>)
      .def("set_drain_rule", set_drain_rule)
      .def("drain_rule", getter<&Run::drain_rule, Run>)
      .def("persist", persist)
      .def("evict", evict)
      .def("stage", stage)
      .def("verify", verify);
}

}  // namespace cairn::python
