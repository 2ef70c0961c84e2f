// Results go to standard output, and everything else to standard error.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

#include "base/text.hpp"

namespace cairn::cli {

/// These throw IoError if the bytes cannot be written. If the reader of a pipe has gone, they end the
/// process quietly by SIGPIPE, as other filters do.
void write_out(std::string_view bytes);
void flush_out();
/// Flushes, and also hears of the failures that a file system reports only when a file is closed.
void finish_out();

template <class... Args>
void print_line(fmt::format_string<Args...> format, Args&&... args) {
  write_out(fmt::format(format, std::forward<Args>(args)...) + '\n');
}

/// Writes a message to standard error. It may have several lines, and may hold users' text.
void tell(std::string_view message);

/// Quoted if need be, for a command that the user is to copy.
std::string shell_word(std::string_view text);

}  // namespace cairn::cli
