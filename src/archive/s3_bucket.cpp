#include "archive/s3_bucket.hpp"

#include <pugixml.hpp>

#include <set>

#include "archive/digest.hpp"

namespace cairn::archive {
namespace {

std::string error_field(const HttpReply& reply, const char* field) {
  pugi::xml_document document;
  document.load_buffer(reply.body.data(), reply.body.size());
  std::string text = document.child("Error").child_value(field);
  text.resize(std::min<std::size_t>(text.size(), 300));
  std::ranges::replace_if(text, [](unsigned char c) { return c < ' '; }, ' ');
  return text;
}

bool may_pass(long status, const std::string& code) {
  static const std::set<std::string> passing_codes = {
      "BadDigest",      "ConditionalRequestConflict",  "IncompleteBody",           "OperationAborted",
      "RequestTimeout", "XAmzContentChecksumMismatch", "XAmzContentSHA256Mismatch"};
  if (passing_codes.contains(code) || status == 408 || status == 429) return true;
  // A 404 that is not S3's comes from a proxy that has lost its route.
  if (status == 404) return code != "NoSuchBucket";
  return status < 300 || (status >= 500 && status != 501);
}

}  // namespace

std::string error_code(const HttpReply& reply) { return error_field(reply, "Code"); }

S3Bucket::S3Bucket(const ArchiveConfig& config)
    : config_(config),
      settings_(resolve_settings(config, process_environment)),
      http_(settings_.ca_file, settings_.loopback),
      credentials_(settings_.credentials) {}

std::string S3Bucket::path_of(const S3Request& request) const {
  if (!request.name.empty()) return settings_.bucket_path + "/" + settings_.prefix + request.name;
  return settings_.bucket_path.empty() ? "/" : settings_.bucket_path;
}

HttpReply S3Bucket::send(const S3Request& request, Effort& effort) {
  RequestHead head{request.method, path_of(request), request.query, request.headers};
  if (!head.headers.contains(payload_hash_header)) {
    Sha256 hash;
    for (const ByteView part : request.body) hash.add(part);
    head.headers[payload_hash_header] = hash.hex();
  }
  const Credentials keys = credentials();
  head.headers["host"] = settings_.host;
  head.headers[date_header] = timestamp(std::chrono::system_clock::now());
  if (!keys.session_token.empty()) head.headers["x-amz-security-token"] = keys.session_token;
  head.headers.emplace("authorization", authorization(head, keys, settings_.region));
  const std::string url = fmt::format("{}://{}{}", settings_.scheme, settings_.host, target_of(head));
  return http_.send({request.method, url, head.headers, request.body, request.receiver}, effort);
}

void S3Bucket::reject(const S3Request& request, const HttpReply& reply) {
  const std::string code = error_code(reply);
  std::string cause =
      code.empty() ? "that is not what S3 would send" : code + ": " + error_field(reply, "Message");
  const std::string region = reply.header("x-amz-bucket-region");
  if (!region.empty() && region != settings_.region) cause += fmt::format(" (its region is {})", region);

  const bool keys_refused = reply.status == 403 || code == "ExpiredToken" || code == "InvalidToken";
  const bool again = may_pass(reply.status, code) || (keys_refused && reload_credentials());
  fail(again ? Errc::unavailable : Errc::refused, "{} {}://{}{}: status {}, {}", request.method,
       settings_.scheme, settings_.host, path_of(request), reply.status, cause);
}

Credentials S3Bucket::credentials() {
  const std::scoped_lock lock(mutex_);
  return credentials_;
}

bool S3Bucket::reload_credentials() {
  auto fresh = attempt([&] { return resolve_settings(config_, process_environment).credentials; });
  const std::scoped_lock lock(mutex_);
  return fresh.ok() && std::exchange(credentials_, fresh.value()) != fresh.value();
}

}  // namespace cairn::archive
