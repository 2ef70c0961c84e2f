// The record that an imported catalog holds until the old members have been compared.
#pragma once

#include "upgrade/old_catalog.hpp"

namespace cairn::upgrade {

constexpr std::string_view pending_key = "upgrade";

/// Describes the member that the catalog was imported from.
struct Pending {
  Incarnation incarnation = 0;
  LogPosition end;
  WriteNumber last_write;
  std::vector<NodeId> voters;
};

}  // namespace cairn::upgrade
