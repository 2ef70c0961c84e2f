#pragma once

#include <cairn/types.hpp>

namespace cairn::format {

/// Returns what `work` does for a zero of the C++ type that has the cell's form.
template <class Work>
auto with_cell_type(Type type, const Work& work) {
  switch (type) {
    case Type::bytes:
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
    case Type::f32:
      return work(float{});
    case Type::f64:
      break;
  }
  return work(double{});
}

}  // namespace cairn::format
