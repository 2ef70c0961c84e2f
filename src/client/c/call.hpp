// What every function of the C interface needs: turning exceptions into codes, and checking its arguments.
#pragma once

#include <cairn/cairn.h>
#include <cairn/cairn.hpp>

#include <span>

#include "base/result.hpp"

namespace cairn::c {

/// Records the exception being handled as this thread's error. Call it only inside a catch block.
cairn_code record_failure() noexcept;

/// The body of a C function.
template <class Work>
cairn_code guarded(Work&& work) noexcept {
  try {
    work();
    return CAIRN_OK;
  } catch (...) {
    return record_failure();
  }
}

/// Takes what a callback returned, and ends the call with CAIRN_STOPPED unless that is 0.
void go_on_if_zero(int answer);
/// Empty for null.
DeviceCopy copy_from(cairn_device_copy* copy, void* user);

[[noreturn]] void fail_null(const char* what);

template <class T>
T& given(T* pointer, const char* what) {
  if (pointer == nullptr) fail_null(what);
  return *pointer;
}

template <class T>
std::span<T> given(T* items, std::size_t count, const char* what) {
  if (items == nullptr && count > 0) fail_null(what);
  return {items, count};
}

inline std::string_view text(const char* string, const char* what) { return &given(string, what); }
inline const char* or_empty(const char* string) { return string != nullptr ? string : ""; }

/// Where a handle or result goes. It stays null if the call then fails.
template <class T>
T*& cleared(T** place) {
  return given(place, "the place for the result") = nullptr;
}

template <class T>
std::optional<T> optional_from(const T* value) {
  return value != nullptr ? std::optional(*value) : std::nullopt;
}

/// Tells the caller whether something is there. Returns false if it is not and the caller did not ask.
inline bool tell(bool* found, bool there) {
  if (found != nullptr) *found = there;
  return there || found != nullptr;
}

/// Copies between a struct that may grow, as the caller's header has it, and as this library has it.
void read_sized(const void* theirs, void* ours, std::size_t our_size, const char* name);
void write_sized(const void* ours, std::size_t our_size, void* theirs, const char* name);

/// Members that the caller does not have are zero. Fails if it has set any that this library does not know.
template <class T>
T read_sized(const T* theirs, const char* name) {
  // A later member must not fall into padding, which an older program leaves undefined.
  static_assert(std::has_unique_object_representations_v<T>);
  T ours{};
  if (theirs != nullptr) read_sized(theirs, &ours, sizeof ours, name);
  return ours;
}

template <class T>
void write_sized(const T& ours, T* theirs, const char* name) {
  write_sized(&ours, sizeof ours, &given(theirs, name), name);
}

Type type_from(cairn_type type);
/// As for Pointer::type.
std::optional<Type> memory_type_from(cairn_type type);
/// A negative limit is none.
inline Millis limit_from(std::int64_t limit_ms) { return limit_ms < 0 ? Millis::max() : Millis(limit_ms); }
/// Sets a duration of an options struct, where zero keeps the default.
void set_duration(Millis& duration, std::int64_t ms, const char* name);
void check_dimensions(std::uint32_t dimensions);

}  // namespace cairn::c
