// Keeps a slip in typing a run's name from reading as "no such run", on which a job starts afresh.
#pragma once

#include "commit/protocol/queries.hpp"

namespace cairn::commit {

class Ledger;

/// What is the same however the name was typed. It ignores the case of ASCII letters, blanks and invisible
/// characters, quotes, and the slashes and dots that a path may have in excess.
std::string folded_name(std::string_view run);

/// Throws Refused if the run was never written, but one that the caller may read has the same folded name.
void check_spelling(const Ledger& ledger, const Grant& caller, const std::string& run);
/// The same for the run that a query names, if it names one.
void check_spelling(const Ledger& ledger, const Grant& caller, const Query& query);

}  // namespace cairn::commit
