// Complex numbers as all their real parts and then all their imaginary ones, so that neighbours are alike.
#pragma once

#include <cairn/element.hpp>

#include <cstring>

#include "base/buffer.hpp"

namespace cairn::format::codec {

template <std::size_t Width, bool Joins>
void move_parts(ByteView from, ByteSpan to) {
  const std::size_t half = from.size() / 2;
  for (std::size_t at = 0; at < half; at += Width) {
    for (std::size_t part = 0; part < 2; ++part) {
      const std::size_t joined = 2 * at + part * Width;
      const std::size_t apart = at + part * half;
      std::memcpy(to.data() + (Joins ? joined : apart), from.data() + (Joins ? apart : joined), Width);
    }
  }
}

inline void split_parts(ByteView numbers, Type type, ByteSpan parts) {
  type == Type::c64 ? move_parts<4, false>(numbers, parts) : move_parts<8, false>(numbers, parts);
}

inline void join_parts(ByteView parts, Type type, ByteSpan numbers) {
  type == Type::c64 ? move_parts<4, true>(parts, numbers) : move_parts<8, true>(parts, numbers);
}

}  // namespace cairn::format::codec
