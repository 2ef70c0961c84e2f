#include "catalog/credentials.hpp"

#include <openssl/evp.h>

#include "base/result.hpp"

namespace cairn::catalog {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

Key derive_key(const std::string& secret, const std::string& purpose) {
  const std::string seed = hmac_sha256(secret, purpose);
  Key key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr,
                                       reinterpret_cast<const unsigned char*>(seed.data()), seed.size()),
          EVP_PKEY_free);
  check_openssl(key != nullptr, "cannot make the catalog's keys");
  return key;
}

}  // namespace

Credentials derive_credentials(const std::string& secret, CatalogId catalog, const std::string& host) {
  const std::string purpose = fmt::format("cairn catalog {:016x} ", catalog);
  return net::certify("cairn catalog", derive_key(secret, purpose + "authority").get(),
                      derive_key(secret, purpose + "host " + host).get(), host);
}

}  // namespace cairn::catalog
