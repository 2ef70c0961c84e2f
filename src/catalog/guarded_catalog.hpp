#pragma once

#include <memory>

#include "base/config.hpp"
#include "catalog/bulletin.hpp"
#include "catalog/catalog.hpp"

namespace cairn::catalog {

/// A handle on whichever catalog the bulletin names. It must not outlive its arguments.
std::unique_ptr<Catalog> open_guarded(const ClusterConfig& config, const AddressBook& book, NodeId self,
                                      Bulletin& bulletin);

}  // namespace cairn::catalog
