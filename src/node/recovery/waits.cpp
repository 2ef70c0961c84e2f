#include "node/recovery/waits.hpp"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/result.hpp"
#include "base/text.hpp"
#include "base/units.hpp"

namespace cairn::node {
namespace {

Millis wait_from(const char* variable, Millis usual) {
  const char* text = std::getenv(variable);
  if (text == nullptr || *text == '\0') return usual;
  auto wait = attempt([&] { return parse_duration(text); });
  if (!wait.ok() || wait.value() < 100ms || wait.value() > std::chrono::hours(1))
    fail(Errc::invalid, "{} is {}; it takes a time from 100ms to 1h", variable, quote(text));
  spdlog::info("{} makes a recovery wait {} in place of {}", variable, format_duration(wait.value()),
               format_duration(usual));
  return wait.value();
}

}  // namespace

RecoveryWaits RecoveryWaits::from_environment() {
  const RecoveryWaits usual;
  return {wait_from("CAIRN_CATALOG_WAIT", usual.catalog), wait_from("CAIRN_VETO_WAIT", usual.veto)};
}

}  // namespace cairn::node
