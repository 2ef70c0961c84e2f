// What `cairn log` shows. Saves, and prunes by a rule, are read from the versions' records, so a checkpoint
// writes nothing more, and pushes out no other deed.
#pragma once

#include "commit/ledger/ledger.hpp"
#include "commit/protocol/messages.hpp"

namespace cairn::commit {

/// What a client says of itself, cut to size, with the name of its credential.
Actor actor_of(const Ledger& ledger, CredentialId caller, Actor claimed);
Actor actor_of(const Ledger& ledger, const Report& report);
/// The same for Record::saver.
Actor saver_of(const Ledger& ledger, const Report& report);

/// The run's stored deeds and those of its last versions, oldest first.
std::vector<Deed> deeds_of(const Ledger& ledger, const std::string& run);
/// A deed of each batch job that has saved, claimed or read the run. Any of them may still need it.
std::vector<Deed> deeds_of_batch_jobs(const Ledger& ledger, const std::string& run);

/// For a commit of which a recovery has only heard.
constexpr std::string_view lost_action = "lost";
std::set<VersionId> noted_as_lost(const Ledger::Run& run, const std::string& job);

}  // namespace cairn::commit
