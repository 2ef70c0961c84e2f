// A replica's store in memory. Stands for the one in SQLite.
#pragma once

#include <functional>
#include <memory>

#include "catalog/store.hpp"
#include "catalog/witness.hpp"

namespace cairn::sim {

/// What has been synced. A copy of it is an old disk.
struct CatalogDisk {
  catalog::Durable state;
  std::shared_ptr<const catalog::Records> records = std::make_shared<catalog::Records>();
};

void apply_changes(std::span<const catalog::Change> changes, catalog::Records& records);

/// Stands for the file in the host's memory. A reboot empties it.
struct MemoryWitness final : catalog::Witness {
  std::optional<catalog::Remembered> recall() const override { return kept; }
  void keep(const catalog::Remembered& states) override { kept = states; }

  std::optional<catalog::Remembered> kept;
};

class MemoryStore final : public catalog::Store {
 public:
  /// Makes that the disk's contents, or throws, or both.
  using Sync = std::function<void(CatalogDisk)>;

  MemoryStore(const CatalogDisk& disk, Sync sync) : disk_(disk), sync_(std::move(sync)) {}

  const catalog::Durable& state() const override { return disk_.state; }
  catalog::Page read(const std::string& from, std::size_t bytes) override;
  void save(const catalog::Durable& state, std::span<const catalog::Change> changes) override;
  void stage(bool anew, std::span<const catalog::Change> changes) override;
  void install(const catalog::Durable& state) override;

 private:
  const CatalogDisk& disk_;
  Sync sync_;
  std::optional<catalog::Records> staged_;
};

}  // namespace cairn::sim
