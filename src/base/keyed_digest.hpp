#pragma once

#include <bit>

#include "base/aes_gcm.hpp"
#include "base/ids.hpp"

namespace cairn {

/// Tells changed bytes from unchanged ones. It is GMAC: any two texts of n bytes collide for at most n / 16
/// of the 2^128 keys, however alike they are. So draw the key at random.
class KeyedDigest {
 public:
  explicit KeyedDigest(const Uint128& key)
      : gmac_(AesGcm::fastest(std::as_bytes(std::span<const Uint128, 1>(&key, 1)))) {
    gmac_->begin_tag({});
  }

  void add(ByteView bytes) { gmac_->add_to_tag(bytes); }
  /// Of what has been added since the last call.
  Uint128 finish() {
    const auto digest = std::bit_cast<Uint128>(gmac_->end_tag());
    gmac_->begin_tag({});
    return digest;
  }

 private:
  std::shared_ptr<AesGcm> gmac_;
};

}  // namespace cairn
