// The calls behind `cairn credential`.
#pragma once

#include "base/clock.hpp"
#include "base/result.hpp"
#include "commit/protocol/deed.hpp"
#include "commit/protocol/grant.hpp"

namespace cairn::protocol {

/// How long a node honours a credential after it last asked the catalog about it.
constexpr Millis voucher_life = 30s;

/// Records the grant, and replies with the credential. It may be repeated.
struct IssueCredential {
  static constexpr std::uint16_t type = 40;
  using Reply = std::string;
  commit::Grant grant;
  commit::Actor by;
};

/// Tells a node at once of revocations that the catalog holds.
struct NoteRevoked {
  static constexpr std::uint16_t type = 41;
  using Reply = Done;
  std::vector<commit::Grant> grants;
};

/// Replies with the PEM certificate that signs the nodes' own.
struct GetAuthority {
  static constexpr std::uint16_t type = 42;
  using Reply = std::string;
};

}  // namespace cairn::protocol
