#include "format/array/npy.hpp"

#include <fmt/ranges.h>

#include "base/result.hpp"
#include "format/array/cell_type.hpp"

namespace cairn::format {

std::string npy_header(Type type, const Point& shape, Order order) {
  char kind = with_cell_type(type, []<class T>(T) {
    return !std::is_integral_v<T> ? 'f' : std::is_signed_v<T> ? 'i' : 'u';
  });
  if (is_complex(type)) kind = 'c';
  if (type == Type::boolean) kind = 'b';
  constexpr std::size_t length = npy_header_bytes - 10;
  const std::string fields =
      fmt::format("{{'descr':'<{}{}','fortran_order':{},'shape':({},)}}", kind, size_of(type),
                  order == Order::c ? "False" : "True", fmt::join(shape, ","));
  return fmt::format("\x93NUMPY\x01{0}{1}{0}{2:<{3}}\n", '\0', static_cast<char>(length), fields, length - 1);
}

}  // namespace cairn::format
