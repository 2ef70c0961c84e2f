#include "posix/hooks/launch_notes.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <sstream>

#include "base/file.hpp"
#include "base/result.hpp"

namespace cairn::posix {
namespace {

constexpr mode_t started_mode = 0600;

}  // namespace

LaunchNotes::LaunchNotes(const Settings& settings)
    : process_(settings.process),
      path_(fmt::format("/proc/{}/fd/{}", settings.process, settings.started_descriptor)),
      target_(fmt::format("/memfd:{}", started_file_name)) {}

// A wrapper may have closed that descriptor, and used its number again.
bool LaunchNotes::exist() const {
  char target[64];
  const ssize_t size = ::readlink(path_.c_str(), target, sizeof target);
  return size > 0 && std::string_view(target, size).starts_with(target_);
}

void LaunchNotes::note_start() const {
  if (exist()) ::chmod(path_.c_str(), started_mode);
}

bool LaunchNotes::lacks_start() const {
  struct stat about{};
  return std::cmp_equal(::getpid(), process_) && exist() && ::stat(path_.c_str(), &about) == 0 &&
         (about.st_mode & ACCESSPERMS) != started_mode;
}

void LaunchNotes::note_read(std::string_view name) const {
  if (!exist()) return;
  const Descriptor file(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  char end = 0;
  const iovec parts[] = {{const_cast<char*>(name.data()), name.size()}, {&end, 1}};
  (void)!::writev(file.get(), parts, std::size(parts));
}

std::set<std::string> LaunchNotes::reads() const {
  std::set<std::string> names;
  std::istringstream list(exist() ? read_file(path_) : "");
  for (std::string name; std::getline(list, name, '\0');) names.insert(name);
  return names;
}

}  // namespace cairn::posix
