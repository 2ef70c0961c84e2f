// Part of <cairn/cairn.h>. It makes cairn_put, cairn_put_borrowed, cairn_get and cairn_queue_get pass on the
// type of the numbers that their pointer points to, which a `void*` would lose.
#ifndef CAIRN_TYPED_H
#define CAIRN_TYPED_H

// clang-format off
// Elsewhere, __float128 is absent or is long double.
#ifdef __x86_64__
__extension__ typedef _Complex float __attribute__((mode(TC))) cairn_complex_quad;
#define CAIRN_QUAD(EACH) EACH(__float128, CAIRN_F128_BYTES) EACH(cairn_complex_quad, CAIRN_F128_BYTES)
#else
#define CAIRN_QUAD(EACH)
#endif
#ifdef __FLT16_MAX__
#define CAIRN_HALF(EACH, type) EACH(_Float16, type)
#else
#define CAIRN_HALF(EACH, type)
#endif
#define CAIRN_LONG_DOUBLE \
  (__LDBL_MANT_DIG__ == 64 ? CAIRN_F80_BYTES : __LDBL_MANT_DIG__ == 113 ? CAIRN_F128_BYTES : CAIRN_OTHER)
// In gcc's C, these are types of their own.
#if defined __FLT32X_MAX__ && !defined __cplusplus
#define CAIRN_SIZED(EACH)                                                                \
  EACH(_Float32, CAIRN_F32) EACH(_Float64, CAIRN_F64) EACH(_Float32x, CAIRN_F64)         \
  EACH(_Float64x, __FLT64X_MANT_DIG__ == 64 ? CAIRN_F80_BYTES : CAIRN_F128_BYTES)
#else
#define CAIRN_SIZED(EACH)
#endif
#define CAIRN_NUMBERS(EACH)                                                              \
  EACH(short, CAIRN_I16) EACH(unsigned short, CAIRN_U16)                                 \
  EACH(int, CAIRN_I32) EACH(unsigned, CAIRN_U32)                                         \
  EACH(long, CAIRN_I64) EACH(unsigned long, CAIRN_U64)                                   \
  EACH(long long, CAIRN_I64) EACH(unsigned long long, CAIRN_U64)                         \
  EACH(float, CAIRN_F32) EACH(double, CAIRN_F64)                                         \
  EACH(long double, CAIRN_LONG_DOUBLE) EACH(long double _Complex, CAIRN_LONG_DOUBLE)     \
  EACH(__int128_t, CAIRN_I128_BYTES) EACH(__uint128_t, CAIRN_U128_BYTES)                 \
  CAIRN_QUAD(EACH) CAIRN_SIZED(EACH)
#define CAIRN_WHOLES(EACH)                                                               \
  EACH(float _Complex, CAIRN_C64) EACH(double _Complex, CAIRN_C128)                      \
  CAIRN_HALF(EACH, CAIRN_F16) EACH(bool, CAIRN_BOOL)
#define CAIRN_PARTS(EACH)                                                                \
  EACH(float _Complex, CAIRN_F32) EACH(double _Complex, CAIRN_F64)                       \
  CAIRN_HALF(EACH, CAIRN_F16_BYTES)
// clang-format on

/// CAIRN_ELEMENT_OF(pointer) is the cairn_type of the numbers there, also in an array of up to 8 dimensions.
/// It is CAIRN_BYTES for void, single bytes and structs, which may hold anything.
///
/// CAIRN_TYPE_OF(pointer) is the type of their parts, for a box or section that counts those: the two reals
/// of a complex number, and the bytes of a _Float16 or a bool.
#ifdef __cplusplus

