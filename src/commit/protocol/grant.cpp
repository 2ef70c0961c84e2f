#include "commit/protocol/grant.hpp"

#include <algorithm>
#include <array>

#include "base/text.hpp"
#include "commit/protocol/grave.hpp"
#include "commit/protocol/validate.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_patterns = 64;

}  // namespace

bool covers(std::string_view prefix, std::string_view run) {
  constexpr std::string_view separators = "/-_.:";
  if (!run.starts_with(prefix)) return false;
  return prefix.empty() || separators.find(prefix.back()) != std::string_view::npos ||
         run.size() == prefix.size() || run[prefix.size()] == '/';
}

std::string_view name_of(Access access) {
  return std::array{"read", "write", "administer"}.at(static_cast<std::size_t>(access));
}

WallTime wall_time() {
  return std::chrono::floor<WallTime>(std::chrono::system_clock::now().time_since_epoch());
}

bool Grant::all_runs() const { return std::ranges::count(prefixes, "") > 0; }

bool Grant::allows(Access wanted, std::string_view run) const {
  run = given_name(run);
  const auto begins = [&](const std::string& prefix) { return covers(prefix, run); };
  return wanted <= access && (std::ranges::count(runs, run) > 0 || std::ranges::any_of(prefixes, begins));
}

void Grant::demand(Access wanted) const {
  if (wanted > access)
    fail(Errc::refused, "credential {} may {}, but not {}", quote(name), name_of(access), name_of(wanted));
}

void Grant::demand(Access wanted, std::string_view run) const {
  if (!allows(wanted, run))
    fail(Errc::refused, "credential {} may not {} run {}", quote(name), name_of(wanted), quote(run));
}

void Grant::demand_unnamed(Access wanted, std::string_view run) const {
  demand(wanted);
  if (!allows(wanted, run)) fail(Errc::refused, "credential {} is not for that version's run", quote(name));
}

void Grant::demand_valid(WallTime now) const {
  if (revoked) fail(Errc::refused, "credential {} has been revoked", quote(name));
  if (expires && now >= *expires) fail(Errc::refused, "credential {} has expired", quote(name));
}

void Grant::demand_confirmed() const {
  if (!unconfirmed) return;
  fail(Errc::unavailable,
       "credential {} waits, as the store cannot tell whether it was revoked: after a restart until the "
       "archive answers, and after a recovery until the owner runs `cairn credential confirm`",
       quote(name));
}

void check(const Grant& grant) {
  if (grant.name.empty() || grant.name.size() > limits::run_name_bytes)
    fail(Errc::invalid, "a credential's name has 1 to {} bytes", limits::run_name_bytes);
  if (grant.id <= CredentialId::owner || grant.name == Grant::unlimited(CredentialId::owner).name)
    fail(Errc::invalid, "\"owner\" is the credential that the cluster began with; choose another name");
  if (grant.access > Access::administer) fail(Errc::invalid, "the access is read, write or administer");
  const std::size_t patterns = grant.runs.size() + grant.prefixes.size();
  if (patterns == 0 || patterns > most_patterns)
    fail(Errc::invalid, "a credential is for 1 to {} runs and prefixes, not {}", most_patterns, patterns);
  for (const std::string& run : grant.runs) check_run_name(run);
  for (const std::string& prefix : grant.prefixes) {
    if (!prefix.empty()) check_run_name(prefix);
  }
  if (grant.access == Access::administer && !grant.all_runs())
    fail(Errc::invalid, "an administrator can issue any credential, so it cannot be limited to some runs");
}

void refuse_unknown_credential() {
  fail(Errc::refused, "the catalog does not know this credential; ask an administrator for a new one");
}

}  // namespace cairn::commit
