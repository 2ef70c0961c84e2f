#include "commit/protocol/deed.hpp"

#include <fmt/format.h>

#include "base/text.hpp"

namespace cairn::commit {

std::string describe(const Actor& actor) {
  std::string text;
  const auto add = [&](std::string_view label, const std::string& value) {
    if (!value.empty()) text += fmt::format("{}{} {}", text.empty() ? "" : ", ", label, quote(value));
  };
  add("credential", actor.credential);
  add("user", actor.user);
  add("host", actor.host);
  // What follows the ID only tells apart jobs that share it.
  add("batch job", actor.batch_job.substr(0, actor.batch_job.find(' ')));
  return text;
}

std::string name_job(const std::string& job, const Actor& actor) {
  const std::string known = describe(actor);
  return fmt::format("job {}{}", quote(job), known.empty() ? "" : " (" + known + ")");
}

}  // namespace cairn::commit
