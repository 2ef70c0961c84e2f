// How a hook reaches the call of MPI that it replaces.
#pragma once

#include <bit>

#include "posix/hooks/hook.hpp"
#include "posix/hooks/process.hpp"

namespace cairn::posix {

inline void* needed_from_mpi(const char* name) {
  const Inside inside;
  void* address = find_in_mpi(name);
  if (address == nullptr) stop(name, "the program has no shared MPI library with this call");
  return address;
}

/// A call of MPI 4 with counts of 64 bits. mpi4py makes it whenever the name exists, which a hook sees to. So
/// under an older MPI, the call that takes ints must stand in.
class LargeCall {
 public:
  LargeCall(const char* name, const char* with_ints) : name_(name) {
    const Inside inside;
    address_ = find_in_mpi(name);
    if (address_ != nullptr) return;
    address_ = needed_from_mpi(with_ints);
    most_ = std::numeric_limits<int>::max();
  }

  bool stands_in() const { return most_ == std::numeric_limits<int>::max(); }

  /// One that the call ignores may be negative.
  void check(std::int64_t count) const {
    if (count > most_) stop(name_, "the program's MPI takes no count of 2^31 or more");
  }

  void* address_for(std::initializer_list<Word> counts) const {
    for (const Word count : counts) check(static_cast<std::int64_t>(count));
    return address_;
  }

  /// Points each of these arguments to a copy of its array, as the stand-in takes it. A call that does not
  /// block needs that for as long as the program's array stays the same, so there is one for each such array.
  void narrow(int length, std::initializer_list<Word*> arguments) const {
    static std::mutex mutex;
    static auto& copies = *new std::map<std::pair<Word, int>, std::vector<int>>;
    const std::lock_guard lock(mutex);
    for (Word* argument : arguments) {
      std::vector<int>& copy = copies.try_emplace({*argument, length}, length).first->second;
      std::ranges::transform(std::span(std::bit_cast<const std::int64_t*>(*argument), length), copy.begin(),
                             [&](std::int64_t count) {
                               check(std::abs(count));
                               return static_cast<int>(count);
                             });
      if (length > 0) *argument = reinterpret_cast<Word>(copy.data());
    }
  }

 private:
  const char* name_;
  void* address_;
  std::int64_t most_ = std::numeric_limits<std::int64_t>::max();
};

}  // namespace cairn::posix

#define NEXT(name)                                                                                   \
  ([] {                                                                                              \
    static const auto real = reinterpret_cast<decltype(&cairn_hook_##name)>(needed_from_mpi(#name)); \
    return real;                                                                                     \
  }())

// For the form of a call that has ints for its counts, and for the one whose name ends in _c.
#define NEXT_SMALL(name, ...) NEXT(name)
#define NEXT_LARGE(name, ...)                                  \
  ([](auto... counts) {                                        \
    static const LargeCall real(#name "_c", #name);            \
    return reinterpret_cast<decltype(&cairn_hook_##name##_c)>( \
        real.address_for({static_cast<Word>(counts)...}));     \
  }(__VA_ARGS__))
