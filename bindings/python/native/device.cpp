#include "device.hpp"

namespace cairn::python {

DeviceCopy to_copy(py::handle function, Unlocked& unlocked) {
  if (function.is_none()) return {};
  return [function, &unlocked](void* to, const void* from, std::size_t size, Direction direction) {
    using Number = unsigned long long;
    std::string trouble;
    // A Python exception stays pending, and is raised once the library has returned.
    unlocked.relock_for([&] {
      PyObject* status = nullptr;
      park_if_ended([&] {
        status = PyObject_CallFunction(function.ptr(), "KKKO", reinterpret_cast<Number>(to),
                                       reinterpret_cast<Number>(from), Number{size},
                                       direction == Direction::to_device ? Py_True : Py_False);
      });
      if (status == nullptr) {
        trouble = std::string("raised ") + PyExceptionClass_Name(PyErr_Occurred());
      } else if (PyObject_IsTrue(status) != 0) {
        trouble = "returned neither None nor 0";
      }
      Py_XDECREF(status);
    });
    if (!trouble.empty()) fail(Errc::io, "the device's copy function {}", trouble);
  };
}

}  // namespace cairn::python
