// The entries of a version on a base: what its writers put, over what they left of the base's.
#pragma once

#include <cstdint>

#include "format/sorted_run.hpp"

namespace cairn::format {

/// A writer's entry with an empty value erases the base's entry of that key. One with the key
/// extent_key(key, 0) erases all of that block's extents. No erasure reaches an index.
class Overlay final : public Cursor {
 public:
  /// `base` may be null. Those of its keys that start with one of `erased_prefixes` are left out. A key that
  /// several writers put comes once for each.
  Overlay(std::unique_ptr<Cursor> written, std::unique_ptr<Cursor> base,
          const std::vector<std::string>& erased_prefixes);

  bool next() override;
  std::string_view key() const override { return current_->key(); }
  std::string_view value() const override { return current_->value(); }

  bool inherited() const { return current_ == base_.get(); }
  /// How many of the writers' entries it has passed, erasures included.
  std::uint64_t written_entries() const { return written_entries_; }

 private:
  void step_written();
  void step_base();
  bool under_erased_prefix(std::string_view key) const;

  std::unique_ptr<Cursor> written_;  ///< These are null at their ends.
  std::unique_ptr<Cursor> base_;
  std::vector<std::string> prefixes_;  ///< Sorted, and none starts with another.
  Cursor* current_ = nullptr;
  std::uint64_t written_entries_ = 0;
};

}  // namespace cairn::format
