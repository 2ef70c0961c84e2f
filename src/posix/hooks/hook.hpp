// How a function of the C library or of MPI is replaced.
#pragma once

#include <dlfcn.h>

#include <algorithm>

namespace cairn::posix {

template <std::size_t Size>
struct SymbolName {
  constexpr explicit SymbolName(const char (&name)[Size]) { std::ranges::copy(name, text); }
  char text[Size]{};
};

/// dlsym is not for signal handlers, so each name is looked up as this library loads, if no hook needs it
/// sooner.
template <SymbolName Name>
class NextSymbol {
 public:
  static void* address() { return at_load != nullptr ? at_load : look_up(); }

 private:
  static void* look_up() {
    void* found = ::dlsym(RTLD_NEXT, Name.text);
    if (found == nullptr) ::dlerror();  // The program must not find this error.
    return found;
  }

  static inline void* at_load = look_up();
};

}  // namespace cairn::posix

/// Defines a function under the symbol `name`, whatever the headers make of that name. Within it, REAL(name)
/// is the one that it replaces.
#define HOOK(Result, name, ...)                                                                   \
  extern "C" [[gnu::visibility("default")]] Result cairn_hook_##name(__VA_ARGS__) __asm__(#name); \
  Result cairn_hook_##name(__VA_ARGS__)

/// A name that only a newer C library has does no harm on an older one.
#define REAL(name) (reinterpret_cast<decltype(&cairn_hook_##name)>(NextSymbol<SymbolName(#name)>::address()))

/// UNWRAP (a, b) gives a, b.
#define UNWRAP(...) __VA_ARGS__
