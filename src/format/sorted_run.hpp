// Sorted lists of index entries, as writers send them and nodes merge them. Keys compare as unsigned
// bytes. A run holds only how each key and value differ from the last, and can be sent as it is.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "format/prefix.hpp"

namespace cairn::format {

/// Walks entries in key order. Views stay valid until the next call of next.
class Cursor {
 public:
  virtual ~Cursor() = default;
  /// Moves to the first entry, then to each later one. False at the end. Throws Corrupt on bad bytes.
  virtual bool next() = 0;
  virtual std::string_view key() const = 0;
  virtual std::string_view value() const = 0;
};

/// Takes keys in order, or throws Invalid. Equal keys are kept.
class RunBuilder {
 public:
  void add(std::string_view key, std::string_view value);
  std::size_t bytes() const { return bytes_.size(); }
  /// What it would take if no value shared bytes with another, as after a merge none may.
  std::size_t full_bytes() const { return bytes_.size() + spared_bytes_; }
  /// Returns the run and starts a new one. A run with no entries is an empty string.
  std::string finish();

 private:
  GrowingText bytes_;
  GrowingText last_key_;
  GrowingText last_value_;
  std::size_t spared_bytes_ = 0;
};

/// A cursor over one run, which it owns or which must outlive it.
std::unique_ptr<Cursor> read_run(std::string run);
std::unique_ptr<Cursor> view_run(std::string_view run);

/// All entries of all `inputs` in key order. Equal keys are kept, in the order of their inputs.
std::unique_ptr<Cursor> merge(std::vector<std::unique_ptr<Cursor>> inputs);

}  // namespace cairn::format
