#include "archive/authorities.hpp"

#include <curl/curl.h>
#include <openssl/ssl.h>

#include <map>
#include <memory>
#include <mutex>

namespace cairn::archive {
namespace {

using Store = std::shared_ptr<X509_STORE>;

/// Null if there are none to be had. The folder may be empty.
Store parse(const std::string& file, const std::string& folder) {
  Store store(X509_STORE_new(), X509_STORE_free);
  if (!store || (!file.empty() && X509_STORE_load_file(store.get(), file.c_str()) != 1)) return nullptr;
  if (!folder.empty()) X509_STORE_load_path(store.get(), folder.c_str());
  // As in libcurl, a certificate that is not a root may be trusted by itself.
  X509_STORE_set_flags(store.get(), X509_V_FLAG_TRUSTED_FIRST | X509_V_FLAG_PARTIAL_CHAIN);
  return store;
}

Store parsed_once(const std::string& named) {
  struct Parsed {
    std::filesystem::file_time_type changed;
    Store store;
  };
  static std::mutex mutex;
  // Never destroyed: OpenSSL may have been cleaned up by then.
  static auto& by_name = *new std::map<std::string, Parsed>;

  const std::string file = named.empty() ? system_authorities() : named;
  std::error_code missing;
  const auto changed = std::filesystem::last_write_time(file, missing);
  const std::lock_guard lock(mutex);
  Parsed& parsed = by_name[named];
  if (!parsed.store || parsed.changed != changed)
    parsed = {changed, parse(file, named.empty() ? "/etc/ssl/certs" : "")};
  return parsed.store;
}

CURLcode give_authorities(CURL*, void* context, void* file) {
  auto* tls = static_cast<SSL_CTX*>(context);
  // The connection to a proxy has got its own from libcurl.
  if (sk_X509_OBJECT_num(X509_STORE_get0_objects(SSL_CTX_get_cert_store(tls))) > 0) return CURLE_OK;
  const Store store = parsed_once(*static_cast<const std::string*>(file));
  if (!store) return CURLE_SSL_CACERT_BADFILE;
  SSL_CTX_set1_cert_store(tls, store.get());
  return CURLE_OK;
}

}  // namespace

std::string system_authorities(const std::filesystem::path& root) {
  std::error_code ignored;
  for (const char* file : {"etc/ssl/certs/ca-certificates.crt",
                           "etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem", "etc/ssl/ca-bundle.pem"}) {
    if (exists(root / file, ignored)) return root / file;
  }
  return "";
}

// libcurl's own cache lives in a multi handle, and each connection has one.
void trust_authorities(void* easy, const std::string& file) {
  curl_easy_setopt(easy, CURLOPT_CAINFO, nullptr);
  curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
  static const std::string& of_proxies = *new std::string(system_authorities());
  if (!of_proxies.empty()) curl_easy_setopt(easy, CURLOPT_PROXY_CAINFO, of_proxies.c_str());
  curl_easy_setopt(easy, CURLOPT_SSL_CTX_FUNCTION, &give_authorities);
  curl_easy_setopt(easy, CURLOPT_SSL_CTX_DATA, &file);
}

}  // namespace cairn::archive
