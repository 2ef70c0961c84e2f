#include "base/keys.hpp"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/param_build.h>
#include <openssl/sha.h>

#include <array>

#include "base/openssl_use.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

// A program may exit while our threads use OpenSSL, which by default frees itself at exit. Only the
// process's first use of it can say otherwise.
[[gnu::constructor(101)]] void keep_openssl_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

template <class T>
std::unique_ptr<T, void (*)(T*)> owned(T* made, void (*release)(T*)) {
  check_openssl(made != nullptr, "cannot make a key");
  return {made, release};
}

const unsigned char* bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* room(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

}  // namespace

std::string hmac_sha256(std::string_view key, std::string_view text) {
  const OpenSslUse use;
  std::string mac(SHA256_DIGEST_LENGTH, '\0');
  check_openssl(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes(text), text.size(),
                     room(mac), nullptr) != nullptr,
                "cannot compute an HMAC");
  return mac;
}

std::string hex_of(std::string_view text) {
  return fmt::format("{:02x}", fmt::join(bytes(text), bytes(text) + text.size(), ""));
}

bool same_secret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

void check_openssl(bool ok, std::string_view what) {
  if (ok) return;
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();
  fail(Errc::io, "{}: {}", what, reason.data());
}

SigningKey::SigningKey(std::string public_half, const BIGNUM* private_half)
    : public_half_(std::move(public_half)) {
  const OpenSslUse use;
  const auto draft = owned(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  OSSL_PARAM_BLD_push_utf8_string(draft.get(), OSSL_PKEY_PARAM_GROUP_NAME, SN_X9_62_prime256v1, 0);
  OSSL_PARAM_BLD_push_octet_string(draft.get(), OSSL_PKEY_PARAM_PUB_KEY, public_half_.data(),
                                   public_half_.size());
  // Certificates then carry the whole point, as browsers demand.
  OSSL_PARAM_BLD_push_utf8_string(draft.get(), OSSL_PKEY_PARAM_EC_POINT_CONVERSION_FORMAT, "uncompressed", 0);
  if (private_half != nullptr) OSSL_PARAM_BLD_push_BN(draft.get(), OSSL_PKEY_PARAM_PRIV_KEY, private_half);
  const auto parameters = owned(OSSL_PARAM_BLD_to_param(draft.get()), OSSL_PARAM_free);
  const auto maker = owned(EVP_PKEY_CTX_new_from_name(nullptr, "EC", nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* made = nullptr;
  if (EVP_PKEY_fromdata_init(maker.get()) != 1 ||
      EVP_PKEY_fromdata(maker.get(), &made, EVP_PKEY_KEYPAIR, parameters.get()) != 1) {
    ERR_clear_error();
    fail(Errc::invalid, "the bytes are not a public key");
  }
  key_.reset(made, OpenSslFree<EVP_PKEY_free>());
}

SigningKey SigningKey::derive(std::string_view secret, std::string_view purpose) {
  const OpenSslUse use;
  // With its top bit clear, the number is below the order of the curve.
  std::string seed = hmac_sha256(secret, purpose);
  room(seed)[0] &= 0x7f;
  const auto scalar = owned(BN_bin2bn(bytes(seed), static_cast<int>(seed.size()), nullptr), BN_clear_free);
  const auto curve = owned(EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1), EC_GROUP_free);
  const auto point = owned(EC_POINT_new(curve.get()), EC_POINT_free);
  std::string public_half(public_bytes, '\0');
  check_openssl(EC_POINT_mul(curve.get(), point.get(), scalar.get(), nullptr, nullptr, nullptr) == 1 &&
                    EC_POINT_point2oct(curve.get(), point.get(), POINT_CONVERSION_COMPRESSED,
                                       room(public_half), public_bytes, nullptr) == public_bytes,
                "cannot derive a key");
  return {std::move(public_half), scalar.get()};
}

SigningKey SigningKey::from_public_half(std::string_view text) { return {std::string(text), nullptr}; }

std::string SigningKey::sign(std::string_view text) const {
  const OpenSslUse use;
  const auto signer = owned(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::size_t size = EVP_PKEY_get_size(get());
  std::string signature(size, '\0');
  check_openssl(EVP_DigestSignInit(signer.get(), nullptr, EVP_sha256(), nullptr, get()) == 1 &&
                    EVP_DigestSign(signer.get(), room(signature), &size, bytes(text), text.size()) == 1,
                "cannot sign");
  signature.resize(size);
  return signature;
}

bool SigningKey::verify(std::string_view text, std::string_view signature) const {
  const OpenSslUse use;
  const auto checker = owned(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool right =
      EVP_DigestVerifyInit(checker.get(), nullptr, EVP_sha256(), nullptr, get()) == 1 &&
      EVP_DigestVerify(checker.get(), bytes(signature), signature.size(), bytes(text), text.size()) == 1;
  ERR_clear_error();
  return right;
}

}  // namespace cairn
