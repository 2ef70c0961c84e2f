// Flow control for a session between a node and the coordinator. The network drops notices when a few MiB are
// queued, which ends the session, and a new one would only say the same again.
#pragma once

#include <deque>

#include "base/limits.hpp"

namespace cairn::commit {

class SendWindow {
 public:
  /// One item can pass it.
  static constexpr std::size_t most_bytes = 1 * MiB;

  bool open() const { return bytes_ < most_bytes; }
  /// Starts the next message.
  void begin() { unheard_.push_back(0); }
  /// Counts bytes of that message.
  void add(std::size_t bytes) {
    unheard_.back() += bytes;
    bytes_ += bytes;
  }
  /// The other end has had this many of the session's messages.
  void heard(std::uint64_t count) {
    for (; heard_ < count && !unheard_.empty(); ++heard_, unheard_.pop_front()) bytes_ -= unheard_.front();
  }

 private:
  std::deque<std::size_t> unheard_;
  std::uint64_t heard_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace cairn::commit
