#include "archive/sigv4.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "archive/digest.hpp"

namespace cairn::archive {
namespace {

std::string escape(std::string_view text, bool keep_slashes = false) {
  std::string escaped;
  for (const char c : text) {
    const bool plain = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') ||
                       c == '-' || c == '.' || c == '_' || c == '~' || (c == '/' && keep_slashes);
    escaped += plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<unsigned char>(c));
  }
  return escaped;
}

std::string canonical_query(const Query& query) {
  Query escaped;  // Sorted by the escaped names.
  for (const auto& [name, value] : query) escaped[escape(name)] = escape(value);
  std::string text;
  for (const auto& [name, value] : escaped)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, value);
  return text;
}

}  // namespace

std::string target_of(const RequestHead& head) {
  return escape(head.path, true) + (head.query.empty() ? "" : "?") + canonical_query(head.query);
}

std::string timestamp(std::chrono::system_clock::time_point time) {
  return fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

std::string authorization(const RequestHead& head, const Credentials& credentials,
                          const std::string& region) {
  std::string lines;
  std::string names;
  for (const auto& [name, value] : head.headers) {
    lines += fmt::format("{}:{}\n", name, value);
    names += (names.empty() ? "" : ";") + name;
  }
  const std::string request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", head.method, escape(head.path, true), canonical_query(head.query),
                  lines, names, head.headers.at(payload_hash_header));

  const std::string& time = head.headers.at(date_header);
  const std::vector<std::string> steps = {time.substr(0, 8), region, "s3", "aws4_request"};
  std::string key = "AWS4" + credentials.secret_key;
  for (const std::string& step : steps) key = hmac_sha256(key, step);
  const std::string scope = fmt::format("{}", fmt::join(steps, "/"));

  const std::string text =
      fmt::format("{}\n{}\n{}\n{}", signing_algorithm, time, scope, Sha256().add(bytes_of(request)).hex());
  return fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", signing_algorithm,
                     credentials.access_key, scope, names, hex_of(hmac_sha256(key, text)));
}

}  // namespace cairn::archive
