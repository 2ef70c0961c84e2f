#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "base/text.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"

namespace cairn::cli {
namespace {

// Unlike stat, statfs is never answered from the kernel's memory of a mount.
void check_mount_point(const std::string& folder) {
  struct statfs system{};
  if (statfs(folder.c_str(), &system) != 0 && errno == ENOTCONN) {
    fail(Errc::invalid, "{} is still mounted by a process that has died; run fusermount3 -u {}",
         quote(folder), shell_word(folder));
  }
  struct stat own{};
  struct stat above{};
  if (stat((folder + "/.").c_str(), &own) != 0 || stat((folder + "/..").c_str(), &above) != 0 ||
      folder.empty())
    fail(Errc::invalid, "cannot mount on {}: {}", quote(folder), std::generic_category().message(errno));
  if (own.st_dev != above.st_dev) fail(Errc::invalid, "something is already mounted on {}", quote(folder));
  if (!std::filesystem::is_empty(folder)) fail(Errc::invalid, "{} is not an empty folder", quote(folder));
}

// Only cairn-mount links libfuse, so that a host without it can run every other command.
void run_mount(const Arguments& arguments) {
  const std::string folder = *arguments.text("DIR");
  check_mount_point(folder);
  std::vector<std::string> words{std::filesystem::read_symlink("/proc/self/exe").parent_path() /
                                 "cairn-mount"};
  for (const char* name : {"DIR", "--archive", "--config", "--timeout"}) {
    if (const auto value = arguments.text(name)) words.insert(words.end(), {name, *value});
  }
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  execv(pointers[0], pointers.data());
  fail_errno("cannot run " + words[0]);
}

}  // namespace

Command mount_command() {
  return {"mount",
          "Show committed versions as read-only files, until a signal ends it",
          {{"DIR", "An empty folder. Files appear as DIR/RUN/VERSION/PATH"}, archive_parameter},
          {"cairn mount ~/runs &", "h5dump -H ~/runs/supernova/7/chk.h5",
           "cairn mount ~/old --archive s3://lab/cairn"},
          run_mount};
}

}  // namespace cairn::cli
