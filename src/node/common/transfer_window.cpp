#include "node/common/transfer_window.hpp"

namespace cairn::node {

void TransferWindow::run(std::uint64_t bytes, Owner owner, Transfer transfer) {
  const std::lock_guard lock(mutex_);
  if (backlog_ == 0) delay_.reset();
  backlog_ += bytes;
  ++queued_;
  queue_.push(owner, {bytes, owner, std::move(transfer)});
  start_those_that_fit();
}

void TransferWindow::perform(const Queued& queued) {
  const Instant began = Clock::now();
  std::uint64_t counted = 0;
  queued.transfer([&](std::uint64_t bytes) {
    if (bytes <= counted) return;
    const std::lock_guard lock(mutex_);
    const Instant now = Clock::now();
    delay_ = std::min(delay_.value_or(Millis::max()), std::chrono::ceil<Millis>(now - began));
    arrived_bytes_ += arrivals_.emplace_back(now, bytes - counted).second;
    counted = bytes;
    start_those_that_fit();
  });
  const std::lock_guard lock(mutex_);
  --running_;
  running_for_.erase(running_for_.find(queued.owner));
  backlog_ -= queued.bytes;
  running_bytes_ -= queued.bytes;
  window_used_ -= std::min(queued.bytes, stream_bytes);
  start_those_that_fit();
}

Millis TransferWindow::span() const { return std::max<Millis>(500ms, 2 * delay_.value_or(0ms)); }

void TransferWindow::forget_old_arrivals() {
  const Instant oldest = Clock::now() - span();
  for (; !arrivals_.empty() && arrivals_.front().first < oldest; arrivals_.pop_front())
    arrived_bytes_ -= arrivals_.front().second;
}

bool TransferWindow::fits(std::uint64_t bytes) const {
  if (running_ == 0) return true;
  // What arrives in one delay has been asked for, but takes no memory yet.
  const std::uint64_t awaited = arrived_bytes_ * delay_.value_or(0ms).count() / span().count();
  if (running_ == shape_.most_streams || running_bytes_ + bytes > shape_.memory_bytes + awaited) return false;
  return running_ < shape_.least_streams ||
         window_used_ + std::min(bytes, stream_bytes) <= stream_bytes + arrived_bytes_;
}

// In plain turns, the owner of the longest transfers would come to have most of the streams.
const TransferWindow::Queued& TransferWindow::next_in_turn() {
  while (running_for_.count(queue_.next_owner()) * queue_.owners() > running_) queue_.pass_turn();
  return queue_.next();
}

void TransferWindow::start_those_that_fit() {
  forget_old_arrivals();
  while (!queue_.empty() && fits(next_in_turn().bytes)) {
    --queued_;
    ++running_;
    running_for_.insert(queue_.next_owner());
    running_bytes_ += queue_.next().bytes;
    window_used_ += std::min(queue_.next().bytes, stream_bytes);
    streams_.run([this, queued = queue_.pop()] { perform(queued); });
  }
}

}  // namespace cairn::node
