// AWS Signature Version 4, as S3 uses it. No I/O and no clock.
#pragma once

#include <chrono>
#include <map>
#include <string>

namespace cairn::archive {

/// Names are in lower case.
using Headers = std::map<std::string, std::string>;
/// Not escaped.
using Query = std::map<std::string, std::string>;

constexpr const char* signing_algorithm = "AWS4-HMAC-SHA256";
constexpr const char* date_header = "x-amz-date";
constexpr const char* payload_hash_header = "x-amz-content-sha256";
constexpr const char* checksum_header = "x-amz-checksum-crc32c";
constexpr const char* checksum_kind_header = "x-amz-sdk-checksum-algorithm";
constexpr const char* unsigned_payload = "UNSIGNED-PAYLOAD";
constexpr const char* unsigned_chunks = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
constexpr const char* decoded_size_header = "x-amz-decoded-content-length";

struct Credentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;

  bool operator==(const Credentials&) const = default;
};

/// What a signature covers.
struct RequestHead {
  std::string method;
  std::string path;  ///< Not escaped.
  Query query;
  Headers headers;  ///< Among them host, date_header and payload_hash_header.
};

/// The escaped path and query, as they are both sent and signed.
std::string target_of(const RequestHead& head);
/// The value of date_header.
std::string timestamp(std::chrono::system_clock::time_point time);
/// The value of the Authorization header, signing all of the head's headers.
std::string authorization(const RequestHead& head, const Credentials& credentials, const std::string& region);

}  // namespace cairn::archive
