// Signed requests to one bucket, and the meaning of their failures.
#pragma once

#include "archive/http.hpp"
#include "archive/s3_settings.hpp"
#include "archive/throttle.hpp"

namespace cairn::archive {

struct S3Request {
  std::string method;
  std::string name;  ///< Without the archive's prefix. Empty for the bucket itself.
  Query query;
  Headers headers;  ///< With a body, they give payload_hash_header.
  Content body;
  Receiver receiver;
};

/// The Code in the S3 error that the body holds. Empty if it holds none.
std::string error_code(const HttpReply& reply);

/// Safe on many threads.
class S3Bucket {
 public:
  /// Throws Invalid as resolve_settings does.
  explicit S3Bucket(const ArchiveConfig& config);

  const std::string& prefix() const { return prefix_; }
  /// One try, made again at once if the reply names the right region or time, or the keys have been renewed
  /// in their file. Throws as HttpClient::send does.
  HttpReply send(const S3Request& request, Retrier& effort);
  /// For a reply that is not the expected one: throws Refused if trying again cannot help, else Unavailable.
  [[noreturn]] void reject(const S3Request& request, const HttpReply& reply);

 private:
  HttpReply send_with(const S3Settings& settings, std::chrono::seconds lead, const S3Request& request,
                      Retrier& effort);
  /// Returns whether there are now other settings than those that got this reply.
  bool correct(const S3Settings& used, const HttpReply& reply);
  bool correct_time(std::chrono::seconds used, const HttpReply& reply);
  std::shared_ptr<const S3Settings> settings();

  const ArchiveConfig config_;
  std::mutex mutex_;
  std::shared_ptr<const S3Settings> settings_;
  const std::string prefix_;
  std::atomic<std::chrono::seconds> server_lead_{0s};  ///< Of its clock over this host's.
  // S3 limits them apart.
  Throttle reads_;
  Throttle writes_;
  HttpClient http_;
};

}  // namespace cairn::archive
