// The arithmetic of the modelled codec. It gives the same bits everywhere, since every operation is one of
// IEEE 754's, rounded to nearest by itself, and no NaN that it makes is ever looked into.
#pragma once

#include <cfenv>
#include <cfloat>
#include <limits>

#include "format/codec/simd.hpp"

// The build also forbids fused multiplications, which no macro reveals. The stored samples would.
#if defined(__FAST_MATH__) || __FINITE_MATH_ONLY__ || FLT_EVAL_METHOD != 0
#error "The stored format needs strict IEEE arithmetic"
#endif

namespace cairn::format::codec {

/// Sets the thread's rounding, flushing and traps to the defaults, and later puts them and its flags back.
class DefaultArithmetic {
 public:
  DefaultArithmetic() {
    std::fegetenv(&hosts_);
    std::fesetenv(FE_DFL_ENV);
  }
  DefaultArithmetic(const DefaultArithmetic&) = delete;
  ~DefaultArithmetic() { std::fesetenv(&hosts_); }

 private:
  std::fenv_t hosts_;
};

/// Values are held as their bits, so that no NaN changes on its way.
template <class T>
using Bits = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;

template <class T>
constexpr int fraction_bits = std::numeric_limits<T>::digits - 1;
template <class T>
constexpr int exponent_bits = bits_of<T> - 1 - fraction_bits<T>;

template <class U>
CAIRN_KERNEL constexpr U low_bits(U value, int count) {
  return value & ((U{1} << count) - 1);
}

template <class T>
CAIRN_KERNEL inline int exponent_of(Bits<T> value) {
  return low_bits(value >> fraction_bits<T>, exponent_bits<T>);
}

/// The bits of a prediction, which counts as zero unless it is finite.
template <class T>
CAIRN_KERNEL inline Bits<T> settled(T value) {
  const auto bits = std::bit_cast<Bits<T>>(value);
  if (exponent_of<T>(bits) == low_bits(~0U, exponent_bits<T>)) [[unlikely]]
    return 0;
  return bits;
}

// The rest take one U or a vector of them.

/// Numbers the floats in the order of their values. It is its own inverse.
template <class U, class V>
CAIRN_KERNEL inline V ranked(V bits) {
  return bits ^ (-(bits >> (bits_of<U> - 1)) >> 1);
}

/// Maps 0, -1, 1, -2 ... to 0, 1, 2, 3 ...
template <class U, class V>
CAIRN_KERNEL inline V zigzag(V number) {
  return number << 1 ^ -(number >> (bits_of<U> - 1));
}

template <class U>
CAIRN_KERNEL inline U unzigzag(U number) {
  return number >> 1 ^ -(number & 1);
}

/// By how many floats a prediction misses, with the sign in the lowest bit.
template <class U, class V>
CAIRN_KERNEL inline V miss_of(V value, V predicted) {
  return zigzag<U>(ranked<U>(value) - ranked<U>(predicted));
}

template <class U>
CAIRN_KERNEL inline U corrected(U predicted, U miss) {
  return ranked<U>(ranked<U>(predicted) + unzigzag(miss));
}

}  // namespace cairn::format::codec
