// How a variable follows from values that come before it: a small program for a stack. The format knows no
// physics, so a writer may learn to find more relations with no change to the readers.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cmath>

#include "base/result.hpp"
#include "format/codec/model/cube.hpp"
#include "format/codec/model/streams.hpp"

namespace cairn::format::codec {

enum class Operation : std::uint8_t { load, constant, add, subtract, multiply, divide, root };

struct Formula {
  static constexpr int count_bits = 6;
  static constexpr std::size_t most_steps = (1 << count_bits) - 1;

  struct Step {
    Operation operation = Operation::load;
    std::uint64_t operand = 0;  ///< How many values back to load, or the bits of a constant.
  };

  boost::container::static_vector<Step, most_steps> steps;  ///< With none, the result is zero.
  bool adds_left = false;  ///< The cell before is added to the result. No step may load from its own row.
};

/// The result for eight cells. `load` gives the values at a distance before them.
template <class T, class Load>
CAIRN_KERNEL inline Vector<T> evaluate(const Formula& formula, const Load& load) {
  Vector<T> stack[Formula::most_steps];
  Vector<T>* below = stack;
  Vector<T> top{};
  for (const auto& [operation, operand] : formula.steps) {
    switch (operation) {
      case Operation::load:
        *below++ = top;
        top = load(operand);
        break;
      case Operation::constant:
        *below++ = top;
        top = (Vector<T>)(Vector<Bits<T>>{} + static_cast<Bits<T>>(operand));
        break;
      case Operation::add:
        top = *--below + top;
        break;
      case Operation::subtract:
        top = *--below - top;
        break;
      case Operation::multiply:
        top = *--below * top;
        break;
      case Operation::divide:
        top = *--below / top;
        break;
      case Operation::root:
        for (std::size_t lane = 0; lane < lanes; ++lane) top[lane] = std::sqrt(top[lane]);
    }
  }
  return top;
}

/// Whether a formula of this variable may load from so far back.
constexpr bool within_reach(const Cube& cube, std::size_t variable, std::uint64_t distance) {
  return distance >= cube.columns && distance <= variable * cube.cells() + cube.margin();
}

template <class Stream>
void code_formula(Stream& stream, const Cube& cube, std::size_t variable, Formula& formula) {
  constexpr int operation_bits = 4;
  constexpr int distance_bits = 24;
  formula.steps.resize(stream.bits(formula.steps.size(), Formula::count_bits));
  formula.adds_left = stream.bits(formula.adds_left, 1);
  int depth = 0;
  for (auto& [operation, operand] : formula.steps) {
    operation = static_cast<Operation>(stream.bits(static_cast<unsigned>(operation), operation_bits));
    if (operation > Operation::root)
      fail(Errc::refused, "a frame uses a formula that this Cairn does not know: upgrade it");
    if (operation == Operation::load) operand = stream.bits(operand, distance_bits);
    if (operation == Operation::constant) {
      const std::uint64_t low = stream.bits(operand, 32);
      operand = low | stream.bits(operand >> 32, 8 * cube.width - 32) << 32;
    }
    depth += operation <= Operation::constant ? 1 : operation == Operation::root ? 0 : -1;
    if (depth < 1 || (operation == Operation::load && !within_reach(cube, variable, operand)))
      fail(Errc::corrupt, "a frame has an impossible formula");
  }
}

/// The formula that saves most on a sample of the cells, or an empty one. `values` is the variable's first.
/// It must save `least_share` of their bits.
template <class T>
Formula find_formula(const Cube& cube, std::size_t variable, const Bits<T>* values, Isa isa,
                     double least_share = 0);

/// A formula that misses by more bits is of no use: its error is not just that of rounding.
template <class T>
constexpr int formula_miss_bits = sizeof(T) == 8 ? 32 : 10;

}  // namespace cairn::format::codec
