// Where the bytes of the benchmark's blocks come from.
#pragma once

#include <filesystem>
#include <memory>

#include "base/buffer.hpp"
#include "cli/bench/plan.hpp"

namespace cairn::cli::bench {

/// The size and layout of a block.
struct Form {
  std::uint64_t size = 0;
  Layout layout;
};

/// A version's blocks take the source's forms in turn, again and again.
class Source {
 public:
  virtual ~Source() = default;

  const std::vector<Form>& forms() const { return forms_; }
  /// Makes the bytes from `offset`, a multiple of 8, of a block with that form. They are the same on every
  /// host, and differ for each `salt`. `out` holds whole elements.
  virtual void fill(std::size_t form, std::uint64_t salt, std::uint64_t offset, ByteSpan out) const = 0;

 protected:
  std::vector<Form> forms_;
};

/// Bytes that do not compress.
std::unique_ptr<Source> random_source(const Plan& plan);
/// Boxes of doubles: smooth waves under noise.
std::unique_ptr<Source> field_source(const Plan& plan);
/// The arrays in the .npy files of the folder Plan::data. Throws Invalid if one is unusable.
std::unique_ptr<Source> npy_source(const Plan& plan);

}  // namespace cairn::cli::bench
