#pragma once

#include <openssl/types.h>

#include "base/buffer.hpp"
#include "base/ids.hpp"

namespace cairn {

/// Tells changed bytes from unchanged ones. It is GMAC: any two texts of n bytes collide for at most n / 16
/// of the 2^128 keys, however alike they are. So draw the key at random.
class KeyedDigest {
 public:
  explicit KeyedDigest(const Uint128& key);

  void add(ByteView bytes);
  /// Of what has been added since the last call.
  Uint128 finish();

 private:
  std::shared_ptr<EVP_CIPHER_CTX> gmac_;
};

}  // namespace cairn
