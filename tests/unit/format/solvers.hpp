// Made-up boxes whose variables follow from each other, as those of solvers do.
#pragma once

#include <algorithm>
#include <bit>
#include <functional>
#include <limits>

#include "format/codec/model/cube.hpp"
#include "unit/format/samples.hpp"

namespace cairn::format::samples {

/// Variables on a cube of cells, added one at a time.
template <class T>
class Box {
 public:
  explicit Box(std::size_t side) : side(side), cells(side * side * side) {}

  /// A smooth field about `mean`, with noise of a thousandth.
  Box& wave(double mean = 3) {
    const double x = 1 + 3 * uniform(), y = 1 + 3 * uniform(), z = 1 + 3 * uniform();
    const auto at = [this](std::size_t cell) { return static_cast<double>(cell % side) / side; };
    return add([&](std::size_t i) {
      return mean + std::sin(x * at(i) + y * at(i / side) + z * at(i / side / side)) + uniform() / 1000;
    });
  }

  Box& add(const std::function<double(std::size_t)>& value) {
    for (std::size_t cell = 0; cell < cells; ++cell) values.push_back(static_cast<T>(value(cell)));
    return *this;
  }

  T operator()(std::size_t variable, std::size_t cell) const { return values[variable * cells + cell]; }
  Block block() const { return block_of(values, {values.size() / cells, side, side, side}); }

  const std::size_t side;
  const std::size_t cells;
  std::vector<T> values;

 private:
  double uniform() { return static_cast<double>(random_() >> 11) * 0x1p-53; }

  std::mt19937_64 random_{1};
};

/// Density, momenta and energy, then the pressure, temperature and norm that follow from them.
template <class T>
Block gas(std::size_t side) {
  Box<T> u(side);
  u.wave().wave(0).wave(0).wave(0).wave(9);
  u.add([&](std::size_t i) {
    return T(0.4) *
           (u(4, i) - T(0.5) * (u(1, i) * u(1, i) + u(2, i) * u(2, i) + u(3, i) * u(3, i)) / u(0, i));
  });
  u.add([&](std::size_t i) { return u(5, i) / (u(0, i) * T(287.1)); });
  u.add([&](std::size_t i) { return std::sqrt(u(1, i) * u(1, i) + u(2, i) * u(2, i) + u(3, i) * u(3, i)); });
  return u.block();
}

/// A staggered field without divergence, a copy of one component, and one that two materials scale.
template <class T>
Block staggered(std::size_t side) {
  Box<T> u(side);
  u.wave().wave();
  u.add([&](std::size_t i) -> T {
    if (i % side == 0 || i < side * side) return 1;
    return u(2, i - 1) - (u(0, i) - u(0, i - side * side)) - (u(1, i) - u(1, i - side));
  });
  u.add([&](std::size_t i) { return u(0, i); });
  u.add([&](std::size_t i) { return u(1, i) / (i % side < side / 2 ? T(12) : T(2.25)); });
  return u.block();
}

/// Fields that are constant or linear along each axis in turn, as in ghost cells, and one that is zero.
template <class T>
Block ghosts(std::size_t side) {
  Box<T> u(side);
  u.wave();
  const std::size_t steps[] = {1, side, side * side};
  for (const std::size_t a : steps) u.add([&](std::size_t i) { return u(0, i - i / a % 2 * a) + i / 7 % 2; });
  for (const std::size_t a : steps)
    u.add([&](std::size_t i) { return u(0, u.cells - 1 - i + i / a % 2 * a); });
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::size_t a = steps[axis], b = steps[(axis + 1) % 3];
    u.add([&](std::size_t i) { return u(0, i - i / a % 2 * a) + u(0, i - i / b % 2 * b); });
  }
  return u.add([](std::size_t) { return 0; }).block();
}

/// Subnormal and huge fields, and related ones that are strewn with NaNs of all kinds, infinities and zeros.
template <class T>
Block extremes(std::size_t side) {
  using Limits = std::numeric_limits<T>;
  using U = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;
  Box<T> u(side);
  u.wave(0).wave();
  u.add([&](std::size_t i) { return u(0, i) * Limits::min(); });
  u.add([&](std::size_t i) { return u(1, u.cells - 1 - i) * (Limits::max() / 4); });
  u.add([&](std::size_t i) { return u(2, i) / u(1, i); });
  const auto infinity = std::bit_cast<U>(Limits::infinity());
  std::mt19937_64 random(2);
  for (std::size_t i = 0; i < u.values.size() / 40; ++i) {
    const U sign = static_cast<U>(random()) & std::bit_cast<U>(T(-0.0));
    const U odd[] = {infinity, infinity | 1, static_cast<U>(infinity | random()), 0, 1, infinity - 1};
    u.values[random() % u.values.size()] = std::bit_cast<T>(sign | odd[i % std::size(odd)]);
  }
  return u.block();
}

/// The same values, with the variables of each cell together.
inline Block interleaved(const Block& block) {
  const std::size_t width = size_of(block.layout.type), variables = block.layout.shape[0];
  const std::size_t cells = block.bytes.size() / width / variables;
  Block turned{{}, block.layout};
  std::ranges::rotate(turned.layout.shape, turned.layout.shape.begin() + 1);
  for (std::size_t i = 0; i < cells * variables; ++i)
    turned.bytes.append(block.bytes, (i % variables * cells + i / variables) * width, width);
  return turned;
}

inline codec::Cube cube_of(const Block& block) {
  const auto extent = [&](std::size_t axis) { return static_cast<std::uint32_t>(block.layout.shape[axis]); };
  return {static_cast<std::uint8_t>(size_of(block.layout.type)),
          0,
          static_cast<std::uint8_t>(extent(0)),
          extent(1),
          extent(2),
          extent(3)};
}

/// Two variables with opposite noise, too coarse for a formula to pass for exact.
template <class T>
Block guided(std::size_t side) {
  const std::size_t cells = side * side * side;
  std::vector<T> values(2 * cells);
  std::mt19937_64 random(1);
  for (std::size_t i = 0; i < cells; ++i) {
    constexpr int noise_bits = sizeof(T) == 8 ? 38 : 16;
    const T noise = static_cast<T>(random() >> (64 - noise_bits)) * std::numeric_limits<T>::epsilon();
    values[i] = 1 + noise;
    values[cells + i] = T(1.75) - noise;
  }
  Block block = block_of(values);
  block.layout.shape = {2, side, side, side};
  return block;
}

}  // namespace cairn::format::samples
