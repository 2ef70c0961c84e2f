// What a process proves itself with. What it may then do is a commit::Grant.
#pragma once

#include "base/ids.hpp"
#include "base/keys.hpp"

namespace cairn {

/// Any other value is the random name of an issued credential.
enum class CredentialId : std::uint64_t {
  node = 0,   ///< The cluster's secret itself.
  owner = 1,  ///< The administrator's credential that a new cluster's client.toml holds.
};

/// The text of a credential, for the `secret` of a client's file. It does not reveal the cluster's secret.
std::string issue_credential(std::string_view cluster_secret, CredentialId id);
/// One that opens nothing, but knows the nodes by the public half of their key.
std::string empty_credential(std::string_view node_key);
/// The key that the holder of that credential has.
std::string credential_key(std::string_view cluster_secret, CredentialId id);
/// The key by which clients know the cluster's nodes. Only nodes have its private half.
SigningKey node_key(std::string_view cluster_secret);

struct Credential {
  /// Text that issue_credential did not make is taken for a cluster's secret.
  static Credential parse(std::string_view secret);

  CredentialId id;
  std::string key;
  SigningKey nodes;
};

}  // namespace cairn
