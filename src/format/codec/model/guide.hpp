// Where one variable surprises its stencil, others often do so in proportion, as an energy does with its
// density. So a multiple of one earlier variable's residual may be added to each prediction.
#pragma once

#include <algorithm>

#include "format/codec/model/samples.hpp"
#include "format/codec/model/stencil.hpp"

namespace cairn::format::codec {

struct Guide {
  static constexpr int back_bits = 3;
  static constexpr std::size_t most_back = (1 << back_bits) - 1;

  std::size_t back = 0;  ///< In variables. 0 if there is no guide.
  float weight = 0;
};

template <class Stream>
void code_guide(Stream& stream, std::size_t variable, Guide& guide) {
  guide.back = stream.bits(guide.back, Guide::back_bits);
  if (guide.back > variable) fail(Errc::corrupt, "a frame has an impossible guide");
  if (guide.back == 0) return;
  guide.weight = std::bit_cast<float>(
      static_cast<std::uint32_t>(stream.bits(std::bit_cast<std::uint32_t>(guide.weight), 32)));
}

/// `values` is the variable's first, and `residuals` is where its own will go, after those of the others.
template <class T>
Guide fit_guide(const Cube& cube, std::size_t variable, const Bits<T>* values, const T* residuals,
                const Kernel& kernel) {
  constexpr std::size_t samples = 128;
  if (variable == 0 || cube.cells() < 32 * samples) return {};
  std::array<std::size_t, samples> cells;
  std::array<double, samples> own, other;
  double own_sum = 0;
  for (std::size_t i = 0; i < samples; ++i) {
    const Bits<T>* const at = values + (cells[i] = sample_cell(cube, i));
    own[i] = get<T>(at) - kernel.left * get<T>(at - 1) - kernel.second_left * get<T>(at - 2);
    for (const auto& [distance, weight] : kernel.terms) own[i] -= weight * get<T>(at - distance);
    own_sum += std::abs(own[i]);
  }
  Guide best;
  double best_share = 0.15;  // Of the squared error. Less may be chance.
  for (std::size_t back = 1; back <= std::min(variable, Guide::most_back); ++back) {
    double other_sum = 0;
    for (std::size_t i = 0; i < samples; ++i)
      other_sum += std::abs(other[i] = *(residuals + cells[i] - back * cube.cells()));
    const double scale = own_sum / other_sum;
    if (!std::isnormal(scale)) continue;
    // Least squares, in which each cell counts alike however rough its place is.
    double owns = 0, others = 0, both = 0;
    std::size_t counted = 0;
    for (std::size_t i = 0; i < samples; ++i) {
      if (own[i] == 0) continue;
      const double inverse = 1 / (std::abs(own[i]) + std::abs(other[i] * scale));
      const double a = own[i] * inverse, b = other[i] * scale * inverse;
      owns += a * a, others += b * b, both += a * b, ++counted;
    }
    const double share = both * both / (owns * others);
    const double weight = both / others * scale;
    if (counted < samples / 2 || !(share > best_share && std::abs(weight) < FLT_MAX)) continue;
    best_share = share;
    best = {back, static_cast<float>(weight)};
  }
  return best;
}

}  // namespace cairn::format::codec
