// The codec's loops are written once, on vectors of eight integers, and compiled for each instruction set.
// They use no floating point, so every set gives the same bytes whatever the thread's rounding mode.
#pragma once

#include <bit>
#include <climits>
#include <cstdint>
#include <cstring>
#include <type_traits>

// Functions that take or return vectors are always inlined, so their calling convention is never used.
#pragma GCC diagnostic ignored "-Wpsabi"

/// Everything that `with_isa` reaches must have this, or it is compiled only for the baseline.
#define CAIRN_KERNEL __attribute__((always_inline))

namespace cairn::format::codec {

/// Each includes those before it.
enum class Isa : std::uint8_t { baseline, avx2, avx512 };

#ifdef __x86_64__
inline Isa best_isa() {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2") ||
      !__builtin_cpu_supports("lzcnt")) {
    return Isa::baseline;
  }
  return __builtin_cpu_supports("x86-64-v4") ? Isa::avx512 : Isa::avx2;
}

template <class Work>
__attribute__((target("avx2,bmi2,lzcnt"))) auto with_avx2(const Work& work) {
  return work();
}

template <class Work>
__attribute__((target("avx512f,avx512cd,avx512vl,avx512bw,avx512dq,bmi2,lzcnt"))) auto with_avx512(
    const Work& work) {
  return work();
}

template <class Work>
auto with_isa(Isa isa, const Work& work) {
  if (isa == Isa::avx512) return with_avx512(work);
  return isa == Isa::avx2 ? with_avx2(work) : work();
}
#else
inline Isa best_isa() { return Isa::baseline; }

template <class Work>
auto with_isa(Isa, const Work& work) {
  return work();
}
#endif

/// Calls `work` with a zero of the unsigned type that has `width` bytes: 1, 2, 4 or 8.
template <class Work>
auto with_width(std::size_t width, const Work& work) {
  if (width == 8) return work(std::uint64_t{});
  if (width == 4) return work(std::uint32_t{});
  return width == 2 ? work(std::uint16_t{}) : work(std::uint8_t{});
}

constexpr std::size_t lanes = 8;

template <class U>
using Vector __attribute__((vector_size(lanes * sizeof(U)))) = U;

template <class U>
constexpr int bits_of = sizeof(U) * CHAR_BIT;

/// One number or a vector, at any alignment.
template <class T>
CAIRN_KERNEL inline T get(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
CAIRN_KERNEL inline void put(void* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

/// Of two numbers, or lane by lane.
template <class T>
CAIRN_KERNEL inline T least_of(T a, T b) {
  return a < b ? a : b;
}

template <class T>
CAIRN_KERNEL inline T greatest_of(T a, T b) {
  return a < b ? b : a;
}

#ifdef __clang__
template <class V>
CAIRN_KERNEL inline auto add_lanes(V value) {
  return __builtin_reduce_add(value);
}

template <class V>
CAIRN_KERNEL inline auto or_lanes(V value) {
  return __builtin_reduce_or(value);
}

/// Each lane's top bit, the first lane's lowest.
template <class U>
CAIRN_KERNEL inline std::uint8_t top_bits(Vector<U> value) {
  using Flags __attribute__((ext_vector_type(lanes))) = bool;
  return __builtin_bit_cast(std::uint8_t, __builtin_convertvector(value >> (bits_of<U> - 1) != 0, Flags));
}
#else
template <class V>
CAIRN_KERNEL inline auto add_lanes(V value) {
  auto total = value[0];
  for (std::size_t lane = 1; lane < sizeof value / sizeof total; ++lane) total += value[lane];
  return total;
}

template <class V>
CAIRN_KERNEL inline auto or_lanes(V value) {
  auto total = value[0];
  for (std::size_t lane = 1; lane < sizeof value / sizeof total; ++lane) total |= value[lane];
  return total;
}

template <class U>
CAIRN_KERNEL inline std::uint8_t top_bits(Vector<U> value) {
  return or_lanes(value >> (bits_of<U> - 1) << Vector<U>{0, 1, 2, 3, 4, 5, 6, 7});
}
#endif

/// Shifts right, copying the top bit.
template <class U>
CAIRN_KERNEL inline Vector<U> shift_signed(Vector<U> value, int count) {
  using Signed = std::make_signed_t<U>;
  return (Vector<U>)((Vector<Signed>)value >> static_cast<Signed>(count));
}

template <class U>
CAIRN_KERNEL inline Vector<U> bit_lengths(Vector<U> value) {
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < lanes; ++lane) value[lane] = __builtin_clzg(U{value[lane]}, bits_of<U>);
  return U{bits_of<U>} - value;
}

/// Maps 0, -1, 1, -2 ... to 0, 1, 2, 3 ..., taking no notice of the top bit.
template <class U>
CAIRN_KERNEL inline Vector<U> fold(Vector<U> residual) {
  const Vector<U> doubled = residual + residual;
  return doubled ^ shift_signed<U>(doubled, bits_of<U> - 1);
}

/// About how many bits each residual needs.
template <class U>
CAIRN_KERNEL inline Vector<U> cost_of(Vector<U> residual) {
  return bit_lengths<U>(fold<U>(residual));
}

template <class U>
CAIRN_KERNEL inline std::uint32_t sum_of(Vector<U> value) {
  return add_lanes(__builtin_convertvector(value, Vector<std::uint32_t>));
}

}  // namespace cairn::format::codec
