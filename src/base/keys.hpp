// Keys that follow from a secret, so that nothing else has to be handed out or kept.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

namespace cairn {

/// The raw 32 bytes.
std::string hmac_sha256(std::string_view key, std::string_view text);
std::string hex_of(std::string_view bytes);
/// Takes as long wherever they differ.
bool same_secret(std::string_view a, std::string_view b);

/// Unless `ok`, throws IoError with `what` and OpenSSL's reason.
void check_openssl(bool ok, std::string_view what);

/// A P-256 key, perhaps without its private half. Safe on many threads.
class SigningKey {
 public:
  static constexpr std::size_t public_bytes = 33;

  /// The same secret and purpose always give the same key.
  static SigningKey derive(std::string_view secret, std::string_view purpose);
  /// Throws Invalid unless `bytes` came from public_half.
  static SigningKey from_public_half(std::string_view bytes);

  const std::string& public_half() const { return public_half_; }
  std::string sign(std::string_view text) const;
  bool verify(std::string_view text, std::string_view signature) const;
  EVP_PKEY* get() const { return key_.get(); }

 private:
  SigningKey(std::string public_half, const BIGNUM* private_half);

  std::string public_half_;
  std::shared_ptr<EVP_PKEY> key_;
};

}  // namespace cairn
