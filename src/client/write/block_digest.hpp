#pragma once

#include "base/keyed_digest.hpp"
#include "client/write/packer.hpp"

namespace cairn::client {

/// Digests one block after another, each with its key and layout. It costs nothing until it is used.
class BlockDigest {
 public:
  explicit BlockDigest(const Context& context) : key_(context.sent.digest_key) {}

  /// For the block that the piece begins. Add all its bytes to the result, and finish that.
  KeyedDigest& start(const Piece& piece) {
    KeyedDigest& digest = digest_ ? *digest_ : digest_.emplace(key_);
    std::string head;
    serial::put(head, piece.box);
    serial::put(head, piece.key);
    serial::put(head, piece.layout);
    digest.add(bytes_of(head));
    return digest;
  }

 private:
  const Uint128 key_;
  std::optional<KeyedDigest> digest_;
};

}  // namespace cairn::client
