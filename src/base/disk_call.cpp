#include "base/disk_call.hpp"

#include <mutex>
#include <set>

#include "base/fork.hpp"

namespace cairn {
namespace {

struct Calls {
  std::mutex mutex;
  std::set<std::uint64_t> under_way;
  std::uint64_t last = 0;
};

Calls& calls() { return per_process<Calls>(); }

}  // namespace

DiskCall::DiskCall() {
  const std::lock_guard lock(calls().mutex);
  number_ = ++calls().last;
  calls().under_way.insert(number_);
}

DiskCall::~DiskCall() {
  const std::lock_guard lock(calls().mutex);
  calls().under_way.erase(number_);
}

std::uint64_t DiskCall::oldest() {
  const std::lock_guard lock(calls().mutex);
  return calls().under_way.empty() ? 0 : *calls().under_way.begin();
}

}  // namespace cairn
