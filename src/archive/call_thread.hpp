// No call to a file system can be cut short. So those to an archive run on a thread that can be left behind.
#pragma once

#include <thread>

#include "archive/retrier.hpp"

namespace cairn::archive {

/// Serves one try. A step may outlive its caller, so it may use only copies and what `make` gave.
class CallThread {
 public:
  /// Throws Unavailable while too many threads have been left behind. A `pack` that is to be read is counted
  /// apart, so that those on a dead server stop no other work.
  CallThread(std::string root, Retrier& effort, const std::string& pack = {});
  ~CallThread();
  CallThread(const CallThread&) = delete;
  CallThread& operator=(const CallThread&) = delete;

  /// An object that the thread destroys after its last step.
  template <class T>
  T* make() {
    const auto made = std::make_shared<T>();
    keep(made);
    return made.get();
  }

  /// Returns or throws as the step does. Throws Unavailable if a single call of it outlasts the patience.
  template <class Step>
  auto read(const Step& step) {
    return run(step, std::nullopt);
  }
  /// The same for a step that changes something, and may have to wait for the sync of so many bytes.
  template <class Step>
  auto write(const Step& step, std::uint64_t unsynced_bytes = 0) {
    return run(step, unsynced_bytes);
  }

  /// Says that a call has returned. On a thread that has been left behind, it throws, so as to end the step.
  static void answered();

 private:
  struct Shared;

  template <class Step>
  auto run(const Step& step, std::optional<std::uint64_t> unsynced_bytes) {
    const auto result = std::make_shared<std::optional<decltype(attempt(step))>>();
    perform([step, result] { result->emplace(attempt(step)); }, unsynced_bytes);
    return std::move(result->value().value());
  }
  void perform(std::function<void()> step, std::optional<std::uint64_t> unsynced_bytes);
  void keep(std::shared_ptr<void> object);

  static thread_local Shared* own_;
  const std::string root_;
  Retrier& effort_;
  const std::shared_ptr<Shared> shared_;
  std::jthread thread_;
};

}  // namespace cairn::archive
