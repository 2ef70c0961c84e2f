// How long a recovery waits for a catalog that may still be alive.
#pragma once

#include "archive/counter.hpp"

namespace cairn::node {

/// Longer waits suit a site whose failovers are slow. Shorter ones are for tests in which no old catalog can
/// answer: they save a fifth of the system tests' time, but let a recovery replace a catalog that would have
/// objected. See journal/ci.md.
struct RecoveryWaits {
  /// Long enough for a failover, a rejoin and a restart, so that a catalog which would come back is not
  /// replaced.
  Millis catalog = 20s;
  /// From a reservation to its verdict, so that a cluster which serves from this archive can make it void,
  /// and the lease of one that is paused ends.
  Millis veto = archive::takeover_wait;

  /// With CAIRN_CATALOG_WAIT and CAIRN_VETO_WAIT. Throws Invalid.
  static RecoveryWaits from_environment();
};

}  // namespace cairn::node
