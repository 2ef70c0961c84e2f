#include "archive/s3_settings.hpp"

#include <curl/curl.h>

#include <memory>
#include <optional>

#include "archive/aws_profile.hpp"
#include "archive/names.hpp"
#include "base/result.hpp"

namespace cairn::archive {
namespace {

constexpr std::string_view host_letters = "abcdefghijklmnopqrstuvwxyz0123456789-";

bool made_of(std::string_view text, std::string_view letters) {
  return !text.empty() && text.find_first_not_of(letters) == std::string_view::npos;
}

bool fits_in_header(std::string_view text) {
  return std::ranges::all_of(text, [](char c) { return c > ' ' && c < 0x7f; });
}

std::string without_final_slashes(const std::string& path) {
  return path.substr(0, path.find_last_not_of('/') + 1);
}

/// Looks a setting up in each place in turn. The files are read only if it comes to them.
class Sources {
 public:
  Sources(const ArchiveConfig& config, const Environment& environment)
      : config_(config), environment_(environment) {}

  std::string setting(const std::string& configured, std::initializer_list<const char*> variables,
                      const char* profile_key) {
    if (!configured.empty()) return configured;
    for (const char* variable : variables) {
      if (std::string value = environment_(variable); !value.empty()) return value;
    }
    return profile(profile_key);
  }

  /// All three parts come from one place.
  Credentials credentials() {
    Credentials found{config_.access_key, config_.secret_key, config_.session_token};
    const char* place = "the configuration";
    if (found.access_key.empty() && found.secret_key.empty()) {
      found = {environment_("AWS_ACCESS_KEY_ID"), environment_("AWS_SECRET_ACCESS_KEY"),
               environment_("AWS_SESSION_TOKEN")};
      place = "the environment";
    }
    if (found.access_key.empty() && found.secret_key.empty()) {
      found = {profile("aws_access_key_id"), profile("aws_secret_access_key"), profile("aws_session_token")};
      place = "the AWS profile";
    }
    if (found.access_key.empty() && found.secret_key.empty()) {
      fail(Errc::invalid,
           "there are no S3 credentials: set access_key and secret_key in the configuration, "
           "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or keys in ~/.aws/credentials");
    }
    if (found.access_key.empty() || found.secret_key.empty()) {
      fail(Errc::invalid, "{} has only one of the S3 access key and secret key", place);
    }
    if (!fits_in_header(found.access_key) || !fits_in_header(found.session_token)) {
      fail(Errc::invalid, "the S3 access key or session token in {} has a space or a stray character", place);
    }
    return found;
  }

 private:
  std::string profile(const char* key) {
    if (!profile_) profile_ = read_aws_profile(environment_);
    return (*profile_)[key];
  }

  const ArchiveConfig& config_;
  const Environment& environment_;
  std::optional<std::map<std::string, std::string>> profile_;
};

void locate_at_endpoint(const std::string& endpoint, const std::string& bucket, S3Settings& settings) {
  if (endpoint.find('@') != std::string::npos) {
    fail(Errc::invalid, "the S3 endpoint must not hold a user name or password");
  }
  const std::unique_ptr<CURLU, void (*)(CURLU*)> url(curl_url(), curl_url_cleanup);
  const auto part = [&](CURLUPart which, unsigned flags = 0) {
    char* text = nullptr;
    if (curl_url_get(url.get(), which, &text, flags) != CURLUE_OK) return std::string();
    const std::unique_ptr<char, void (*)(void*)> owner(text, curl_free);
    return std::string(text);
  };
  const bool parsed = curl_url_set(url.get(), CURLUPART_URL, endpoint.c_str(), 0) == CURLUE_OK;
  settings.scheme = part(CURLUPART_SCHEME);
  if (!parsed || (settings.scheme != "http" && settings.scheme != "https") ||
      !part(CURLUPART_QUERY).empty()) {
    fail(Errc::invalid, "the S3 endpoint must look like https://HOST[:PORT], not \"{}\"", endpoint);
  }
  const std::string host = part(CURLUPART_HOST);
  const std::string port = part(CURLUPART_PORT, CURLU_NO_DEFAULT_PORT);
  settings.host = port.empty() ? host : host + ":" + port;
  settings.bucket_path = without_final_slashes(part(CURLUPART_PATH, CURLU_URLDECODE)) + "/" + bucket;
  settings.loopback =
      host == "localhost" || host == "[::1]" || (host.starts_with("127.") && made_of(host, "0123456789."));
}

void set_region(const std::string& region, S3Settings& settings) {
  if (!fits_in_header(region)) fail(Errc::invalid, "\"{}\" is not a region", region);
  settings.region = region;
}

std::string_view domain_of(const std::string& region) {
  if (region.starts_with("cn-")) return "amazonaws.com.cn";
  return region.starts_with("eusc-") ? "amazonaws.eu" : "amazonaws.com";
}

void locate_at_aws(const std::string& bucket, S3Settings& settings) {
  if (!made_of(settings.region, host_letters)) {
    fail(Errc::invalid, "\"{}\" is not the name of an AWS region", settings.region);
  }
  settings.aws_bucket = bucket;
  settings.scheme = "https";
  settings.host = fmt::format("s3.{}.{}", settings.region, domain_of(settings.region));
  // AWS's wildcard certificate covers only one label, so a bucket with dots stays in the path.
  if (made_of(bucket, host_letters)) {
    settings.host = bucket + "." + settings.host;
  } else {
    settings.bucket_path = "/" + bucket;
  }
}

}  // namespace

std::string process_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

S3Settings resolve_settings(const ArchiveConfig& config, const Environment& environment) {
  constexpr std::string_view scheme = "s3://";
  const std::string path =
      config.url.starts_with(scheme) ? without_final_slashes(config.url.substr(scheme.size())) : "";
  const std::string bucket = path.substr(0, path.find('/'));
  if (!is_plain_path(path) || !made_of(bucket, fmt::format("{}._ABCDEFGHIJKLMNOPQRSTUVWXYZ", host_letters))) {
    // It is not quoted, as other tools take a secret key there.
    fail(Errc::invalid, "an S3 archive's url must look like s3://BUCKET/PREFIX, with no key in it");
  }

  Sources sources(config, environment);
  S3Settings settings;
  if (path != bucket) settings.prefix = path.substr(bucket.size() + 1) + "/";
  settings.credentials = sources.credentials();
  const std::string region = sources.setting(config.region, {"AWS_REGION", "AWS_DEFAULT_REGION"}, "region");
  set_region(region.empty() ? "us-east-1" : region, settings);

  const std::string endpoint =
      sources.setting(config.endpoint, {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, "endpoint_url");
  if (endpoint.empty()) {
    locate_at_aws(bucket, settings);
  } else {
    locate_at_endpoint(endpoint, bucket, settings);
  }
  if (settings.scheme == "http" && !settings.loopback && config.tls != Tls::off) {
    fail(Errc::invalid,
         "the S3 endpoint {} is on another host and not encrypted; use https://, or on a trusted network set "
         "tls = \"off\" under [archive] (for cairn init and cairn up, --archive-tls off)",
         endpoint);
  }
  if (settings.scheme == "https") {
    settings.ca_file = sources.setting(config.ca_file, {"AWS_CA_BUNDLE"}, "ca_bundle");
  }
  return settings;
}

S3Settings in_region(S3Settings settings, const std::string& region) {
  set_region(region, settings);
  if (!settings.aws_bucket.empty()) locate_at_aws(settings.aws_bucket, settings);
  return settings;
}

}  // namespace cairn::archive
