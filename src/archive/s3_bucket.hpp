// Signed requests to one bucket, and the meaning of their failures.
#pragma once

#include "archive/http.hpp"
#include "archive/s3_settings.hpp"

namespace cairn::archive {

struct S3Request {
  std::string method;
  std::string name;  ///< Without the archive's prefix. Empty for the bucket itself.
  Query query;
  Headers headers;  ///< The body's SHA-256 is signed, unless these give payload_hash_header.
  std::span<const ByteView> body;
  Receiver receiver;
};

/// The Code in the S3 error that the body holds. Empty if it holds none.
std::string error_code(const HttpReply& reply);

/// Safe on many threads.
class S3Bucket {
 public:
  /// Throws Invalid as resolve_settings does.
  explicit S3Bucket(const ArchiveConfig& config);

  const std::string& prefix() const { return settings_.prefix; }
  /// One try. Throws as HttpClient::send does.
  HttpReply send(const S3Request& request, Effort& effort);
  /// For a reply that is not the expected one: throws Refused if trying again cannot help, else Unavailable.
  [[noreturn]] void reject(const S3Request& request, const HttpReply& reply);

 private:
  std::string path_of(const S3Request& request) const;
  Credentials credentials();
  /// Temporary keys are renewed in their file while a node runs. Returns whether they have changed.
  bool reload_credentials();

  const ArchiveConfig config_;
  const S3Settings settings_;
  HttpClient http_;
  std::mutex mutex_;
  Credentials credentials_;
};

}  // namespace cairn::archive
