#include "node/common/transfer_window.hpp"

namespace cairn::node {

void Arrivals::add(std::uint64_t bytes, Millis took, Millis span, Instant now) {
  const Millis lasts = std::max(took, span);
  bytes_ += ending_.emplace(now + lasts, bytes * span.count() / lasts.count())->second;
}

void Arrivals::forget_old(Instant now) {
  for (; !ending_.empty() && ending_.begin()->first < now; ending_.erase(ending_.begin()))
    bytes_ -= ending_.begin()->second;
}

void TransferWindow::Running::reach(std::uint64_t moved_bytes, Instant now) {
  if (std::exchange(bytes, moved_bytes) != moved_bytes) moved = now;
  if (!burst_ends) burst_ends = now + 500ms;
  if (now < *burst_ends) burst_bytes = bytes;
}

std::uint64_t TransferWindow::Running::bytes_per_s(Instant now) const {
  if (!burst_ends || now < *burst_ends + 500ms) return UINT64_MAX;
  if (bytes >= size && now >= moved + 1s) return 0;  // Its end lies in such a buffer.
  return (bytes - burst_bytes) * 1000 / ((now - *burst_ends) / 1ms);
}

void TransferWindow::run(std::uint64_t bytes, Owner owner, Transfer transfer, std::uint64_t place,
                         std::uint64_t least_bytes) {
  const std::lock_guard lock(mutex_);
  if (backlog_ == 0) delay_.reset();
  backlog_ += bytes;
  ++queued_;
  queue_.push_in_order(owner, {bytes, owner, std::move(transfer), place, least_bytes}, &Queued::place);
  start_those_that_fit();
}

std::uint64_t TransferWindow::slowest_bytes_per_s() {
  const std::lock_guard lock(mutex_);
  const Instant now = Clock::now();
  std::uint64_t slowest = UINT64_MAX;
  for (const Running& transfer : running_) slowest = std::min(slowest, transfer.bytes_per_s(now));
  return slowest;
}

void TransferWindow::count(const Running& transfer, std::uint64_t arrived_bytes) {
  if (arrived_bytes == 0) return;
  const Instant now = Clock::now();
  const Millis age = std::chrono::ceil<Millis>(now - transfer.began);
  delay_ = std::min({delay_.value_or(age), age, std::max(shape_.longest_delay, round_trip_.load() * 3 / 2)});
  arrivals_.add(arrived_bytes, Millis(age.count() * arrived_bytes / transfer.bytes), span(), now);
}

void TransferWindow::perform(const Queued& queued, std::list<Running>::iterator own) {
  queued.transfer([&](std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    if (bytes <= own->bytes) return;
    const std::uint64_t counted = std::max(own->bytes, shape_.unsure_bytes);
    own->reach(bytes, Clock::now());
    count(*own, bytes - std::min(bytes, counted));
    start_those_that_fit();
  });
  const std::lock_guard lock(mutex_);
  count(*own, std::min(own->bytes, shape_.unsure_bytes));
  running_.erase(own);
  running_for_.erase(running_for_.find(queued.owner));
  backlog_ -= queued.bytes;
  running_bytes_ -= queued.bytes;
  window_used_ -= std::min(queued.bytes, stream_bytes);
  start_those_that_fit();
}

Millis TransferWindow::span() const { return std::max<Millis>(500ms, 2 * delay_.value_or(0ms)); }

bool TransferWindow::fits(const Queued& next) const {
  if (running_.empty()) return true;
  // What arrives in one delay has been asked for, but takes no memory yet.
  const std::uint64_t awaited = arrivals_.bytes() * delay_.value_or(0ms).count() / span().count();
  if (running_.size() == shape_.most_streams || running_bytes_ + next.bytes > shape_.memory_bytes + awaited)
    return false;
  return running_.size() < shape_.least_streams ||
         window_used_ + std::min(next.bytes, stream_bytes) <=
             stream_bytes + std::max(arrivals_.bytes(), next.least_bytes);
}

// In plain turns, the owner of the longest transfers would come to have most of the streams.
const TransferWindow::Queued& TransferWindow::next_in_turn() {
  while (running_for_.count(queue_.next_owner()) * queue_.owners() > running_.size()) queue_.pass_turn();
  return queue_.next();
}

void TransferWindow::start_those_that_fit() {
  arrivals_.forget_old(Clock::now());
  while (!queue_.empty() && fits(next_in_turn())) {
    --queued_;
    const auto own = running_.insert(running_.end(), Running{queue_.next().bytes, Clock::now()});
    running_for_.insert(queue_.next_owner());
    running_bytes_ += queue_.next().bytes;
    window_used_ += std::min(queue_.next().bytes, stream_bytes);
    streams_.run([this, own, queued = queue_.pop()] { perform(queued, own); });
  }
}

}  // namespace cairn::node
