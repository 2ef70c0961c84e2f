// Checksums and hashes as S3 wants them.
#pragma once

#include <openssl/types.h>

#include <string>

#include "base/buffer.hpp"
#include "base/keys.hpp"

namespace cairn::archive {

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
