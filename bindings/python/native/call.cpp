#include "call.hpp"

#include <pthread.h>
#include <unistd.h>

namespace cairn::python {
namespace {

PyObject* error_classes = nullptr;  // By code. Never freed.

void lock(PyThreadState* thread) {
  park_if_ended([thread] { PyEval_RestoreThread(thread); });
}

void translate(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    const std::string_view what = error.what();
    const auto message =
        py::reinterpret_steal<py::object>(PyUnicode_DecodeUTF8(what.data(), what.size(), "backslashreplace"));
    const py::object type = py::handle(error_classes)[py::int_(static_cast<int>(error.code()))];
    if (message) PyErr_SetObject(type.ptr(), message.ptr());
  }
}

}  // namespace

// Python ends a daemon thread with pthread_exit when it asks for the GIL after the exit has begun.
[[gnu::noinline]] void park_if_ended(const std::function<void()>& work) {
  struct Guard {
    bool ended = true;
    ~Guard() {
      while (ended) pause();  // NOLINT(bugprone-infinite-loop)
    }
  } guard;
  work();
  guard.ended = false;
}

void prepare_calls() {
  const auto held = [](const char* module, const char* name) {
    return py::object(py::module_::import(module).attr(name)).release();
  };
  error_classes = held("cairn._errors", "BY_CODE").ptr();
  helpers = {held("cairn._convert", "check_storable"), held("cairn._convert", "exact_array"),
             held("cairn._records", "describe")};
  py::register_local_exception_translator(translate);
}

Unlocked::~Unlocked() { lock(thread_); }

void Unlocked::relock_for(const std::function<void()>& work) {
  lock(thread_);
  work();
  thread_ = PyEval_SaveThread();
}

bool Unlocked::exception_pending() {
  bool pending = false;
  relock_for([&] { pending = PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0; });
  return pending;
}

PyObject* next_item(PyObject* iterator) {
  PyObject* item = nullptr;
  park_if_ended([&] { item = PyIter_Next(iterator); });
  return item;
}

}  // namespace cairn::python
