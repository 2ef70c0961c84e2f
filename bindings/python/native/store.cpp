#include "classes.hpp"

namespace cairn::python {
namespace {

using StoreHandle = Handle<Store>;

StoreOptions::Effort to_effort(py::handle given) {
  const std::string name = to_text(given, "effort");
  if (name == "auto") return StoreOptions::Effort::automatic;
  if (name != "fast" && name != "best") fail(Errc::invalid, "effort must be 'auto', 'fast' or 'best'");
  return name == "fast" ? StoreOptions::Effort::fast : StoreOptions::Effort::best;
}

StoreHandle connect(py::handle config, py::handle archive, py::handle timeout, py::handle memory,
                    bool compress, py::handle threads, py::handle effort) {
  StoreOptions options;
  options.config = to_text(config, "the configuration's path");
  options.archive = to_text(archive, "the archive");
  options.timeout = to_millis(timeout, "the timeout");
  options.memory_bytes = to_whole<std::size_t>(memory, "memory_bytes");
  options.compress = compress;
  options.effort = to_effort(effort);
  options.threads = to_whole<unsigned>(threads, "threads");
  return StoreHandle(without_gil([&](Unlocked&) { return Store::connect(options); }));
}

Handle<Run> run(const StoreHandle& self, py::handle given) {
  const std::string name = to_text(given, "the run's name");
  return Handle(self.use([&](const Store& store) { return store.run(name); }));
}

py::object status(const StoreHandle& self, py::handle only, py::handle runs, py::handle timeline) {
  const StatusOptions options{to_text(only, "the run's name"), to_whole<std::uint32_t>(runs, "runs"),
                              to_whole<std::uint32_t>(timeline, "timeline")};
  return to_python(self.use([&](const Store& store) { return store.status(options); }));
}

}  // namespace

void define_store(py::module_& module) {
  module.def("connect", connect);
  define_class<StoreHandle>(module, "Store")
      .def("run", run)
      .def("runs", getter<&Store::runs, Store>)
      .def("status", status)
      .def("recover", getter<&Store::recover, Store>);
}

}  // namespace cairn::python
