#include "sim/simulation.hpp"

namespace cairn::sim {

Outcome Simulation::play(const std::function<void()>& scenario) {
  Outcome outcome;
  try {
    scenario();
  } catch (const Violation& violation) {
    outcome.violation = violation.what;
  } catch (const std::exception& error) {
    outcome.violation = fmt::format("an exception: {}", error.what());
  }
  if (!outcome.violation.empty()) trace("VIOLATION: {}", outcome.violation);
  counts["simulated seconds"] = now() / 1s;
  outcome.counts = counts;
  outcome.fingerprint = random.next();
  return outcome;
}

}  // namespace cairn::sim
