#include "node/identity/archive_check.hpp"

#include <spdlog/spdlog.h>

#include "base/result.hpp"

namespace cairn::node {
namespace {

constexpr Millis retry_period = 5s;

}  // namespace

ArchiveCheck::ArchiveCheck(archive::Archive& archive)
    : thread_(start_thread([this, &archive](const std::stop_token& stop) { run(archive, stop); })) {}

void ArchiveCheck::run(archive::Archive& archive, const std::stop_token& stop) {
  for (bool more = true; more;) {
    const auto checked = attempt([&] { archive.check_server({.stop = stop}); });
    const std::string refused = checked.code() == Errc::refused ? checked.failure().message : "";
    if (!refused.empty() && refusal().empty()) spdlog::error("nothing can be persisted: {}", refused);
    {
      const std::lock_guard lock(mutex_);
      refusal_ = refused;
    }
    more = !checked.ok() && sleep_for(retry_period, stop);
  }
}

std::string ArchiveCheck::refusal() const {
  const std::lock_guard lock(mutex_);
  return refusal_;
}

}  // namespace cairn::node
