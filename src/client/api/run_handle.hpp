#pragma once

#include "client/context.hpp"

namespace cairn::client {

/// What the copies of a Run share.
class RunHandle {
 public:
  RunHandle(std::shared_ptr<Context> shared, std::string run)
      : context(std::move(shared)), name(std::move(run)) {}

  /// Keeps the job present as a writer of the run, between its versions too.
  std::shared_ptr<Home::Seat> claim(const Participant& me) {
    const std::lock_guard lock(mutex_);
    auto& seat = claims_[me.job];
    if (!seat || seat->standing().decided()) {
      seat = std::make_shared<Home::Seat>(
          context->home, commit::Report{.run = name, .job = me.job, .take_over = me.take_over});
    }
    return seat;
  }

  /// Withdraws a claim that was not granted, which could otherwise take the run long after its call failed.
  void withdraw(const std::string& job) {
    const std::lock_guard lock(mutex_);
    claims_.erase(job);
  }

  const std::shared_ptr<Context> context;
  const std::string name;
  std::mutex lone_begin;  ///< Threads of a lone rank must not be given one ID.

 private:
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Home::Seat>> claims_;
};

}  // namespace cairn::client
