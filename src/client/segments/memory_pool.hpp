#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <stop_token>

namespace cairn::client {

/// Memory that a Store's transactions share. Each may always hold one piece, so that a version which is
/// waiting for room cannot starve the one before it in the line.
class MemoryPool {
 public:
  /// Gives its bytes back when the last copy goes.
  using Piece = std::shared_ptr<void>;
  /// Counts one transaction's pieces.
  using Account = std::shared_ptr<std::size_t>;

  explicit MemoryPool(std::size_t bytes) : shared_(std::make_shared<Shared>()) { shared_->total = bytes; }

  static Account open_account() { return std::make_shared<std::size_t>(0); }
  /// Blocks. Throws Unavailable if a stop is requested.
  Piece take(std::size_t bytes, const Account& account, const std::stop_token& stop);
  std::size_t unused() const;
  std::size_t total() const { return shared_->total; }
  /// Of all accounts.
  std::size_t pieces() const { return shared_->pieces; }

 private:
  struct Shared {
    std::mutex mutex;
    std::condition_variable_any freed;
    std::size_t total = 0;
    std::size_t used = 0;
    std::atomic<std::size_t> pieces = 0;
  };
  std::shared_ptr<Shared> shared_;
};

}  // namespace cairn::client
