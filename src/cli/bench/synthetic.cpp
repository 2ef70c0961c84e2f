// The sources that compute their bytes. They use integers only, so that all hosts agree on every bit.
#include <bit>
#include <cstring>

#include "base/ids.hpp"
#include "cli/bench/source.hpp"

namespace cairn::cli::bench {
namespace {

/// The sizes of box, in doubles, that one version is made of.
std::vector<std::uint64_t> box_cells(const Plan& plan) {
  if (plan.block_size != 0) return {plan.block_size / 8};
  // Every power of two from 4 KiB up, as far as still leaves each rank several blocks.
  const std::uint64_t most = std::clamp<std::uint64_t>(plan.bytes / plan.ranks / 16, 64, 16 * MiB);
  const unsigned top = std::bit_width(most / 16);
  const unsigned sizes = top > 9 ? top - 8 : 1;
  std::vector<std::uint64_t> cells;
  for (unsigned i = 0; i < 4 * sizes; ++i) {
    const std::uint64_t eighths = 8 - i / sizes;
    cells.push_back((std::uint64_t{1} << (top - i % sizes)) / 8 * eighths);
  }
  cells.push_back(0);
  return cells;
}

/// The largest divisor of `count` whose power does not exceed it.
std::uint64_t edge_of(std::uint64_t count, unsigned power) {
  std::uint64_t edge = 1;
  for (std::uint64_t next = 2; next * next * (power == 3 ? next : 1) <= count; ++next) {
    if (count % next == 0) edge = next;
  }
  return edge;
}

class Random final : public Source {
 public:
  explicit Random(const Plan& plan) {
    for (const std::uint64_t cells : box_cells(plan)) {
      // Mixed sizes are not all whole words.
      const std::uint64_t mixed = cells == 0 ? 0 : cells * 8 + forms_.size() % 8;
      forms_.push_back({plan.block_size != 0 ? plan.block_size : mixed, {}});
    }
  }

  void fill(std::size_t, std::uint64_t salt, std::uint64_t offset, ByteSpan out) const override {
    std::uint64_t counter = mix(salt) + offset / 8;
    std::size_t at = 0;
    for (; at + 8 <= out.size(); at += 8) {
      const std::uint64_t word = mix(counter++);
      std::memcpy(&out[at], &word, 8);
    }
    const std::uint64_t tail = mix(counter);
    if (at < out.size()) std::memcpy(&out[at], &tail, out.size() - at);
  }
};

class Field final : public Source {
 public:
  explicit Field(const Plan& plan) {
    for (const std::uint64_t cells : box_cells(plan)) {
      const std::uint64_t z = edge_of(cells, 3);
      const std::uint64_t y = edge_of(cells / z, 2);
      forms_.push_back({cells * 8, {Type::f64, {z, y, cells / z / y}}});
    }
  }

  void fill(std::size_t form, std::uint64_t salt, std::uint64_t offset, ByteSpan out) const override {
    const auto& shape = forms_[form].layout.shape;
    const std::uint64_t box = mix(salt);
    // Noise of about 1e-5 to 1e-3 of the value: some regions of a flow are rougher than others.
    const unsigned noise_bits = 36 + (box >> 48) % 8;
    std::uint64_t cell = offset / 8;
    for (std::size_t at = 0; at < out.size();) {
      const std::uint64_t row = cell / shape[2];
      const std::uint64_t along_y = wave(row % shape[1] + (box >> 8));
      const std::uint64_t along_z = wave(row / shape[1] + (box >> 16));
      for (std::uint64_t x = cell % shape[2]; x < shape[2] && at < out.size(); ++x, ++cell, at += 8) {
        const std::uint64_t smooth = wave(x + box) * (along_y + along_z) + along_y * along_z;
        const std::uint64_t noise = mix(box + cell) >> (64 - noise_bits);
        const std::uint64_t bits = std::bit_cast<std::uint64_t>(1.0) + (smooth << 20) + noise;
        std::memcpy(&out[at], &bits, 8);
      }
    }
  }

 private:
  /// Two parabolas that pass for a sine: from 0 to 2^15, with a period of 512 cells.
  static std::uint64_t wave(std::uint64_t position) {
    const std::uint64_t phase = position % 256;
    const std::uint64_t arch = phase * (256 - phase);
    return position % 512 < 256 ? 16384 + arch : 16384 - arch;
  }
};

}  // namespace

std::unique_ptr<Source> random_source(const Plan& plan) { return std::make_unique<Random>(plan); }
std::unique_ptr<Source> field_source(const Plan& plan) { return std::make_unique<Field>(plan); }

}  // namespace cairn::cli::bench
