// Who may ask the coordinator what, and how much of the answer they see.
#pragma once

#include "commit/ledger/ledger.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

/// Throws Refused if the credential is unknown or revoked.
Grant grant_of(const Ledger& ledger, CredentialId caller);
/// The caller's grant. Throws Refused unless it allows the query. A query that has not been classified is
/// for administrators. Expiry is left to the node that was asked, which has a calendar.
/// While the catalog is `uncompared` it may lack a revocation, so every issued credential is unconfirmed.
Grant permit(const Ledger& ledger, CredentialId caller, const Query& query, bool uncompared);

/// Leaves only what is known to say nothing of runs that the caller may not read.
Health redact(Health health, const Grant& caller);

Answer vouch(const Ledger& ledger, const query::Vouch& query, bool uncompared);
/// Throws Refused if the ID is taken, or the name is that of a credential which has not been revoked.
/// It expires no later than its issuer.
void save_grant(Ledger& ledger, Grant grant);
/// Returns the names of those that waited.
std::vector<std::string> confirm(Ledger& ledger, const query::Confirm& query);
/// Also revokes what it and earlier keys of its name issued, and what those did in turn, except for the
/// caller and what it issued.
Answer revoke(Ledger& ledger, const query::Revoke& query, CredentialId caller);

}  // namespace cairn::commit
