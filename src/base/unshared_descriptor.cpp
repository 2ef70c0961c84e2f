#include "base/unshared_descriptor.hpp"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <set>

namespace cairn {
namespace {

struct Unshared {
  static Unshared& all() {
    static Unshared& one = *new Unshared;
    return one;
  }

  Unshared() {
    pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); },
                   [] {
                     std::ranges::for_each(std::exchange(all().numbers, {}), ::close);
                     all().mutex.unlock();
                   });
  }

  std::mutex mutex;
  std::set<int> numbers;
};

// Before any fork can find the static half made.
[[gnu::constructor]] void watch_descriptors() { Unshared::all(); }

}  // namespace

UnsharedDescriptor::UnsharedDescriptor(Descriptor descriptor) : Descriptor(std::move(descriptor)) {
  const std::lock_guard lock(Unshared::all().mutex);
  Unshared::all().numbers.insert(get());
}

UnsharedDescriptor::~UnsharedDescriptor() {
  const std::lock_guard lock(Unshared::all().mutex);
  Unshared::all().numbers.erase(get());
}

}  // namespace cairn
