#include "base/result.hpp"

#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace cairn {

void raise(const Status& status) {
  switch (status.code) {
    case Errc::invalid:
      throw Invalid(status.message);
    case Errc::not_found:
      throw NotFound(status.message);
    case Errc::aborted:
      throw Aborted(status.message);
    case Errc::buffer_full:
      throw BufferFull(status.message);
    case Errc::unavailable:
      throw Unavailable(status.message);
    case Errc::outcome_unknown:
      throw OutcomeUnknown(status.message);
    case Errc::refused:
      throw Refused(status.message);
    case Errc::corrupt:
      throw Corrupt(status.message);
    case Errc::lost:
      throw Lost(status.message);
    default:
      throw IoError(status.message);
  }
}

void fail_errno(std::string_view what) {
  const int number = errno;
  fail(Errc::io, "{}: {}", what, std::generic_category().message(number));
}

Status current_failure() {
  try {
    throw;
  } catch (const Error& error) {
    return {error.code(), error.what()};
  } catch (const std::exception& error) {
    return {Errc::io, error.what()};
  } catch (...) {
    return {Errc::io, "an exception of unknown type"};
  }
}

void require(bool holds, const char* invariant, std::source_location where) {
  if (holds) return;
  fmt::print(stderr, "cairn: broken invariant at {}:{}: {}\n", where.file_name(), where.line(), invariant);
  std::abort();
}

}  // namespace cairn
