// Visits the fields of a plain struct. Debian's default Boost is older than Boost.PFR.
#pragma once

#include <boost/preprocessor/repetition/enum_params.hpp>
#include <boost/preprocessor/repetition/repeat_from_to.hpp>

#include <type_traits>
#include <utility>

namespace cairn {

/// Stands for a field's value, only to learn whether an initialiser of that length compiles.
struct AnyField {
  template <class T>
  operator T&&() const;
};

template <class T, class... Fields>
constexpr std::size_t count_fields() {
  if constexpr (requires { T{Fields{}..., AnyField{}}; })
    return count_fields<T, Fields..., AnyField>();
  else
    return sizeof...(Fields);
}

/// In declaration order.
template <class T, class Visit>
void for_each_field(T& value, const Visit& visit) {
  static_assert(std::is_aggregate_v<T>);
  constexpr std::size_t count = count_fields<std::remove_const_t<T>>();
  static_assert(count > 0 || std::is_empty_v<T>);
  static_assert(count < 48);
  [[maybe_unused]] const auto each = [&](auto&... fields) { (visit(fields), ...); };
#define CAIRN_BIND(z, n, unused)                         \
  if constexpr (count == (n)) {                          \
    auto& [BOOST_PP_ENUM_PARAMS_Z(z, n, field)] = value; \
    each(BOOST_PP_ENUM_PARAMS_Z(z, n, field));           \
  }
  BOOST_PP_REPEAT_FROM_TO(1, 48, CAIRN_BIND, )
#undef CAIRN_BIND
}

}  // namespace cairn
