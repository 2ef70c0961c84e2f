#pragma once

#include <cairn/types.hpp>

#include "format/array/half.hpp"

namespace cairn::format {

/// Whether they are one type, or numbers that are held as bytes and bytes that may be those.
constexpr bool alike(Type one, Type other) {
  return one == other || held_as(one) == other || one == held_as(other);
}

/// Returns what `work` does for a zero of the C++ type that has the cell's form, or its parts' if complex.
template <class Work>
auto with_cell_type(Type type, const Work& work) {
  switch (type) {
    case Type::bytes:
    case Type::f16_bytes:
    case Type::f80_bytes:
    case Type::f128_bytes:
    case Type::i128_bytes:
    case Type::u128_bytes:
    case Type::boolean:
    case Type::u8:
      return work(std::uint8_t{});
    case Type::i8:
      return work(std::int8_t{});
    case Type::i16:
      return work(std::int16_t{});
    case Type::u16:
      return work(std::uint16_t{});
    case Type::i32:
      return work(std::int32_t{});
    case Type::u32:
      return work(std::uint32_t{});
    case Type::i64:
      return work(std::int64_t{});
    case Type::u64:
      return work(std::uint64_t{});
    case Type::f16:
      return work(Half{});
    case Type::c64:
    case Type::f32:
      return work(float{});
    case Type::c128:
    case Type::f64:
      break;
  }
  return work(double{});
}

}  // namespace cairn::format
