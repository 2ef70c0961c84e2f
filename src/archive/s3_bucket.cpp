#include "archive/s3_bucket.hpp"

#include <curl/curl.h>
#include <pugixml.hpp>

#include "archive/archive.hpp"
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
  constexpr std::string_view passing_codes[] = {
      "BadDigest",      "ConditionalRequestConflict",  "IncompleteBody",           "OperationAborted",
      "RequestTimeout", "XAmzContentChecksumMismatch", "XAmzContentSHA256Mismatch"};
  if (std::ranges::count(passing_codes, code) > 0 || status == 408 || status == 429) return true;
  // A 404 that is not S3's comes from a proxy that has lost its route.
  if (status == 404) return code != "NoSuchBucket";
  return status < 300 || (status >= 500 && status != 501);
}

bool refuses_keys(const HttpReply& reply) {
  const std::string code = error_code(reply);
  return reply.status == 403 || code == "ExpiredToken" || code == "InvalidToken" ||
         code == "TokenRefreshRequired";
}

std::string cause_of(const HttpReply& reply) {
  const std::string code = error_code(reply);
  if (code.empty()) return "that is not what S3 would send";
  if (code != "InvalidObjectState") return code + ": " + error_field(reply, "Message");
  return fmt::format(
      "{}: {}, such as Glacier; restore the objects in its folder (`aws s3api restore-object`), and exempt "
      "the archive from the bucket's lifecycle rule",
      code, cold_storage_words);
}

/// The bucket's region, if the reply is one that says to ask there. Otherwise empty.
std::string region_named_in(const HttpReply& reply) {
  if (reply.status / 100 != 3 && reply.status != 400) return "";
  const std::string region = reply.header("x-amz-bucket-region");
  return region.empty() ? error_field(reply, "Region") : region;
}

std::string path_of(const S3Settings& settings, const S3Request& request) {
  if (!request.name.empty()) return settings.bucket_path + "/" + settings.prefix + request.name;
  return settings.bucket_path.empty() ? "/" : settings.bucket_path;
}

}  // namespace

std::string error_code(const HttpReply& reply) { return error_field(reply, "Code"); }

S3Bucket::S3Bucket(const ArchiveConfig& config)
    : config_(config),
      settings_(std::make_shared<S3Settings>(resolve_settings(config, process_environment))),
      prefix_(settings_->prefix),
      http_(settings_->ca_file, settings_->loopback) {}

HttpReply S3Bucket::send(const S3Request& request, Retrier& effort) {
  Throttle& throttle = request.method == "GET" || request.method == "HEAD" ? reads_ : writes_;
  // The region, the keys and the time may each need one correction.
  for (int corrections = 0;; ++corrections) {
    const Instant turn = throttle.await_turn(after(until(effort.stalls_at(0)) / 4), effort.stop());
    const auto used = settings();
    const std::chrono::seconds lead = server_lead_;
    HttpReply reply = send_with(*used, lead, request, effort);
    throttle.answered(turn, reply.status == 503 || reply.status == 429);
    if (corrections == 3 || !(correct_time(lead, reply) || correct(*used, reply))) return reply;
  }
}

HttpReply S3Bucket::send_with(const S3Settings& settings, std::chrono::seconds lead, const S3Request& request,
                              Retrier& effort) {
  RequestHead head{request.method, path_of(settings, request), request.query, request.headers};
  if (!head.headers.contains(payload_hash_header)) head.headers[payload_hash_header] = Sha256().hex();
  // The body may be long in coming, and a signature lasts 15 minutes.
  Content::Reader body = request.body.size > 0 ? request.body.open() : nullptr;
  const Credentials& keys = settings.credentials;
  head.headers["host"] = settings.host;
  head.headers[date_header] = timestamp(std::chrono::system_clock::now() + lead);
  if (!keys.session_token.empty()) head.headers["x-amz-security-token"] = keys.session_token;
  head.headers.emplace("authorization", authorization(head, keys, settings.region));
  const std::string url = fmt::format("{}://{}{}", settings.scheme, settings.host, target_of(head));
  return http_.send({request.method, url, head.headers, request.body.size, std::move(body), request.receiver},
                    effort);
}

// A reply to HEAD has no body to say what is wrong.
bool S3Bucket::correct_time(std::chrono::seconds used, const HttpReply& reply) {
  const std::time_t server = reply.status == 403 ? curl_getdate(reply.header("date").c_str(), nullptr) : -1;
  const std::chrono::seconds lead(server - std::time(nullptr));
  if (server < 0 || abs(lead - used) < 5min) return false;
  server_lead_ = lead;
  return true;
}

bool S3Bucket::correct(const S3Settings& used, const HttpReply& reply) {
  if (reply.status < 300) return false;
  auto corrected = attempt([&] {
    const std::string region = region_named_in(reply);
    S3Settings better = region.empty() ? used : in_region(used, region);
    if (refuses_keys(reply)) better.credentials = resolve_settings(config_, process_environment).credentials;
    return better;
  });
  // Another thread may have made the same correction, so the settings of the moment say nothing.
  if (!corrected.ok() || corrected.value() == used) return false;
  const std::scoped_lock lock(mutex_);
  settings_ = std::make_shared<S3Settings>(std::move(corrected.value()));
  return true;
}

void S3Bucket::reject(const S3Request& request, const HttpReply& reply) {
  const std::string code = error_code(reply);
  const auto now = settings();
  fail(may_pass(reply.status, code) ? Errc::unavailable : Errc::refused, "{} {}://{}{}: status {}, {}",
       request.method, now->scheme, now->host, path_of(*now, request), reply.status, cause_of(reply));
}

std::shared_ptr<const S3Settings> S3Bucket::settings() {
  const std::scoped_lock lock(mutex_);
  return settings_;
}

}  // namespace cairn::archive
