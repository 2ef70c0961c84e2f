// The calls behind `cairn credential`.
#pragma once

#include "base/result.hpp"
#include "commit/grant.hpp"

namespace cairn::protocol {

/// Records the grant, and replies with the credential. It may be repeated.
struct IssueCredential {
  static constexpr std::uint16_t type = 40;
  using Reply = std::string;
  commit::Grant grant;
};

/// Tells a node at once of a revocation that the catalog holds.
struct NoteRevoked {
  static constexpr std::uint16_t type = 41;
  using Reply = Done;
  commit::Grant grant;
};

/// Replies with the PEM certificate that signs the nodes' own.
struct GetAuthority {
  static constexpr std::uint16_t type = 42;
  using Reply = std::string;
};

}  // namespace cairn::protocol
