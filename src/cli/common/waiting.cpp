#include "cli/common/waiting.hpp"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>

#include "base/threads.hpp"
#include "base/units.hpp"
#include "cli/common/command.hpp"
#include "cli/common/output.hpp"

namespace cairn::cli {
namespace {

/// Replaces the current line. It is cut to the terminal's width, as a wrapped line cannot be replaced.
void paint(std::string line) {
  winsize window{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col > 0 && line.size() >= window.ws_col) {
    line.resize(window.ws_col - 1);
  }
  std::fputs(("\r" + line + "\x1b[K").c_str(), stderr);
}

}  // namespace

Progress::Progress(std::string activity, std::optional<std::uint64_t> total_bytes) {
  if (isatty(STDERR_FILENO) == 0) return;
  painter_ = std::jthread([this, activity = std::move(activity), total_bytes](const std::stop_token& stop) {
    const Instant start = Clock::now();
    bool painted = false;
    for (; sleep_for(500ms, stop); painted = true) {
      std::string line = fmt::format("{}: {}s", activity, (Clock::now() - start) / 1s);
      if (bytes_ > 0)
        line += ", " + format_size(bytes_) + (total_bytes ? " of " + format_size(*total_bytes) : "");
      paint(line);
    }
    if (painted) paint("");
  });
}

TimeLimit::TimeLimit(std::optional<Millis> limit, std::string message, Instant began, void (*at_exit)()) {
  if (!limit) return;
  const Millis left = *limit - std::chrono::floor<Millis>(Clock::now() - began);
  timer_ = std::jthread(
      [limit = *limit, left, at_exit, message = std::move(message)](const std::stop_token& stop) {
        if (!sleep_for(left + std::clamp<Millis>(limit, 3s, 5s), stop)) return;
        tell(fmt::format("timed out after {}: {}", format_duration(limit), message));
        if (at_exit != nullptr) at_exit();
        std::_Exit(exit_code(Errc::unavailable));
      });
}

}  // namespace cairn::cli
