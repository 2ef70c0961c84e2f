#include "monitor/queued_output.hpp"

#include <unistd.h>

#include <utility>

#include "base/threads.hpp"

namespace cairn::monitor {
namespace {

constexpr std::size_t most_queued_bytes = std::size_t{1} << 20;
// Long enough that a line is normally out before what it tells of can be seen, or the node dies.
constexpr Millis longest_wait = 200ms;

}  // namespace

std::shared_ptr<QueuedOutput> QueuedOutput::start(int descriptor) {
  auto output = std::make_shared<QueuedOutput>();
  start_detached([output, descriptor] { output->write_all(descriptor); });
  return output;
}

bool QueuedOutput::add(std::string_view line) {
  std::unique_lock lock(mutex_);
  if (queued_.size() >= most_queued_bytes) return false;
  queued_ += line;
  changed_.notify_all();
  if (!overdue_) overdue_ = !changed_.wait_for(lock, longest_wait, [this] { return idle(); });
  return true;
}

void QueuedOutput::flush() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, 10 * longest_wait, [this] { return idle(); });
}

void QueuedOutput::write_all(int descriptor) {
  for (std::unique_lock lock(mutex_);;) {
    changed_.wait(lock, [this] { return !queued_.empty(); });
    const std::string lines = std::exchange(queued_, {});
    writing_ = true;
    lock.unlock();
    for (std::string_view rest = lines; !rest.empty();) {
      const ssize_t written = ::write(descriptor, rest.data(), rest.size());
      if (written <= 0) break;  // There is nobody to tell.
      rest.remove_prefix(written);
    }
    lock.lock();
    writing_ = false;
    if (queued_.empty()) overdue_ = false;
    changed_.notify_all();
  }
}

}  // namespace cairn::monitor
