// Which processes restore into one folder together, and the record that they have done so.
//
// When the target is complete, the staging folder is renamed, and that is the record. No rank takes anything
// else for success. It stays until every rank has seen it, so one that comes late knows to write nothing.
#pragma once

#include <cairn/types.hpp>

#include "client/tree/tree.hpp"
#include "files/notes.hpp"

namespace cairn::files {

struct Meeting {
  Folder target;
  std::string launch;   ///< A digest of the token, the attempt and the like.
  std::string request;  ///< A digest of what is to be restored.
  std::uint32_t rank = 0;
  std::optional<std::uint32_t> ranks;  ///< How many will come, if that is known.
  Millis deadline{};

  std::string staging_name() const;
  /// `round` tells one staging folder of that name from the next.
  std::string record_name(std::string_view round) const;
};

/// What the first rank of a round has written down.
struct Round {
  VersionId version = 0;
  std::string name;

  /// Of the staging folder or record at `path`. Empty if no rank has begun it.
  static std::optional<Round> read(const Folder& folder, std::string_view path);
  /// Unless another rank has.
  static void begin(Folder& staging, VersionId version);
};

/// Notes that the rank has come to a staging folder or a record. Returns false if it had before.
bool sign_in(Folder& folder, std::uint32_t rank);
bool has_signed_in(Folder folder, std::string_view path, std::uint32_t rank);

/// A finished round of this meeting whose end the rank has not seen.
std::optional<Round> find_finished(Meeting& meeting);

/// Whether a rank that has found that round was only late for it. It is not if the token is used again, and
/// the others begin a new round. Throws Refused if the target can no longer be taken for that round's.
/// `joined` says that this very process has signed in.
bool is_late(Meeting& meeting, const Round& round, bool joined = false);
/// The same, and a late rank signs in.
bool was_late(Meeting& meeting, const Round& round, bool joined = false);

/// Removes the staging folder, unless it is not empty. Returns whether it is gone.
bool withdraw_staging(Meeting& meeting);

/// Tells the others that the rank has seen the record. The last one removes it.
void leave(Meeting& meeting, const Round& round);

/// Before a new round: late ranks of earlier ones must not take the target for theirs.
void outdate_records(Meeting& meeting);

/// A job may restore several things into one folder, so its own records count until what they stand for is
/// displaced. `changed` is the latest change time of what now goes.
void outdate_own_records(Meeting& meeting, Time changed);

}  // namespace cairn::files
