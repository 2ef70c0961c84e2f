#pragma once

#include <utility>

namespace cairn {

/// This thread's own T, made at the first call. Unlike a plain thread_local, it also serves exit handlers and
/// the destructors of statics, which run after the thread's objects have gone. The T that they get is never
/// freed.
template <class T>
T& per_thread() {
  thread_local T* object = nullptr;
  thread_local bool ending = false;
  struct Owner {
    ~Owner() {
      ending = true;
      delete std::exchange(object, nullptr);
    }
  };
  if (object != nullptr) return *object;
  if (!ending) {
    thread_local const Owner owner;
  }
  object = new T;
  return *object;
}

}  // namespace cairn
