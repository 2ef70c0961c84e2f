// One profile from the files that AWS's tools share.
#pragma once

#include "archive/s3_settings.hpp"

namespace cairn::archive {

/// The settings of $AWS_PROFILE or the default profile, from the config file and, above that, the
/// credentials file. An endpoint_url for S3 in the profile's `services` section replaces its own. Throws
/// Invalid for a file that exists but cannot be read, and for a named profile that neither file has.
std::map<std::string, std::string> read_aws_profile(const Environment& environment);

}  // namespace cairn::archive
