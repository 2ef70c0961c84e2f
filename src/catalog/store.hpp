// A replica's disk.
#pragma once

#include <span>

#include "catalog/messages.hpp"

namespace cairn::catalog {

/// After any exception the store and its replica must be dropped, which ends their life.
class Store {
 public:
  virtual ~Store() = default;

  virtual const Durable& state() const = 0;
  /// The records with keys from `from` on: at least one if there is any, and then as many as fit.
  virtual Page read(const std::string& from, std::size_t bytes) = 0;

  /// Stores the state and applies the changes in order. It is atomic, and durable on return.
  virtual void save(const Durable& state, std::span<const Change> changes) = 0;
  /// Applies the changes to a second set of records, which it first empties if `anew`.
  virtual void stage(bool anew, std::span<const Change> changes) = 0;
  /// Stores the state, and replaces the records by the staged ones. It is atomic, and durable on return.
  virtual void install(const Durable& state) = 0;
};

}  // namespace cairn::catalog
