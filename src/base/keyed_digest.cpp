#include "base/keyed_digest.hpp"

#include <openssl/evp.h>

#include <array>

#include "base/keys.hpp"
#include "base/limits.hpp"
#include "base/openssl_use.hpp"

namespace cairn {
namespace {

constexpr std::array<unsigned char, 12> digest_nonce{};

}  // namespace

KeyedDigest::KeyedDigest(const Uint128& key) {
  const OpenSslUse use;
  gmac_.reset(EVP_CIPHER_CTX_new(), OpenSslFree<EVP_CIPHER_CTX_free>());
  check_openssl(
      gmac_ && EVP_EncryptInit_ex(gmac_.get(), EVP_aes_128_gcm(), nullptr,
                                  reinterpret_cast<const unsigned char*>(&key), digest_nonce.data()) == 1,
      "cannot set up digests");
}

void KeyedDigest::add(ByteView bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += MiB) {
    const OpenSslUse use;
    int unused = 0;
    check_openssl(
        EVP_EncryptUpdate(gmac_.get(), nullptr, &unused, reinterpret_cast<const unsigned char*>(&bytes[at]),
                          static_cast<int>(std::min<std::size_t>(bytes.size() - at, MiB))) == 1,
        "cannot compute a digest");
  }
}

Uint128 KeyedDigest::finish() {
  const OpenSslUse use;
  Uint128 digest{};
  int unused = 0;
  check_openssl(EVP_EncryptFinal_ex(gmac_.get(), nullptr, &unused) == 1 &&
                    EVP_CIPHER_CTX_ctrl(gmac_.get(), EVP_CTRL_GCM_GET_TAG, sizeof digest, &digest) == 1 &&
                    EVP_EncryptInit_ex(gmac_.get(), nullptr, nullptr, nullptr, digest_nonce.data()) == 1,
                "cannot compute a digest");
  return digest;
}

}  // namespace cairn
