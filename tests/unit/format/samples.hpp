// Made-up blocks of the kinds that simulations save, for the codec's tests and its benchmark.
#pragma once

#include <cairn/types.hpp>

#include <array>
#include <cmath>
#include <random>
#include <string>
#include <vector>

#include "base/buffer.hpp"

namespace cairn::format::samples {

struct Block {
  std::string bytes;
  Layout layout;
};

template <class T>
Block block_of(const std::vector<T>& values, std::vector<std::uint64_t> shape = {}) {
  return {std::string(text_of(std::as_bytes(std::span(values)))), {type_of<T>(), std::move(shape)}};
}

inline Block untyped(const Block& block, std::size_t header_bytes = 0) {
  return {std::string(header_bytes, '#') + block.bytes, {}};
}

/// `value` gets x, y and z between 0 and 1.
template <class T, class Value>
Block cube(std::uint64_t side, Value value) {
  std::vector<T> values;
  values.reserve(side * side * side);
  const auto centre = [&](std::uint64_t cell) {
    return (static_cast<double>(cell % side) + 0.5) / static_cast<double>(side);
  };
  for (std::uint64_t i = 0; i < side * side * side; ++i) {
    values.push_back(static_cast<T>(value(centre(i), centre(i / side), centre(i / side / side))));
  }
  return block_of(values, {side, side, side});
}

/// A sum of random waves about `mean`. The shortest is some tens of cells long in a cube of 64.
template <class T>
Block waves(std::uint64_t side, double mean, double amplitude = 1) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> between(-10, 10);
  std::vector<std::array<double, 4>> all(6);
  for (auto& wave : all) wave = {between(random), between(random), between(random), between(random)};
  return cube<T>(side, [&](double x, double y, double z) {
    double sum = mean;
    for (const auto& [kx, ky, kz, phase] : all) sum += amplitude * std::sin(kx * x + ky * y + kz * z + phase);
    return sum;
  });
}

/// A small blast in a still, layered gas.
inline Block quiet(std::uint64_t side) {
  return cube<double>(side, [](double x, double y, double z) {
    const double distance = std::hypot(x - 0.41, y - 0.53, z - 0.47);
    return std::exp(-z) + (distance < 0.2 ? std::cos(7 * distance) : 0);
  });
}

template <class T>
Block gaussian(std::size_t count) {
  std::mt19937_64 random(2);
  std::normal_distribution<T> normal;
  std::vector<T> values(count);
  for (T& value : values) value = normal(random);
  return block_of(values);
}

/// Rows of doubles: an ID, a kind, a position near the last particle's, and a random velocity.
inline Block particles(std::uint64_t count) {
  std::mt19937_64 random(3);
  std::normal_distribution<double> normal;
  std::vector<double> values;
  for (std::uint64_t i = 0; i < count; ++i) {
    values.insert(values.end(), {static_cast<double>(1000 + i), static_cast<double>(1 + random() % 3)});
    for (const std::uint64_t cell : {i % 40, i / 40 % 40, i / 1600})
      values.push_back(1.7 * static_cast<double>(cell) + 0.1 * normal(random));
    for (int axis = 0; axis < 3; ++axis) values.push_back(normal(random));
    values.push_back(39.948);
  }
  return block_of(values, {count, 9});
}

/// Rising, with gaps.
template <class T>
Block ids(std::size_t count) {
  std::mt19937_64 random(4);
  std::vector<T> values(count);
  T last = 0;
  for (T& value : values) value = last += 1 + random() % 16;
  return block_of(values);
}

inline Block text(std::size_t size) {
  std::mt19937_64 random(5);
  std::string lines;
  while (lines.size() < size) {
    lines += "step " + std::to_string(lines.size() / 40) + " of level " + std::to_string(random() % 4) +
             " took " + std::to_string(random() % 1000) + " ms\n";
  }
  return {lines.substr(0, size), {}};
}

inline Block noise(std::size_t size, std::uint64_t seed = 6) {
  std::mt19937_64 random(seed);
  std::vector<std::uint64_t> words(size / 8 + 1);
  for (auto& word : words) word = random();
  return {block_of(words).bytes.substr(0, size), {}};
}

}  // namespace cairn::format::samples
