#include "cli/common/output.hpp"

#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "base/result.hpp"

namespace cairn::cli {
namespace {

[[noreturn]] void fail_to_write() {
  if (errno == EPIPE) {
    std::signal(SIGPIPE, SIG_DFL);
    std::raise(SIGPIPE);
  }
  fail_errno("cannot write to standard output");
}

}  // namespace

void write_out(std::string_view bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size()) fail_to_write();
}

void flush_out() {
  if (std::fflush(stdout) != 0) fail_to_write();
}

void finish_out() {
  flush_out();
  // NFS reports a failed write at each close. The stream itself stays open for exit handlers.
  if (const int copy = dup(STDOUT_FILENO); copy >= 0 && close(copy) != 0) fail_to_write();
}

void tell(std::string_view message) {
  const char* clear_progress = isatty(STDERR_FILENO) != 0 ? "\r\x1b[K" : "";
  std::fputs(fmt::format("{}cairn: {}\n", clear_progress, printable_lines(message)).c_str(), stderr);
}

std::string shell_word(std::string_view text) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || (c != 0 && std::strchr("/._-@:+", c));
  };
  if (std::ranges::all_of(text, plain)) return std::string(text);
  const std::string shown = printable(text);
  if (shown != text) return "$'" + boost::replace_all_copy(shown, "'", "\\'") + "'";
  return "'" + boost::replace_all_copy(shown, "'", "'\\''") + "'";
}

}  // namespace cairn::cli
