#pragma once

#include <cfenv>

namespace cairn {

/// While it exists, this thread computes in the default modes, or those given. The host's traps, rounding and
/// flags are its own, and come back afterwards.
class FloatingPointModes {
 public:
  explicit FloatingPointModes(const std::fenv_t* modes = FE_DFL_ENV) {
    std::fegetenv(&before_);
    std::fesetenv(modes);
  }
  ~FloatingPointModes() { std::fesetenv(&before_); }
  FloatingPointModes(const FloatingPointModes&) = delete;
  FloatingPointModes& operator=(const FloatingPointModes&) = delete;

  /// Wraps a function of the host's, so that it runs in the host's modes. The result refers to both.
  template <class Function>
  auto for_host(const Function& function) const {
    return [this, &function](auto... arguments) {
      const FloatingPointModes hosts(&before_);
      return function(arguments...);
    };
  }

 private:
  std::fenv_t before_{};
};

}  // namespace cairn
