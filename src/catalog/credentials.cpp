#include "catalog/credentials.hpp"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

#include "base/result.hpp"

namespace cairn::catalog {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

void check(bool ok) {
  if (ok) return;
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  fail(Errc::io, "cannot make the catalog's certificates: {}", reason.data());
}

const unsigned char* bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

Key derive_key(const std::string& secret, const std::string& purpose) {
  std::array<unsigned char, 32> seed{};
  check(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), bytes(purpose), purpose.size(),
             seed.data(), nullptr) != nullptr);
  Key key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free);
  check(key != nullptr);
  return key;
}

/// It has no common name, which etcd would take for a user's.
Certificate draft(std::string_view unit, long serial, const Key& key) {
  Certificate made(X509_new(), X509_free);
  check(made && X509_set_version(made.get(), X509_VERSION_3) == 1 &&
        ASN1_INTEGER_set(X509_get_serialNumber(made.get()), serial) == 1 &&
        ASN1_TIME_set_string_X509(X509_getm_notBefore(made.get()), "19600101000000Z") == 1 &&
        ASN1_TIME_set_string_X509(X509_getm_notAfter(made.get()), "99991231235959Z") == 1 &&
        X509_NAME_add_entry_by_txt(X509_get_subject_name(made.get()), "OU", MBSTRING_ASC, bytes(unit),
                                   static_cast<int>(unit.size()), -1, 0) == 1 &&
        X509_set_pubkey(made.get(), key.get()) == 1);
  return made;
}

void extend(const Certificate& certificate, int kind, const std::string& value) {
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()), X509_EXTENSION_free);
  check(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1);
}

void sign(const Certificate& certificate, const Certificate& issuer, const Key& issuer_key) {
  check(X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.get())) == 1 &&
        X509_sign(certificate.get(), issuer_key.get(), nullptr) > 0);
}

template <class Write>
std::string pem(Write write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory(BIO_new(BIO_s_mem()), BIO_free);
  check(memory && write(memory.get()) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

}  // namespace

Credentials derive_credentials(const std::string& secret, CatalogId catalog, const std::string& host) {
  const Key authority_key = derive_key(secret, fmt::format("cairn catalog {:016x} authority", catalog));
  const Certificate authority = draft("cairn catalog authority", 1, authority_key);
  extend(authority, NID_basic_constraints, "critical,CA:TRUE");
  extend(authority, NID_key_usage, "critical,keyCertSign");
  sign(authority, authority, authority_key);

  const Key key = derive_key(secret, fmt::format("cairn catalog {:016x} host {}", catalog, host));
  const Certificate certificate = draft("cairn catalog member", 2, key);
  extend(certificate, NID_key_usage, "critical,digitalSignature");
  extend(certificate, NID_ext_key_usage, "serverAuth,clientAuth");
  extend(certificate, NID_subject_alt_name, (is_ip_address(host) ? "IP:" : "DNS:") + host);
  sign(certificate, authority, authority_key);

  return {pem([&](BIO* out) { return PEM_write_bio_X509(out, authority.get()); }),
          pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); }), pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace cairn::catalog
