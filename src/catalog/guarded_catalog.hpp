#pragma once

#include <memory>

#include "base/config.hpp"
#include "catalog/bulletin.hpp"
#include "catalog/catalog.hpp"

namespace cairn::catalog {

/// A handle on whichever catalog the bulletin names. It must not outlive its arguments.
std::unique_ptr<Catalog> open_guarded(const ClusterConfig& config, const AddressBook& book, NodeId self,
                                      Bulletin& bulletin);

/// How many records to ask for after a page of so many records and bytes. A reply must come within seconds,
/// and a record may have 20 bytes or 300,000.
std::size_t next_page(std::size_t records, std::size_t bytes);

}  // namespace cairn::catalog
