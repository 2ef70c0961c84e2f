// Retries within the caller's patience.
#pragma once

#include "archive/archive.hpp"
#include "base/gauge.hpp"
#include "base/result.hpp"

namespace cairn::archive {

/// The clock of one operation, which is a series of tries. A try lives while its bytes move. Another
/// follows only while some try has lately got further than all before it, so an archive that takes every
/// upload and then fails it cannot hold the caller for ever.
class Retrier {
 public:
  /// `tally`, if given, gains the bytes that a try moves, and loses them if the try fails.
  explicit Retrier(const Patience& patience, std::atomic<std::uint64_t>* tally = nullptr);

  /// Calls `one_try` until it throws something other than Unavailable, returns, or patience ends.
  template <class Try>
  auto persevere(const Try& one_try) {
    for (;;) {
      check_stop();
      try {
        return one_try();
      } catch (const Unavailable& error) {
        take_back();
        if (!pause(error)) raise(last_failure_);
      } catch (...) {
        take_back();
        throw;
      }
    }
  }

  /// The same bytes, but waiting for them stops this clock.
  Content untimed(const Content& content);
  void moved(std::uint64_t bytes);
  /// Tells the gauge that the upload's last bytes have arrived.
  void delivered();
  /// The try goes on to its next request, which gets the whole patience.
  void renew() { try_deadline_ = after(patience_.without_progress); }
  /// When the current try counts as stalled, unless it moves again. Bytes that have left but may not have
  /// arrived get the time that they need on a very slow link, within the usual patience.
  Instant stalls_at(std::uint64_t buffered_bytes) const;
  /// The current try is about to fail for want of an answer to a write.
  void write_is_late();
  Millis patience() const { return patience_.without_progress; }
  const std::stop_token& stop() const { return patience_.stop; }
  /// Throws Unavailable if the caller has asked to stop.
  void check_stop() const;

 private:
  /// Waits before the next try. Returns false if there is to be none.
  bool pause(const Unavailable& error);
  void take_back();

  Patience patience_;
  std::atomic<std::uint64_t>* tally_;
  std::optional<Gauge::Busy> uploading_;  ///< But not while it pauses, or waits for its content.
  Instant deadline_;
  Instant try_deadline_;
  std::uint64_t try_bytes_ = 0;
  std::uint64_t best_bytes_ = 0;
  Millis longest_pause_ = 10ms;
  bool was_late_ = false;
  Status last_failure_;
};

}  // namespace cairn::archive
