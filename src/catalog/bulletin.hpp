#pragma once

#include <mutex>

#include "catalog/rules.hpp"

namespace cairn::catalog {

/// What a keeper tells the node's catalog handles, and they it. Safe to use from many threads.
class Bulletin {
 public:
  Knowledge read() const {
    const std::lock_guard lock(mutex_);
    return knows_;
  }

  void post(Knowledge knows) {
    const std::lock_guard lock(mutex_);
    if (knows.roster.catalog == knows_.roster.catalog) knows.floor = std::max(knows.floor, knows_.floor);
    knows_ = std::move(knows);
  }

  void raise_floor(CatalogId catalog, std::uint64_t revision) {
    const std::lock_guard lock(mutex_);
    if (catalog == knows_.roster.catalog) knows_.floor = std::max(knows_.floor, revision);
  }

 private:
  mutable std::mutex mutex_;
  Knowledge knows_;
};

}  // namespace cairn::catalog
