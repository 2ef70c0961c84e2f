#include "archive/digest.hpp"

#include <openssl/evp.h>
#include <openssl/sha.h>
#include <boost/endian/conversion.hpp>

#include "base/openssl_use.hpp"
#include "base/result.hpp"

namespace cairn::archive {

std::string crc32c_header(std::uint32_t crc) {
  unsigned char bytes[4];
  unsigned char base64[9];
  boost::endian::store_big_u32(bytes, crc);
  EVP_EncodeBlock(base64, bytes, sizeof bytes);
  return reinterpret_cast<const char*>(base64);
}

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  const OpenSslUse use;
  require(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1, "OpenSSL has SHA-256");
}

Sha256& Sha256::add(ByteView bytes) {
  EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size());
  return *this;
}

std::string Sha256::hex() {
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  EVP_DigestFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(hash.data()), nullptr);
  return hex_of(hash);
}

}  // namespace cairn::archive
