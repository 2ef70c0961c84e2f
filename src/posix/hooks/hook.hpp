// How a function of the C library or of MPI is replaced.
#pragma once

#include <dlfcn.h>

/// Defines a function under the symbol `name`, whatever the headers make of that name. Within it, REAL(name)
/// is the one that it replaces.
#define HOOK(Result, name, ...)                                                                   \
  extern "C" [[gnu::visibility("default")]] Result cairn_hook_##name(__VA_ARGS__) __asm__(#name); \
  Result cairn_hook_##name(__VA_ARGS__)

/// It is looked up at the first call, so a name that only a newer C library has does no harm on an older one.
#define REAL(name)                                                                                      \
  ([] {                                                                                                 \
    static const auto real = reinterpret_cast<decltype(&cairn_hook_##name)>(::dlsym(RTLD_NEXT, #name)); \
    return real;                                                                                        \
  }())

/// UNWRAP (a, b) gives a, b.
#define UNWRAP(...) __VA_ARGS__
