// What `verify` has counted of a version of which it could not reach every copy.
#pragma once

#include <cairn/error.hpp>
#include <cairn/types.hpp>

namespace cairn::client {

/// Is thrown with such a failure if other versions can still be checked. Each count is the least that is
/// true.
struct PartlyVerified {
  VerifyReport report;
};

template <Errc Code>
struct PartlyVerifiedAs : ErrorOf<Code>, PartlyVerified {
  PartlyVerifiedAs(const std::string& message, const VerifyReport& found)
      : ErrorOf<Code>(message), PartlyVerified{found} {}
};

}  // namespace cairn::client
