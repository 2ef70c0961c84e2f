// The types of elements, and pointers that remember them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string_view>
#include <type_traits>
#include <utility>
#if __cplusplus >= 202002L
#include <span>
#endif

namespace cairn {

/// Numbers of other widths are held as bytes, and shapes and strides count those. The types that end in
/// `_bytes` say which numbers such bytes are, so that no read takes them for others.
enum class Type : std::uint8_t {
  bytes,
  i8,
  u8,
  i16,
  u16,
  i32,
  u32,
  i64,
  u64,
  f32,
  f64,
  f16_bytes,
  f80_bytes,  ///< The long double of x86, in 16 bytes.
  f128_bytes,
  i128_bytes,
  u128_bytes,
  f16,
  c64,     ///< A complex number of two f32, the real part first.
  c128,    ///< Of two f64.
  boolean  ///< One byte, which is 0 or 1.
};

constexpr bool is_known(Type type) { return type <= Type::boolean; }
constexpr bool is_complex(Type type) { return type == Type::c64 || type == Type::c128; }

/// Bytes for numbers that are held as bytes, and any other type itself.
constexpr Type held_as(Type type) { return type > Type::f64 && type < Type::f16 ? Type::bytes : type; }

/// What a call may also take such elements for: a complex number is two reals, and the other two are bytes.
constexpr Type parts_of(Type type) {
  if (is_complex(type)) return type == Type::c64 ? Type::f32 : Type::f64;
  if (type == Type::f16) return Type::f16_bytes;
  return type == Type::boolean ? Type::bytes : type;
}

constexpr std::size_t size_of(Type type) {
  constexpr std::size_t sizes[] = {1, 1, 1, 2, 2, 4, 4, 8, 8, 4, 8, 1, 1, 1, 1, 1, 2, 8, 16, 1};
  return is_known(type) ? sizes[static_cast<std::size_t>(type)] : 1;
}

constexpr const char* name_of(Type type) {
  constexpr const char* names[] = {"bytes",      "i8",        "u8",        "i16",        "u16",
                                   "i32",        "u32",       "i64",       "u64",        "f32",
                                   "f64",        "f16_bytes", "f80_bytes", "f128_bytes", "i128_bytes",
                                   "u128_bytes", "f16",       "c64",       "c128",       "bool"};
  return is_known(type) ? names[static_cast<std::size_t>(type)] : "unknown";
}

namespace detail {

/// The type of each part, if T is a complex number: C's, the standard library's, or one like that.
template <class T, class = void>
struct ComplexPart {
  using Is = void;
};
template <class T>
struct ComplexPart<T, std::enable_if_t<sizeof(T) == 2 * sizeof(std::declval<T&>().imag())>> {
  using Is = std::decay_t<decltype(std::declval<T&>().imag())>;
};
__extension__ template <>
struct ComplexPart<float _Complex> {
  using Is = float;
};
__extension__ template <>
struct ComplexPart<double _Complex> {
  using Is = double;
};

}  // namespace detail

/// The element type for T; bytes for anything but a plain or complex number.
template <class T>
constexpr Type element_of() {
  using Plain = std::remove_cv_t<T>;
  if constexpr (std::is_same_v<Plain, float>) return Type::f32;
  if constexpr (std::is_same_v<Plain, double>) return Type::f64;
  if constexpr (std::is_same_v<typename detail::ComplexPart<Plain>::Is, float>) return Type::c64;
  if constexpr (std::is_same_v<typename detail::ComplexPart<Plain>::Is, double>) return Type::c128;
  if constexpr (std::is_same_v<Plain, bool>) return Type::boolean;
#ifdef __FLT16_MAX__
  if constexpr (__extension__ std::is_same_v<Plain, _Float16>) return Type::f16;
#endif
  if constexpr (std::is_integral_v<Plain> && !std::is_same_v<Plain, char>) {
    constexpr int width = sizeof(T) == 8 ? 3 : sizeof(T) / 2;
    if (sizeof(T) <= 8) return static_cast<Type>(1 + 2 * width + (std::is_signed_v<T> ? 0 : 1));
  }
  return Type::bytes;
}

/// The same for plain numbers alone: a bool is u8, and a complex number or a _Float16 is bytes.
template <class T>
constexpr Type type_of() {
  if (element_of<T>() == Type::boolean) return Type::u8;
  return element_of<T>() > Type::f64 ? Type::bytes : element_of<T>();
}

namespace detail {

/// Whether Expression<T> compiles.
template <template <class> class Expression, class T, class = void>
constexpr bool has = false;
template <template <class> class Expression, class T>
constexpr bool has<Expression, T, std::void_t<Expression<T>>> = true;

template <class T>
using Emptiness = decltype(std::declval<T&>().has_value());

/// The numbers in T, which may also be an enum, an array or a complex number that has no Type. T itself if it
/// is none of those.
template <class T, class = void>
struct Scalar {
  using Is = T;
};
template <class T>
struct Scalar<T, std::enable_if_t<std::is_enum_v<T>>> : Scalar<std::underlying_type_t<T>> {};
template <class T>
struct Scalar<T, std::enable_if_t<std::is_array_v<T>>> : Scalar<std::remove_extent_t<T>> {};
template <class T>
struct Scalar<T, std::enable_if_t<sizeof(T) % sizeof(typename T::value_type) == 0 && !has<Emptiness, T> &&
                                  !is_complex(element_of<T>())>> : Scalar<typename T::value_type> {};
__extension__ template <>
struct Scalar<long double _Complex> : Scalar<long double> {};

/// For a number that type_of counts as bytes.
template <class Number>
constexpr std::optional<Type> type_of_other() {
  if (std::is_same_v<Number, long double> && __LDBL_MANT_DIG__ == 64) return Type::f80_bytes;
  if (std::is_same_v<Number, long double> && __LDBL_MANT_DIG__ == 113) return Type::f128_bytes;
  if (std::is_same_v<Number, __int128_t>) return Type::i128_bytes;
  if (std::is_same_v<Number, __uint128_t>) return Type::u128_bytes;
#ifdef __x86_64__
  if (std::is_same_v<Number, __float128>) return Type::f128_bytes;
#endif
  return std::nullopt;
}

/// What Pointer::type gives for memory of T.
template <class T, class Number = std::remove_cv_t<typename Scalar<std::remove_cv_t<T>>::Is>>
constexpr std::optional<Type> type_in() {
  if constexpr (std::is_class_v<Number>) {
    if (is_complex(element_of<Number>())) return element_of<Number>();
  }
  if constexpr (!std::is_void_v<Number> && !std::is_class_v<Number> && !std::is_union_v<Number>) {
    if (sizeof(Number) > 1 || std::is_same_v<Number, bool>)
      return element_of<Number>() == Type::bytes ? type_of_other<Number>() : element_of<Number>();
  }
  if (has<Emptiness, Number>) return std::nullopt;
  return Type::bytes;
}

template <class T>
using Elements = decltype(std::declval<T&>().data()[std::declval<T&>().size()]);
template <class T>
using Pointee = typename T::element_type;
template <class T>
using Size = decltype(std::declval<T&>().size());
template <class T>
using Value = typename T::value_type;
template <class T>
using MatrixStrides = decltype(std::declval<T&>().innerStride() + std::declval<T&>().outerStride());
template <class T>
using Contiguity = decltype(std::declval<T&>().span_is_contiguous());
template <class T>
using ElementAddress = decltype(&*(std::declval<T&>().begin() + 1) == std::declval<T&>().data());

/// Pointers, the standard library's views, and containers or smart pointers that have something to free.
/// Other types may keep their values within.
template <class T, class = void>
struct Refers : std::is_pointer<T> {};
template <class T>
struct Refers<T, std::enable_if_t<std::conjunction_v<std::bool_constant<has<Size, T> || has<Pointee, T>>,
                                                     std::negation<std::is_trivially_destructible<T>>>>>
    : std::true_type {};
template <class T>
struct Refers<std::reference_wrapper<T>> : std::true_type {};
template <class T>
struct Refers<std::initializer_list<T>> : std::true_type {};
template <class T, class Traits>
struct Refers<std::basic_string_view<T, Traits>> : std::true_type {};
#if __cplusplus >= 202002L
template <class T, std::size_t Extent>
struct Refers<std::span<T, Extent>> : std::true_type {};
#endif

template <class T>
using Completeness = decltype(sizeof(T));
template <class T>
using WrappedValue = std::enable_if_t<std::is_same_v<decltype(std::declval<T&>().get()), Value<T>&> &&
                                      sizeof(T) == sizeof(Value<T>)>;

/// Whether T has virtual functions, or something to free, as a struct with a vector has. A wrapper of a value
/// that is assigned bit by bit is judged by that value.
template <class T>
constexpr bool is_more_than_bytes() {
  if constexpr (std::is_class_v<T> || std::is_union_v<T>) {
    if constexpr (has<Completeness, T>) {
      return std::is_polymorphic_v<T> || !(std::is_trivially_destructible_v<T> ||
                                           (has<WrappedValue, T> && std::is_trivially_copy_assignable_v<T>));
    }
  }
  return false;
}

/// Whether the bytes of T are, at any depth, the addresses of its values. A plain struct is taken at its
/// word.
template <class T, class Plain = std::remove_cv_t<std::remove_all_extents_t<T>>>
constexpr bool holds_addresses() {
  constexpr bool refers = Refers<Plain>::value || is_more_than_bytes<Plain>();
  if constexpr (!refers && has<Value, Plain>) return holds_addresses<Value<Plain>>();
  return refers;
}

/// False for a view that says, by its strides or its iterators, that its elements are not the size() at
/// data().
template <class Values>
bool is_dense(const Values& values) {
  if constexpr (has<MatrixStrides, const Values>) {
    return values.size() == 0 || ((values.innerSize() == 1 || values.innerStride() == 1) &&
                                  (values.outerSize() == 1 || values.outerStride() == values.innerSize()));
  } else if constexpr (has<Contiguity, const Values>) {
    return values.span_is_contiguous();
  } else if constexpr (has<ElementAddress, const Values>) {
    const auto last = static_cast<std::ptrdiff_t>(values.size()) - 1;
    return last < 0 ||
           (&*(values.begin() + 0) == values.data() && &*(values.begin() + last) == values.data() + last);
  } else {
    return true;
  }
}

/// Whether its elements lie outside it, as those of a span do.
template <class Values>
bool is_view(Values& values) {
  return reinterpret_cast<std::uintptr_t>(values.data()) - reinterpret_cast<std::uintptr_t>(&values) >=
         sizeof values;
}

}  // namespace detail

/// An address that remembers what numbers it points to, so that no call takes them for others. It converts
/// from and to a pointer, as `Void*` does.
template <class Void>
class Pointer {
 public:
  Pointer(Void* address = nullptr, std::optional<Type> type = Type::bytes) : address_(address), type_(type) {}
  template <class T, class = std::enable_if_t<std::is_convertible_v<T*, Void*>>>
  Pointer(T* address) : Pointer(address, detail::type_in<T>()) {
    static_assert(!detail::holds_addresses<T>(), "this memory holds addresses; pass what they point to");
  }
  template <class Other, class = std::enable_if_t<std::is_convertible_v<Other*, Void*>>>
  Pointer(const Pointer<Other>& other) : Pointer(other.get(), other.type()) {}

  Void* get() const { return address_; }
  operator Void*() const { return address_; }
  template <class T>
  explicit operator T*() const {
    return static_cast<T*>(address_);
  }

  /// Bytes for memory that may hold anything: void, single bytes and structs. Empty for what has no Type,
  /// such as a vector register or an optional, which goes only with blocks of bytes.
  std::optional<Type> type() const { return type_; }

 private:
  Void* address_;
  std::optional<Type> type_;
};

}  // namespace cairn
