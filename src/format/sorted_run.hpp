// Sorted lists of index entries, as writers send them and nodes merge them. Keys compare as unsigned
// bytes. A run is prefix-compressed bytes that can be sent as they are.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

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
  /// Returns the run and starts a new one. A run with no entries is an empty string.
  std::string finish();

 private:
  std::string bytes_;
  std::string last_key_;
};

/// A cursor over one run, which it owns or which must outlive it.
std::unique_ptr<Cursor> read_run(std::string run);
std::unique_ptr<Cursor> view_run(std::string_view run);

/// All entries of all `inputs` in key order. Equal keys are kept, in the order of their inputs.
std::unique_ptr<Cursor> merge(std::vector<std::unique_ptr<Cursor>> inputs);

}  // namespace cairn::format
