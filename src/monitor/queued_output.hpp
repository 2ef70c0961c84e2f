#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>

namespace cairn::monitor {

/// Writes lines to a descriptor from a thread of its own, so that a reader that stops holds up nobody.
class QueuedOutput {
 public:
  /// The thread lasts as long as the process.
  static std::shared_ptr<QueuedOutput> start(int descriptor);

  /// Waits a moment for the line to be written, unless earlier ones are overdue. Returns false, and drops the
  /// line, if the queue is full.
  bool add(std::string_view line);
  /// Gives overdue lines a little longer.
  void flush();

 private:
  bool idle() const { return queued_.empty() && !writing_; }
  [[noreturn]] void write_all(int descriptor);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string queued_;
  bool writing_ = false;
  bool overdue_ = false;
};

}  // namespace cairn::monitor
