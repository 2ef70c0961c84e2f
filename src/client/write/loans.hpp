// All reading of borrowed memory after its put. See journal/borrowed-memory.md.
#pragma once

#include "client/write/block_digest.hpp"

namespace cairn::client {

class Loans {
 public:
  Loans(const Context& context, std::stop_token stop)
      : digest_(context), batch_bytes_(context.batch_bytes), stop_(std::move(stop)) {}

  /// Passes the pieces on in order, with copies in place of the borrowed ones. Throws Invalid if a copy is
  /// not what was put. For the writer's thread.
  void pass_on(std::span<Piece> pieces, const std::function<void(std::span<Piece>)>& take);

  /// Once this returns, no borrowed memory is read until `resume`. If that does not come soon, pass_on
  /// throws.
  void suspend();
  void resume();

 private:
  Buffer copy_of(ByteView lent);

  BlockDigest digest_;
  const std::size_t batch_bytes_;
  const std::stop_token stop_;
  std::atomic<bool> suspended_ = false;
  std::mutex reading_;
  std::condition_variable_any resumed_;
};

}  // namespace cairn::client
