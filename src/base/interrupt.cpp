#include "base/interrupt.hpp"

#include "base/result.hpp"

namespace cairn {
namespace {

thread_local InterruptScope* innermost = nullptr;

}  // namespace

InterruptScope::InterruptScope(std::function<bool()> wanted)
    : wanted_(std::move(wanted)), outer_(std::exchange(innermost, this)) {}

InterruptScope::InterruptScope(Instant end)
    : InterruptScope([this, end] {
        if (outer_ == nullptr || !outer_->wanted_) return Clock::now() >= end;
        outer_->interrupted_ = outer_->interrupted_ || outer_->wanted_();
        return outer_->interrupted_ || Clock::now() >= end;
      }) {}

InterruptScope::~InterruptScope() { innermost = outer_; }

bool interruptible() { return innermost != nullptr && innermost->wanted_; }

void check_interrupt() {
  if (!interruptible()) return;
  InterruptScope* const scope = innermost;
  if (!scope->due_) scope->due_ = after(InterruptScope::period);
  if (!scope->interrupted_ && Clock::now() >= *scope->due_) {
    scope->interrupted_ = scope->wanted_();
    scope->due_ = after(InterruptScope::period);
  }
  if (scope->interrupted_) fail(Errc::unavailable, "the call was interrupted");
}

}  // namespace cairn
