// How Python calls the library: without the GIL, open to Ctrl-C, and safely across fork and exit.
#pragma once

#include <pybind11/pybind11.h>

#include "base/fork.hpp"
#include "base/interrupt.hpp"
#include "base/result.hpp"

namespace cairn::python {

namespace py = pybind11;

/// Maps the library's exceptions to those of cairn._errors, and finds the helpers.
void prepare_calls();

/// Functions of the package. They are held for good, as nothing can be imported while the interpreter ends.
struct Helpers {
  py::handle check_storable, exact_array, describe_records;
};
inline Helpers helpers;

/// Gives up the GIL for its lifetime. A thread that comes back while the interpreter is exiting sleeps for
/// good, as Python would otherwise unwind it through frames that need the GIL.
class Unlocked {
 public:
  Unlocked() : thread_(PyEval_SaveThread()) {}
  ~Unlocked();
  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;

  /// Takes the GIL for `work`, which must not throw.
  void relock_for(const std::function<void()>& work);
  /// Runs Python's signal handlers. Returns whether a Python exception is now waiting to be raised.
  bool exception_pending();

 private:
  PyThreadState* thread_;
};

/// Runs `work(unlocked)` without the GIL. An exception that Python code raised meanwhile, in a signal handler
/// for one, cuts the work short and takes the place of its result.
template <class Work>
auto without_gil(const Work& work) {
  try {
    auto result = [&] {
      Unlocked unlocked;
      const InterruptScope scope([&unlocked] { return unlocked.exception_pending(); });
      return work(unlocked);
    }();
    if (PyErr_Occurred() == nullptr) return result;
  } catch (...) {
    if (PyErr_Occurred() == nullptr) throw;
  }
  throw py::error_already_set();
}

/// Python's reference to an object of the library. Use it with the GIL held.
template <class Object>
class Handle {
 public:
  explicit Handle(Object object) : object_(new Object(std::move(object)), Deleter{owner_}) {}

  /// Returns `work(object)`, or Done if that returns nothing, run as by without_gil. The work may take the
  /// Unlocked as a second argument.
  template <class Work>
  auto use(const Work& work) const {
    const std::shared_ptr<Object> object = share();
    return without_gil([&](Unlocked& unlocked) {
      const auto call = [&] {
        if constexpr (std::is_invocable_v<Work, Object&, Unlocked&>) {
          return work(*object, unlocked);
        } else {
          return work(*object);
        }
      };
      if constexpr (std::is_void_v<decltype(call())>) {
        call();
        return Done{};
      } else {
        return call();
      }
    });
  }

  /// Calls in progress go on, and later ones throw Invalid.
  void close() { object_.reset(); }
  bool usable() const { return object_ && owner_.is_current(); }

 private:
  struct Deleter {
    OwningProcess owner;

    void operator()(Object* object) const {
      if (!owner.is_current()) return;
      const Unlocked unlocked;
      const InterruptScope never(nullptr);
      delete object;
    }
  };

  std::shared_ptr<Object> share() const {
    owner_.check();
    if (!object_) fail(Errc::invalid, "this has been closed, or its Store has");
    return object_;
  }

  OwningProcess owner_;
  std::shared_ptr<Object> object_;
};

/// Runs Python code, which must not throw. Like Unlocked, it is safe during exit.
void park_if_ended(const std::function<void()>& work);
/// The next item, or null at the end or on a Python exception. Like Unlocked, it is safe during exit.
PyObject* next_item(PyObject* iterator);

}  // namespace cairn::python
