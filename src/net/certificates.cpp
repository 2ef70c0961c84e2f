#include "net/certificates.hpp"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/credential.hpp"
#include "base/openssl_use.hpp"
#include "net/tls_handshake.hpp"

namespace cairn::net {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Memory = std::unique_ptr<BIO, decltype(&BIO_free)>;

void check(bool ok) { check_openssl(ok, "cannot set up TLS"); }

Certificate draft(std::string_view unit, long serial, EVP_PKEY* key) {
  Certificate made(X509_new(), X509_free);
  check(made && X509_set_version(made.get(), X509_VERSION_3) == 1 &&
        ASN1_INTEGER_set(X509_get_serialNumber(made.get()), serial) == 1 &&
        ASN1_TIME_set_string_X509(X509_getm_notBefore(made.get()), "19600101000000Z") == 1 &&
        ASN1_TIME_set_string_X509(X509_getm_notAfter(made.get()), "99991231235959Z") == 1 &&
        X509_NAME_add_entry_by_txt(X509_get_subject_name(made.get()), "OU", MBSTRING_ASC,
                                   reinterpret_cast<const unsigned char*>(unit.data()),
                                   static_cast<int>(unit.size()), -1, 0) == 1 &&
        X509_set_pubkey(made.get(), key) == 1);
  return made;
}

void extend(const Certificate& certificate, int kind, const std::string& value) {
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()), X509_EXTENSION_free);
  check(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1);
}

void sign(const Certificate& certificate, const Certificate& issuer, EVP_PKEY* issuer_key) {
  check(X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.get())) == 1 &&
        X509_sign(certificate.get(), issuer_key, nullptr) > 0);
}

std::string pem(const Certificate& certificate) {
  const Memory memory(BIO_new(BIO_s_mem()), BIO_free);
  check(memory && PEM_write_bio_X509(memory.get(), certificate.get()) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

SSL_CTX* new_context(const SSL_METHOD* method) {
  SSL_CTX* context = SSL_CTX_new(method);
  // A job opens thousands of connections at once, and the larger curves take four times as long for each.
  check(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
        SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
        SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1 && SSL_CTX_set_num_tickets(context, 0) == 1);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_keylog_callback(context, TlsHandshake::take_secret);
  // Thousands of handshakes may be waiting at once.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  return context;
}

int has_key(X509_STORE_CTX* chain, void* key) {
  const EVP_PKEY* shown = X509_get0_pubkey(X509_STORE_CTX_get0_cert(chain));
  if (shown != nullptr && EVP_PKEY_eq(shown, static_cast<EVP_PKEY*>(key)) == 1) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_UNTRUSTED);
  return 0;
}

}  // namespace

Pem node_certificate(const std::string& cluster_secret, const std::string& host) {
  const SigningKey authority_key = SigningKey::derive(cluster_secret, "cairn authority");
  const Certificate authority = draft("cairn cluster authority", 1, authority_key.get());
  extend(authority, NID_basic_constraints, "critical,CA:TRUE");
  extend(authority, NID_key_usage, "critical,keyCertSign");
  sign(authority, authority, authority_key.get());

  // These signatures differ each time, and browsers refuse two certificates with one serial number.
  const long serial = static_cast<long>(random_u64() >> 2) + 2;
  const Certificate certificate = draft("cairn cluster member", serial, node_key(cluster_secret).get());
  extend(certificate, NID_key_usage, "critical,digitalSignature");
  extend(certificate, NID_ext_key_usage, "serverAuth");
  extend(certificate, NID_subject_alt_name, (is_ip_address(host) ? "IP:" : "DNS:") + host);
  sign(certificate, authority, authority_key.get());
  return {pem(authority), pem(certificate)};
}

TlsContext server_context(const std::string& cluster_secret, const std::string& host) {
  const std::string text = node_certificate(cluster_secret, host).certificate;
  const Memory memory(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  const Certificate certificate(PEM_read_bio_X509(memory.get(), nullptr, nullptr, nullptr), X509_free);
  TlsContext context(new_context(TLS_server_method()), SSL_CTX_free);
  check(SSL_CTX_use_certificate(context.get(), certificate.get()) == 1 &&
        SSL_CTX_use_PrivateKey(context.get(), node_key(cluster_secret).get()) == 1);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  return context;
}

TlsContext client_context(const SigningKey& nodes) {
  const OpenSslUse use;
  // The deleter keeps the key for as long as the context.
  TlsContext context(new_context(TLS_client_method()),
                     [nodes](SSL_CTX* done) { OpenSslFree<SSL_CTX_free>()(done); });
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_cert_verify_callback(context.get(), has_key, nodes.get());
  return context;
}

}  // namespace cairn::net
