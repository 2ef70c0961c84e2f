// What a credential may do. The catalog holds one of these for each that was issued.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "base/credential.hpp"

namespace cairn::commit {

/// Each includes those before it.
enum class Access : std::uint8_t { read, write, administer };

std::string_view name_of(Access access);

/// A prefix never ends inside a name, so "ada" does not cover "adam/run".
bool covers(std::string_view prefix, std::string_view run);

/// Since 1970.
using WallTime = std::chrono::seconds;
WallTime wall_time();

struct Grant {
  /// That of the two credentials which are not issued.
  static Grant unlimited(CredentialId id) { return {id, "owner", Access::administer, {}, {""}}; }

  CredentialId id{};
  std::string name;
  Access access = Access::read;
  std::vector<std::string> runs;
  std::vector<std::string> prefixes;  ///< Of runs' names. An empty one covers every run.
  WallTime issued{0};
  std::optional<WallTime> expires;
  std::string issuer;
  bool revoked = false;
  std::optional<CredentialId> issuer_id;  ///< Older records have only the name.
  /// It may have been revoked without the catalog's knowledge, so it shows only the cluster's status.
  bool unconfirmed = false;
  std::string
      nodes_key;  ///< The public one of its time, which changes with the secret. Older records lack it.

  bool all_runs() const;
  bool allows(Access wanted, std::string_view run) const;
  /// These throw Refused, naming the credential.
  void demand(Access wanted) const;
  void demand(Access wanted, std::string_view run) const;
  /// For a run that the caller named only by a transaction, and whose name it may not learn.
  void demand_unnamed(Access wanted, std::string_view run) const;
  void demand_valid(WallTime now) const;
  /// Throws Unavailable.
  void demand_confirmed() const;

  bool operator==(const Grant&) const = default;
};

/// Throws Invalid unless it may be issued.
void check(const Grant& grant);

/// The failure for a credential that the catalog does not hold.
[[noreturn]] void refuse_unknown_credential();

}  // namespace cairn::commit