// A program may include <cairn/cairn.h> within extern "C".
extern "C++" {
#include <type_traits>

// Not cairn::Pointer, as a program may use this header because its C++ is older than C++17.
template <class T, class = void>
struct CairnIsPlain : std::true_type {};
template <class T>
struct CairnIsPlain<T, typename std::enable_if<std::is_class<T>::value, decltype(void(sizeof(T)))>::type>
    : std::integral_constant<bool,
                             std::is_trivially_destructible<T>::value && !std::is_polymorphic<T>::value> {};
template <class T, class = void>
struct CairnElement : std::integral_constant<cairn_type, CAIRN_BYTES> {
  static_assert(CairnIsPlain<T>::value, "this memory holds addresses; pass what they point to");
};
#define CAIRN_CASE(Number, type) \
  __extension__ template <>      \
  struct CairnElement<Number> : std::integral_constant<cairn_type, type> {};
CAIRN_NUMBERS(CAIRN_CASE)
CAIRN_WHOLES(CAIRN_CASE)
template <class T, class Value, class = void>
struct CairnHolder : CairnElement<Value> {};
template <class T>
struct CairnHolder<T, float, typename std::enable_if<2 * sizeof(T().imag()) == sizeof(T)>::type>
    : std::integral_constant<cairn_type, CAIRN_C64> {};
template <class T>
struct CairnHolder<T, double, typename std::enable_if<2 * sizeof(T().imag()) == sizeof(T)>::type>
    : std::integral_constant<cairn_type, CAIRN_C128> {};
template <class T>
struct CairnElement<T, decltype(void(sizeof(typename T::value_type)))>
    : CairnHolder<T, typename T::value_type> {};

template <class T>
struct CairnPointer : CairnElement<void> {};
template <class T>
struct CairnPointer<T*>
    : CairnElement<typename std::remove_cv<typename std::remove_all_extents<T>::type>::type> {};

template <cairn_type Whole>
struct CairnParts : std::integral_constant<cairn_type, Whole == CAIRN_C64    ? CAIRN_F32
                                                       : Whole == CAIRN_C128 ? CAIRN_F64
                                                       : Whole == CAIRN_F16  ? CAIRN_F16_BYTES
                                                       : Whole == CAIRN_BOOL ? +CAIRN_BYTES
                                                                             : Whole> {};
}

#define CAIRN_ELEMENT_OF(pointer) CairnPointer<typename std::decay<decltype(pointer)>::type>::value
#define CAIRN_TYPE_OF(pointer) CairnParts<CAIRN_ELEMENT_OF(pointer)>::value

#else

// NOLINTBEGIN(bugprone-macro-parentheses): these arguments are a type and a name.
#define CAIRN_CASE(Number, type) \
  Number:                        \
  type,
/// Declares `to`, a pointer to the elements of the array that `from` points to, or else like `from`. An array
/// decays to a pointer, whose class is 5.
#define CAIRN_INNER(to, from) \
  __typeof__(&*__builtin_choose_expr(__builtin_classify_type(*(from)) == 5, *(from), (from))) to;
// NOLINTEND(bugprone-macro-parentheses)
// Nothing in it is evaluated.
// clang-format off
#define CAIRN_CHOOSE(pointer, OTHERS)                                                                     \
  (__extension__ _Generic(*({                                                                             \
    __typeof__(_Generic((pointer), void*: "", const void*: "", int: "", default: (pointer)) + 0) cairn_1; \
    CAIRN_INNER(cairn_2, cairn_1) CAIRN_INNER(cairn_3, cairn_2) CAIRN_INNER(cairn_4, cairn_3)             \
    CAIRN_INNER(cairn_5, cairn_4) CAIRN_INNER(cairn_6, cairn_5) CAIRN_INNER(cairn_7, cairn_6)             \
    CAIRN_INNER(cairn_8, cairn_7) CAIRN_INNER(cairn_9, cairn_8) cairn_9;                                  \
  }), CAIRN_NUMBERS(CAIRN_CASE) OTHERS(CAIRN_CASE) default: CAIRN_BYTES))
// clang-format on
#define CAIRN_ELEMENT_OF(pointer) CAIRN_CHOOSE(pointer, CAIRN_WHOLES)
#define CAIRN_TYPE_OF(pointer) CAIRN_CHOOSE(pointer, CAIRN_PARTS)

#endif

#define cairn_put(transaction, key, data, ...) \
  cairn_put_as(transaction, key, CAIRN_ELEMENT_OF(data), data, __VA_ARGS__, false)
#define cairn_put_borrowed(transaction, key, data, ...) \
  cairn_put_as(transaction, key, CAIRN_ELEMENT_OF(data), data, __VA_ARGS__, true)
#define cairn_get(version, key, offset, into, ...) \
  cairn_get_as(version, key, offset, CAIRN_ELEMENT_OF(into), into, __VA_ARGS__)
#define cairn_queue_get(queue, key, offset, into, ...) \
  cairn_queue_get_as(queue, key, offset, CAIRN_ELEMENT_OF(into), into, __VA_ARGS__)

#endif
