// A disk in memory that fills, fails, stalls and loses power.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "store/disk.hpp"

namespace cairn::store {

enum class Op : std::uint8_t { open, read, write, truncate, sync, remove, rename, sync_folder };

class FakeDisk final : public Disk {
 public:
  using Bytes = std::vector<std::byte>;
  /// Runs before each operation, with no lock held. It may block. Returns an errno value, or 0.
  /// A write that it fails is torn, and a sync that it fails never makes those bytes durable.
  using Hook = std::function<int(Op, const std::string& name)>;

  void set_hook(Hook hook);
  /// Writes beyond this total give ENOSPC. A quota does not show in free_bytes.
  void set_limit(std::uint64_t bytes, bool quota = false);

  /// What a restart would find if the power failed now: each unsynced sector, size and name is kept or lost
  /// on its own.
  std::shared_ptr<FakeDisk> after_power_cut(std::mt19937_64& random) const;
  /// The same, with everything unsynced lost.
  std::shared_ptr<FakeDisk> durable_part() const;
  /// What a restart would find if the process died now.
  std::shared_ptr<FakeDisk> after_crash() const;

  /// Changes a file's bytes, durably, behind the store's back.
  void edit(const std::string& name, const std::function<void(Bytes&)>& change);
  std::vector<std::string> names_ending(std::string_view suffix);
  std::uint64_t total_bytes() const;
  std::uint64_t peak_bytes() const;
  std::size_t count(Op op) const { return counts_[static_cast<std::size_t>(op)]; }
  std::uint64_t bytes_read() const { return bytes_read_; }
  int peak_handles() const;

  std::unique_ptr<Handle> open(const std::string& name, Access access) override;
  void remove(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  std::vector<std::string> list() override;
  void sync_folder() override;
  std::uint64_t folder_stamp() override;
  std::uint64_t free_bytes() override;

 private:
  class FakeHandle;
  struct Node {
    Bytes bytes;
    Bytes durable;
    /// The pages that a failed sync left. No sync makes one durable unless it is written again.
    std::set<std::uint64_t> doomed;
  };
  using Names = std::map<std::string, std::shared_ptr<Node>>;

  int begin(Op op, const std::string& name);
  void check(Op op, const std::string& name);
  std::shared_ptr<FakeDisk> survivors(const std::function<bool()>& keeps) const;

  mutable std::mutex mutex_;
  Hook hook_;
  Names names_;
  Names durable_names_;
  std::uint64_t stamp_ = 0;
  std::uint64_t limit_ = std::uint64_t{1} << 60;
  bool quota_ = false;
  std::uint64_t total_ = 0;
  std::uint64_t peak_ = 0;
  int handles_ = 0;
  int peak_handles_ = 0;
  std::array<std::atomic<std::size_t>, 8> counts_{};
  std::atomic<std::uint64_t> bytes_read_ = 0;
};

}  // namespace cairn::store
