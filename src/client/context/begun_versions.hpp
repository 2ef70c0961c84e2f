// The highest ID that each rank in this process has begun, and what its last restart gave it. These
// outlive a Store, so that a rank which connects anew is still in step with the others. A forked child starts
// with none.
#pragma once

#include <cairn/types.hpp>

#include "base/config.hpp"
#include "commit/protocol/records.hpp"

namespace cairn::client {

/// A view of one cluster's.
class BegunVersions {
 public:
  explicit BegunVersions(const ClientConfig& config);

  struct Begun {
    VersionId version = 0;    ///< 0 if it has begun none.
    TxnId txn = TxnId::none;  ///< Of that or an earlier one. It shows whether the run has been deleted since.
  };

  Begun highest(const std::string& run, const Participant& me) const;
  void note(const std::string& run, const Participant& me, Begun begun) const;
  void forget(const std::string& run, const Participant& me) const;
  /// Empty if it has not restarted. That of a lone rank is 0.
  std::optional<commit::MeetingId> ticket(const std::string& run, const Participant& me) const;
  void note_ticket(const std::string& run, const Participant& me, commit::MeetingId ticket) const;

 private:
  std::string cluster_;
};

}  // namespace cairn::client
