// Where an S3 archive is and how to sign for it: from the configuration, else the AWS_* variables, else
// the files in ~/.aws. Nothing here uses the network.
#pragma once

#include <functional>

#include "archive/sigv4.hpp"
#include "base/config.hpp"

namespace cairn::archive {

/// Returns a variable's value, or nothing if it is not set.
using Environment = std::function<std::string(const char* name)>;
std::string process_environment(const char* name);

struct S3Settings {
  std::string scheme;       ///< "http" or "https".
  std::string host;         ///< With the port, if one was given.
  std::string bucket_path;  ///< Empty if the host names the bucket. It has no slash at its end.
  std::string prefix;       ///< Of every key. Empty, or ends in a slash.
  std::string aws_bucket;   ///< Empty if an endpoint was given.
  bool loopback = false;
  std::string region;
  std::string ca_file;
  Credentials credentials;

  /// Of the bucket, for messages and tests.
  std::string url() const { return scheme + "://" + host + bucket_path; }
  bool operator==(const S3Settings&) const = default;
};

/// Throws Invalid, naming what is wrong or missing but never a secret.
S3Settings resolve_settings(const ArchiveConfig& config, const Environment& environment);
/// The same bucket in the region that a server has named. An endpoint that was given stays. Throws Invalid.
S3Settings in_region(S3Settings settings, const std::string& region);

}  // namespace cairn::archive
