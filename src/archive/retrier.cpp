#include "archive/retrier.hpp"

#include "base/ids.hpp"
#include "base/threads.hpp"

namespace cairn::archive {

Retrier::Retrier(const Patience& patience, std::atomic<std::uint64_t>* tally)
    : patience_(patience),
      tally_(tally),
      deadline_(after(patience.without_progress)),
      try_deadline_(deadline_) {
  if (tally_ != nullptr) uploading_.emplace(Way::archive_write);
}

Content Retrier::untimed(const Content& content) {
  const auto wait_for = [this](const auto& call) {
    const Instant began = Clock::now();
    uploading_.reset();
    auto result = call();
    uploading_.emplace(Way::archive_write);
    const auto waited = std::chrono::floor<Millis>(Clock::now() - began);
    for (Instant* deadline : {&deadline_, &try_deadline_})
      *deadline += std::min<Instant::duration>(waited, Instant::max() - *deadline);
    return result;
  };
  return {content.size, [wait_for, open = content.open] {
            return [wait_for, next = wait_for(open)] { return wait_for(next); };
          }};
}

void Retrier::moved(std::uint64_t bytes) {
  if (bytes == 0) return;
  try_deadline_ = after(patience_.without_progress);
  try_bytes_ += bytes;
  if (tally_ != nullptr) *tally_ += bytes;
  if (uploading_ && try_bytes_ > unseen_bytes)
    Gauge::of(Way::archive_write).moved(std::min(bytes, try_bytes_ - unseen_bytes));
  if (try_bytes_ <= best_bytes_) return;
  best_bytes_ = try_bytes_;
  deadline_ = try_deadline_;
  if (patience_.on_progress) patience_.on_progress(best_bytes_);
}

void Retrier::delivered() {
  Gauge::of(Way::archive_write).moved(std::min(try_bytes_, unseen_bytes));
  uploading_.reset();
}

Instant Retrier::stalls_at(std::uint64_t buffered_bytes) const {
  constexpr std::uint64_t slowest_bytes_per_ms = 8;
  const Millis allowance =
      std::min(Millis(buffered_bytes / slowest_bytes_per_ms), std::max(usual_patience - patience(), 0ms));
  return try_deadline_ + std::min<Instant::duration>(allowance, Instant::max() - try_deadline_);
}

void Retrier::write_is_late() {
  if (!patience_.of_task || was_late_) return;
  was_late_ = true;
  patience_.without_progress *= 3;
  deadline_ = after(patience());
}

void Retrier::take_back() {
  if (tally_ != nullptr) *tally_ -= try_bytes_;
}

void Retrier::check_stop() const {
  if (patience_.stop.stop_requested()) fail(Errc::unavailable, "the request to the archive was cancelled");
}

bool Retrier::pause(const Unavailable& error) {
  // A try that the deadline cut off before it moved says less about the cause than the one before it.
  const bool cut_off = try_bytes_ == 0 && Clock::now() >= deadline_;
  if (last_failure_.ok() || !cut_off) last_failure_ = {Errc::unavailable, error.what()};
  if (patience_.on_failed_try) patience_.on_failed_try();

  // Random, so that the nodes do not all come back at once.
  const Millis wait(random_u64() % longest_pause_.count() + 1);
  longest_pause_ = std::min<Millis>(2 * longest_pause_, 1s);
  uploading_.reset();
  sleep_for(std::min(wait, until(deadline_)), patience_.stop);
  if (tally_ != nullptr) uploading_.emplace(Way::archive_write);
  try_bytes_ = 0;
  try_deadline_ = deadline_;
  return Clock::now() < deadline_ - (patience_.of_task ? patience() / 2 : 0ms);
}

}  // namespace cairn::archive
