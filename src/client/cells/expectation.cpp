#include "client/cells/expectation.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <span>
#include <utility>

#include "base/result.hpp"
#include "base/text.hpp"
#include "client/cells/cell_map.hpp"
#include "format/array/cell_type.hpp"

namespace cairn::client {
namespace {

bool is_real(Type type) { return parts_of(type) >= Type::f32 && parts_of(type) <= Type::f128_bytes; }

std::size_t number_bytes(Type type) {
  if (held_as(type) == type) return size_of(type);
  return type == Type::f16_bytes ? 2 : 16;
}

std::string elements(Type type) {
  if (type == Type::boolean) return "booleans";
  if (is_complex(type)) return "complex numbers of " + elements(parts_of(type));
  return fmt::format("{}{}-bit {}", type == Type::u128_bytes ? "unsigned " : "",
                     type == Type::f80_bytes ? 80 : 8 * number_bytes(type),
                     is_real(type) ? "reals" : "integers");
}

std::uint64_t check_loosely(const BlockRequest& request, Type type, std::uint64_t size) {
  if (!is_known(request.into.type))
    fail(Errc::invalid, "the place for {} has an unknown type", quote(request.key));
  std::size_t wanted = size_of(request.into.type);
  if (request.offset % wanted != 0)
    fail(Errc::invalid, "the offset {} in {} falls inside an element", request.offset, quote(request.key));
  for (const std::int64_t count : request.shape) {
    if (count < 0 || __builtin_mul_overflow(wanted, count, &wanted))
      fail(Errc::invalid, "the place for {} cannot have the shape {}", quote(request.key), request.shape);
  }
  const bool whole = request.match == BlockRequest::Match::size;
  check_expectation({request.key, request.offset, request.into.data, wanted, request.into.type, whole}, type,
                    size);
  return wanted;
}

/// The same block in its elements' parts, which lie along an added last dimension.
Layout in_parts(Layout layout) {
  const Type whole = std::exchange(layout.type, parts_of(layout.type));
  if (!layout.shape.empty() && size_of(whole) > size_of(layout.type)) layout.shape.push_back(2);
  return layout;
}

[[noreturn]] void fail_type(Pointer<const void> memory, Type stated) {
  fail(Errc::invalid, "the memory holds {}, but the call says {}; for raw memory, pass a void pointer",
       memory.type() ? name_of(*memory.type()) : "numbers of another type", name_of(stated));
}

}  // namespace

Type memory_type(Pointer<const void> memory, Type stated) {
  if (stated == Type::bytes) return parts_of(memory.type().value_or(Type::bytes));
  check_cell_type(memory, stated);
  return stated;
}

void check_cell_type(Pointer<const void> memory, Type stated) {
  const Type held = memory.type().value_or(Type::bytes);
  if (memory.type() == Type::bytes || (held == Type::boolean && differ_in_sign(held, stated))) return;
  if (is_complex(stated) && held == parts_of(stated)) return;
  if (held != stated && parts_of(held) != stated && held_as(parts_of(held)) != stated)
    fail_type(memory, stated);
}

bool differ_in_sign(Type one, Type other) {
  const auto is_integer = [](Type type) {
    return type == Type::boolean || (type != Type::bytes && type < Type::f32);
  };
  return one != other && is_integer(one) && is_integer(other) && size_of(one) == size_of(other);
}

void check_expectation(const ReadRequest& request, Type type, std::uint64_t size) {
  const Type wanted = memory_type(request.into, request.type);
  if (type != Type::bytes && !request.into.type()) {
    fail(Errc::invalid,
         "the block {} holds {}, but the memory for it has another type or one that the call cannot see; in "
         "C, "
         "state it with cairn_get_many_as",
         quote(request.key), elements(type));
  }
  if (wanted != Type::bytes && type != Type::bytes && parts_of(wanted) != parts_of(type) &&
      !differ_in_sign(wanted, type))
    fail(Errc::invalid, "the block {} holds {}, not {}", quote(request.key), elements(type),
         elements(wanted));
  const bool by_parts = is_complex(type) && wanted != type && request.into.type() != type;
  const std::size_t width = number_bytes(by_parts ? parts_of(type) : type);
  if (wanted != Type::bytes && request.offset % width != 0)
    fail(Errc::invalid, "the offset {} in {} falls inside an element", request.offset, quote(request.key));
  if (wanted != Type::bytes && request.size % width != 0)
    fail(Errc::invalid, "the {} bytes to read from {} end inside an element", request.size,
         quote(request.key));
  if (request.whole && request.offset + request.size != size) {
    fail(Errc::invalid, "the block {} has {} bytes, but the read is of {}", quote(request.key), size,
         request.offset + request.size);
  }
}

std::uint64_t check_expectation(const BlockRequest& request, const Layout& layout, std::uint64_t size) {
  check_cell_type(request.into.data, request.into.type);
  if (request.match != BlockRequest::Match::shape) return check_loosely(request, layout.type, size);
  const std::uint64_t flat = size / size_of(layout.type);
  const auto shape = layout.shape.empty() ? std::span(&flat, 1) : std::span(layout.shape);
  const auto plain = [](Type type) { return type == Type::u8 ? Type::bytes : type; };
  const Type wanted = memory_type(request.into.data, request.into.type);
  if (parts_of(layout.type) != layout.type && format::alike(parts_of(layout.type), plain(wanted)))
    return check_expectation(request, in_parts(layout), size);
  if (format::alike(plain(layout.type), plain(wanted)) &&
      std::ranges::equal(shape, request.shape,
                         [](auto one, auto other) { return std::cmp_equal(one, other); }))
    return size;
  fail(Errc::invalid, "the block {} is {} of shape {}, but the place for it is {} of shape {}",
       quote(request.key), name_of(layout.type), shape, name_of(wanted), request.shape);
}

void check_values(const ReadRequest& request, Type type) {
  const Type wanted = memory_type(request.into, request.type);
  if (!differ_in_sign(wanted, type)) return;
  const std::span bytes(static_cast<const signed char*>(request.into), request.size);
  for (std::size_t highest = size_of(type) - 1; highest < bytes.size(); highest += size_of(type)) {
    if (bytes[highest] < 0 || (wanted == Type::boolean && bytes[highest] > 1)) {
      fail(Errc::invalid, "{} holds {}, and one of its values does not fit in {}", quote(request.key),
           name_of(type), name_of(wanted));
    }
  }
}

void check_values(const BlockRequest& request, Type type) {
  if (!differ_in_sign(request.into.type, type)) return;
  if (request.into.strides.empty() || std::ranges::count(request.shape, 0) > 0) {
    const std::uint64_t size =
        std::accumulate(request.shape.begin(), request.shape.end(), size_of(type), std::multiplies());
    return check_values(ReadRequest{request.key, 0, request.into.data, size, request.into.type}, type);
  }
  const auto source = source_in_c_order(request.shape, request.into);
  std::array<std::byte, 4096> part{};
  while (const std::size_t size = source(part.data(), part.size()))
    check_values(ReadRequest{request.key, 0, part.data(), size, request.into.type}, type);
}

}  // namespace cairn::client
