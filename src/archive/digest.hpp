// The checksums and hashes that S3 and the log use.
#pragma once

#include <openssl/types.h>

#include <string>

#include "base/buffer.hpp"
#include "base/keys.hpp"

namespace cairn::archive {

/// The standard CRC32C. To continue one, pass the result for the bytes before.
std::uint32_t extend_crc32c(std::uint32_t crc, ByteView bytes);
/// As the header x-amz-checksum-crc32c spells it.
std::string crc32c_header(std::uint32_t crc);

class Sha256 {
 public:
  Sha256();
  Sha256& add(ByteView bytes);
  /// Ends the hash.
  std::string hex();

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

}  // namespace cairn::archive
