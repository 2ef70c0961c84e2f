#pragma once

#include "connection.hpp"

namespace cairn::object_service {

/// Throws S3Error unless the request was signed with these keys in the last 15 minutes, for any region,
/// and the signature covers the host and every x-amz header. The body is the caller's to check.
void authenticate(const Request& request, const archive::Credentials& credentials,
                  std::chrono::seconds largest_skew);

}  // namespace cairn::object_service
