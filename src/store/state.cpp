#include "store/state.hpp"

#include <spdlog/spdlog.h>

namespace cairn::store {

void State::fail_disk(const std::string& cause) {
  if (!disk_failure.empty()) return;
  disk_failure = cause;
  deferred.emplace_back([cause] { spdlog::error("the buffer's disk has failed: {}", cause); });
  wake_writer();
}

bool State::sleep_until(Instant wake) {
  std::unique_lock lock(mutex);
  return !stopped.wait_until(lock, wake, [&] { return stopping; });
}

Guard::~Guard() {
  const auto deferred = std::exchange(state_.deferred, {});
  state_.mutex.unlock();
  for (const auto& call : deferred) call();
}

}  // namespace cairn::store
