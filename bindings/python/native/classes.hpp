// The classes of cairn._native, whose signatures are in cairn/_native.pyi.
#pragma once

#include "arguments.hpp"
#include "results.hpp"

namespace cairn::python {

void define_store(py::module_& module);
void define_run(py::module_& module);
void define_transaction(py::module_& module);
void define_version(py::module_& module);
void define_array(py::module_& module);

py::object wrap(Transaction transaction);

/// Binds a method that has no arguments.
template <auto Method, class Object>
py::object getter(const Handle<Object>& self) {
  return to_python(self.use([](const Object& object) { return (object.*Method)(); }));
}

/// A class with a `close` method. It is local, so it cannot clash with another module's binding of Cairn.
template <class Wrapper>
py::class_<Wrapper> define_class(py::module_& module, const char* name) {
  py::class_<Wrapper> defined(module, name, py::module_local());
  defined.def("close", &Wrapper::close);
  return defined;
}

}  // namespace cairn::python
