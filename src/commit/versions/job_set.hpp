// Tells whose an open version is. Users choose their tokens, so a token alone does not name a job.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// Only rank 0 gives its login name, so a run that has none yet may be any login's.
inline bool same_login(std::string_view a, std::string_view b) { return a == b || a.empty() || b.empty(); }

inline bool same_user(const Ledger::Run::User& a, const Ledger::Run::User& b) {
  return a.first == b.first && same_login(a.second, b.second);
}

inline bool same_user(const Ledger& ledger, const Record& a, const Record& b) {
  return same_user(ledger.run(a.run).user(), ledger.run(b.run).user());
}

inline bool same_job(const Ledger& ledger, const Record& a, const Record& b) {
  return a.job == b.job && same_user(ledger, a, b);
}

/// The jobs of some open versions.
class JobSet {
 public:
  explicit JobSet(const Ledger& ledger) : ledger_(ledger) {}

  void insert(const Record& record) {
    const auto [credential, login] = ledger_.run(record.run).user();
    logins_[{record.job, credential}].insert(login);
  }
  bool contains(const Record& record) const {
    if (logins_.empty()) return false;
    const auto [credential, login] = ledger_.run(record.run).user();
    const auto found = logins_.find({record.job, credential});
    return found != logins_.end() && std::ranges::any_of(found->second, std::bind_front(same_login, login));
  }

 private:
  const Ledger& ledger_;
  /// By token and credential.
  std::map<std::pair<std::string_view, std::string_view>, std::set<std::string_view>> logins_;
};

}  // namespace cairn::commit
