// Every failure is an exception derived from cairn::Error, whose message says what to do next.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

#define CAIRN_API __attribute__((visibility("default")))

namespace cairn {

enum class Errc : std::uint8_t {
  ok = 0,
  invalid = 1,          ///< A bad argument, configuration value or message.
  not_found = 2,        ///< The store is sure that there is no such committed version, run or key.
  aborted = 3,          ///< The version was aborted. Write it again with a higher attempt.
  buffer_full = 4,      ///< The version was aborted for lack of room.
  unavailable = 5,      ///< The store did not answer in time. This says nothing about what it holds.
  outcome_unknown = 6,  ///< Contact was lost during a commit. Ask Run::outcome later.
  refused = 7,          ///< Out of order, not persisted, another job's run, or not allowed.
  corrupt = 8,          ///< Stored bytes failed their checksum and no good copy was found.
  lost = 9,             ///< Data that was committed is in neither the buffer nor the archive.
  io = 10,              ///< The operating system reported a failure.
};

class CAIRN_API Error : public std::runtime_error {
 public:
  Error(Errc code, const std::string& message) : std::runtime_error(message), code_(code) {}
  Errc code() const noexcept { return code_; }

 private:
  Errc code_;
};

template <Errc Code>
class CAIRN_API ErrorOf : public Error {
 public:
  explicit ErrorOf(const std::string& message) : Error(Code, message) {}
};

using Invalid = ErrorOf<Errc::invalid>;
using NotFound = ErrorOf<Errc::not_found>;
using Aborted = ErrorOf<Errc::aborted>;
using BufferFull = ErrorOf<Errc::buffer_full>;
using Unavailable = ErrorOf<Errc::unavailable>;
using OutcomeUnknown = ErrorOf<Errc::outcome_unknown>;
using Refused = ErrorOf<Errc::refused>;
using Corrupt = ErrorOf<Errc::corrupt>;
using Lost = ErrorOf<Errc::lost>;
using IoError = ErrorOf<Errc::io>;

}  // namespace cairn
