// A forked child has copies of the parent's objects, but none of their threads, and their connections and
// locks are the parent's. So it may neither use nor destroy them.
#pragma once

#include <memory>

namespace cairn {

/// The process that made an object.
class OwningProcess {
 public:
  OwningProcess();

  /// False in a forked child.
  bool is_current() const;
  /// Throws Invalid in a forked child.
  void check() const;

 private:
  unsigned forks_;
};

/// Like make_shared, but a forked child never destroys the object.
template <class T, class... Args>
std::shared_ptr<T> make_process_owned(Args&&... args) {
  const auto destroy = [owner = OwningProcess()](T* object) {
    if (owner.is_current()) delete object;
  };
  return {new T(std::forward<Args>(args)...), destroy};
}

}  // namespace cairn
