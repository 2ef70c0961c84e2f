#include "cli/common/spawn.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/result.hpp"

namespace cairn::cli {

std::pair<Descriptor, Descriptor> make_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("cannot create a pipe");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

// The C library has one call for this only from 2.34.
void close_other_descriptors(posix_spawn_file_actions_t& files) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (const int number = std::stoi(entry.path().filename()); number > STDERR_FILENO)
      posix_spawn_file_actions_addclose(&files, number);
  }
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

std::string tail_of(const std::filesystem::path& log, std::uintmax_t start) {
  constexpr std::uintmax_t most_bytes = 2000;
  const std::uintmax_t size = std::filesystem::file_size(log);
  const std::uintmax_t from = std::max(start, size - std::min(size, most_bytes));
  std::string text(most_bytes, '\0');
  text.resize(read_at(open_file(log, O_RDONLY), std::as_writable_bytes(std::span(text)), from));
  if (from > start) text.erase(0, text.find('\n') + 1);
  if (text.ends_with('\n')) text.pop_back();
  return text;
}

}  // namespace cairn::cli
