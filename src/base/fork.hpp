// A forked child has copies of the parent's objects, but none of their threads, and their connections and
// locks are the parent's. So it may neither use nor destroy them.
#pragma once

#include <atomic>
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

/// This process's own T, made at the first call. Use it in place of a static, whose guard or lock a child may
/// inherit as taken. It is never destroyed, so it serves exit handlers too. Threads that race may each make
/// one, and all get the same.
template <class T>
T& per_process() {
  struct Owned {
    const Owned* parents;
    OwningProcess owner;
    T value{};
  };
  static constinit std::atomic<Owned*> current = nullptr;
  Owned* known = current;
  if (known != nullptr && known->owner.is_current()) return known->value;
  std::unique_ptr<Owned> fresh(new Owned{known});
  return (current.compare_exchange_strong(known, fresh.get()) ? fresh.release() : known)->value;
}

}  // namespace cairn
