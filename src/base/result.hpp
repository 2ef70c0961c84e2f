// Failures as values, for callbacks and messages. Blocking code throws instead.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <cairn/error.hpp>

#include <functional>
#include <source_location>
#include <utility>
#include <variant>

namespace cairn {

struct Status {
  Errc code = Errc::ok;
  std::string message;

  bool ok() const { return code == Errc::ok; }
  bool operator==(const Status&) const = default;
};

/// Throws the exception class that belongs to the code.
[[noreturn]] void raise(const Status& status);

template <class... Args>
Status failure(Errc code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

template <class... Args>
[[noreturn]] void fail(Errc code, fmt::format_string<Args...> format, Args&&... args) {
  raise(failure(code, format, std::forward<Args>(args)...));
}

/// Throws IoError with `what` and the text of errno.
[[noreturn]] void fail_errno(std::string_view what);

/// The exception being handled. Call it only inside a catch block.
Status current_failure();

/// Ends the process if an invariant is broken, in every build.
void require(bool holds, const char* invariant, std::source_location where = std::source_location::current());

/// The value of an operation that returns nothing.
struct Done {};

template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : held_(std::move(value)) {}
  Result(Status failure) : held_(std::move(failure)) {}

  bool ok() const { return held_.index() == 0; }
  Errc code() const { return ok() ? Errc::ok : failure().code; }
  const Status& failure() const { return std::get<1>(held_); }
  /// Throws the failure, if there is one.
  T& value() {
    if (!ok()) raise(failure());
    return std::get<0>(held_);
  }

 private:
  std::variant<T, Status> held_;
};

template <class T>
using Callback = std::function<void(Result<T>)>;

/// Runs `work`, and returns what it returned or threw. Work that returns nothing gives Done.
template <class Work, class Value = std::invoke_result_t<Work&>>
auto attempt(Work&& work) -> Result<std::conditional_t<std::is_void_v<Value>, Done, Value>> {
  try {
    if constexpr (std::is_void_v<Value>) {
      work();
      return Done{};
    } else {
      return work();
    }
  } catch (...) {
    return current_failure();
  }
}

}  // namespace cairn
