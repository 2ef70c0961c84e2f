#include "authenticate.hpp"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <boost/algorithm/string.hpp>

#include <vector>

namespace cairn::object_service {
namespace {

/// The parts of "NAME=part/part/part," in an Authorization header.
std::vector<std::string> field_of(const std::string& header, const std::string& name, char separator) {
  std::vector<std::string> parts;
  const std::size_t found = header.find(name + "=");
  if (found == std::string::npos) return parts;
  const std::size_t start = found + name.size() + 1;
  boost::split(parts, header.substr(start, header.find(',', start) - start),
               [&](char c) { return c == separator; });
  return parts;
}

/// The request with only its signed headers.
archive::RequestHead signed_part(const Request& request, const std::vector<std::string>& names) {
  archive::RequestHead head{request.method, request.path, request.query, {}};
  for (const std::string& name : names) head.headers[name] = request.header(name);
  std::vector<std::string> needed = {"host", archive::date_header, archive::payload_hash_header};
  for (const auto& [name, value] : request.headers) {
    if (name.starts_with("x-amz-")) needed.push_back(name);
  }
  for (const std::string& name : needed) {
    if (!head.headers.contains(name))
      throw S3Error(403, "AccessDenied", fmt::format("Sign the header {}.", name));
  }
  return head;
}

}  // namespace

void authenticate(const Request& request, const archive::Credentials& credentials,
                  std::chrono::seconds largest_skew) {
  std::string given = request.header("authorization");
  const auto scope = field_of(given, "Credential", '/');  // The key, day, region, service and a constant.
  if (!given.starts_with(archive::signing_algorithm) || scope.size() != 5) {
    throw S3Error(403, "AccessDenied", "Sign the request with Signature Version 4.");
  }
  if (scope[0] != credentials.access_key)
    throw S3Error(403, "InvalidAccessKeyId", "The access key is unknown.");

  const archive::RequestHead head = signed_part(request, field_of(given, "SignedHeaders", ';'));
  std::string expected = archive::authorization(head, credentials, scope[2]);
  std::erase(given, ' ');  // Clients differ on spaces after the commas.
  std::erase(expected, ' ');
  if (given.size() != expected.size() || CRYPTO_memcmp(given.data(), expected.data(), given.size()) != 0) {
    throw S3Error(403, "SignatureDoesNotMatch", "The signature is wrong. Check the secret key.");
  }

  // Timestamps sort as their times do.
  const std::string time = request.header(archive::date_header);
  const auto now = std::chrono::system_clock::now();
  if (time < archive::timestamp(now - largest_skew) || time > archive::timestamp(now + largest_skew)) {
    throw S3Error(403, "RequestTimeTooSkewed", "The request's time is too far from the server's.");
  }
}

}  // namespace cairn::object_service
