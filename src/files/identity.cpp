#include "files/identity.hpp"

#include "base/result.hpp"
#include "base/text.hpp"
#include "base/units.hpp"

namespace cairn::files {

std::string identity_of(const Version& version) {
  return fmt::format("{} {}", version.id(), version.info().times.opened.count());
}

Version open_identified(const Run& run, const std::string& identity) {
  Version version = run.open(parse_unsigned(identity.substr(0, identity.find(' ')), "a version's ID"));
  if (identity_of(version) == identity) return version;
  fail(Errc::refused, "version {} of run {} has been written anew meanwhile; run the command again",
       version.id(), quote(run.name()));
}

}  // namespace cairn::files
