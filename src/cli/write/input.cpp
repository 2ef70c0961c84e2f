#include "cli/write/input.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/result.hpp"
#include "cli/common/output.hpp"
#include "cli/common/spawn.hpp"
#include "cli/write/children.hpp"
#include "files/range_reader.hpp"
#include "files/scan.hpp"

namespace cairn::cli {
namespace {

/// The kernel's own files have sizes and times that say nothing of their contents.
bool is_made_on_reading(const Descriptor& file) {
  struct statfs system{};
  return fstatfs(file.get(), &system) == 0 &&
         (system.f_type == PROC_SUPER_MAGIC || system.f_type == SYSFS_MAGIC ||
          system.f_type == CGROUP2_SUPER_MAGIC);
}

int bytes_waiting(int pipe) {
  int count = 0;
  ioctl(pipe, FIONREAD, &count);
  return count;
}

/// A filter must not take an input that it cannot have for an empty one. It gets put's own if that is a file
/// or surely empty. A pipe or device does not show whether all its data came, so in its place goes
/// one byte, which shows a read.
class CommandInput {
 public:
  CommandInput() {
    const dev_t null_device = makedev(1, 3);
    struct stat about{};
    const bool open = fstat(STDIN_FILENO, &about) == 0;
    if (open && S_ISREG(about.st_mode)) {
      given_ = Descriptor(::open("/proc/self/fd/0", O_RDONLY | O_CLOEXEC));
      if (given_.get() >= 0) lseek(given_.get(), lseek(STDIN_FILENO, 0, SEEK_CUR), SEEK_SET);
    } else if (!open || (S_ISCHR(about.st_mode) && about.st_rdev == null_device)) {
      given_ = open_file("/dev/null", O_RDONLY);
    }
    if (given_) return;
    auto [from, to] = make_pipe();
    if (write(to.get(), "\n", 1) != 1) fail_errno("cannot write to a pipe");
    given_ = std::move(from);
    stands_in_ = true;
  }

  const Descriptor& given() const { return given_; }
  bool was_missed() const { return stands_in_ && bytes_waiting(given_.get()) == 0; }

 private:
  Descriptor given_;
  bool stands_in_ = false;
};

/// A value for BASH_ENV that runs the same file, with its output on standard error. Bash expands the value,
/// so each shell writes the few lines that it then reads, on whichever host it runs.
std::string quieted(std::string_view start_up) {
  constexpr std::string_view head = "$(cairn_file=$(command -p mktemp /tmp/cairn-start-XXXXXXXX) && ";
  if (start_up.starts_with(head)) return std::string(start_up);
  // Quotes would keep a leading ~/ or ~USER/ from being expanded.
  const std::size_t slash = start_up.find_first_of("/ \t\n\"'`$;&|<>()\\");
  const std::size_t home =
      start_up.starts_with('~') && slash < start_up.size() && start_up[slash] == '/' ? slash + 1 : 0;
  const std::string lines =
      fmt::format(R"(command -p rm -f "$BASH_SOURCE"; cairn_env=$BASH_ENV; BASH_ENV={}"{}"; )"
                  R"([ ! -f "$BASH_ENV" ] || . "$BASH_ENV" >&2; BASH_ENV=$cairn_env; unset cairn_env)",
                  start_up.substr(0, home), start_up.substr(home));
  return fmt::format(R"({}printf '%s\n' {} >|$cairn_file && echo $cairn_file || kill $$))", head,
                     shell_word(lines));
}

/// With these options, a failure in any part of a list or pipeline is the command's.
pid_t start_shell(std::string command, const Descriptor& input, const Descriptor& output) {
  // What the start-up file prints is not the command's, whether this shell reads it or a script's does.
  constexpr std::string_view start_up = "BASH_ENV=";
  std::vector<char*> variables;
  std::string quiet;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (const std::string_view text = *variable; text.starts_with(start_up)) {
      if (text == start_up) continue;
      quiet = std::string(start_up) + quieted(text.substr(start_up.size()));
      command.insert(0, "set -eo pipefail; ");
    } else {
      variables.push_back(*variable);
    }
  }
  if (!quiet.empty()) variables.push_back(quiet.data());
  variables.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  close_other_descriptors(files);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);
  std::array<std::string, 4> shell{"bash", "--norc", "-ceo", "pipefail"};
  const std::array<char*, 6> words{shell[0].data(), shell[1].data(), shell[2].data(),
                                   shell[3].data(), command.data(),  nullptr};
  pid_t child = 0;
  const int error = posix_spawnp(&child, words[0], &files, &attributes, words.data(), variables.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) fail(Errc::io, "cannot start bash: {}", std::strerror(error));
  return child;
}

}  // namespace

Input Input::from_file(std::string key, std::string file, bool allow_pipe) {
  Input input;
  input.key_ = std::move(key);
  input.source_ = std::move(file);
  const char* name = input.source_.c_str();
  const bool standard = input.source_ == "-";
  const auto check = [&](bool readable) {
    if (!readable) fail(Errc::invalid, "cannot read '{}': {}", name, std::strerror(errno));
  };
  struct stat about{};
  check((standard ? fstat(STDIN_FILENO, &about) : stat(name, &about)) == 0);
  if (S_ISDIR(about.st_mode))
    fail(Errc::invalid, "'{}' is a directory; name each file as KEY=FILE, or use cairn save", name);
  if (!S_ISREG(about.st_mode) && !allow_pipe && input.source_ != "/dev/null") {
    fail(Errc::invalid,
         "'{}' is a {}, so put cannot tell whether all its data came. Let put start the producer, with "
         "--command KEY=COMMAND, or give --allow-pipe to commit whatever comes",
         name, files::special_kind(about.st_mode));
  }
  // A named pipe is not opened, as its writer would notice.
  if (S_ISFIFO(about.st_mode)) {
    check(standard || access(name, R_OK) == 0);
    return input;
  }
  const Descriptor opened(standard ? dup(STDIN_FILENO) : ::open(name, O_RDONLY));
  check(static_cast<bool>(opened));
  if (!S_ISREG(about.st_mode) || is_made_on_reading(opened)) return input;
  input.stamp_ = files::stamp_of(about);
  input.tick_.add(*input.stamp_);
  const std::uint64_t start = lseek(opened.get(), 0, SEEK_CUR);
  if (start < input.stamp_->size) input.ranges_.push_back({start, input.stamp_->size - start});
  return input;
}

Input Input::from_command(std::string key, std::string command) {
  Input input;
  input.key_ = std::move(key);
  input.source_ = std::move(command);
  input.is_command_ = true;
  return input;
}

std::optional<std::uint64_t> Input::size() const {
  if (!stamp_) return std::nullopt;
  return ranges_.empty() ? 0 : ranges_.front().size;
}

Descriptor Input::open() const {
  if (source_ == "-") return Descriptor(dup(STDIN_FILENO));
  if (stamp_ && access(source_.c_str(), F_OK) != 0) fail_changed();
  return open_file(source_, O_RDONLY);
}

void Input::fail_changed() const {
  fail(Errc::aborted, "'{}' changed while it was being read; put it when nothing writes to it", source_);
}

void Input::check_stamp(const Descriptor& file) const {
  struct stat about{};
  if (fstat(file.get(), &about) != 0) fail_errno("cannot examine " + source_);
  if (files::stamp_of(about) != stamp_) fail_changed();
}

void Input::send_stream(Transaction& transaction, const Descriptor& stream,
                        const files::OnBytes& on_bytes) const {
  transaction.put_stream(key_, [&](void* into, std::size_t capacity) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(stream.get(), into, capacity));
    if (count < 0) fail_errno("cannot read " + source_);
    on_bytes(count);
    return static_cast<std::size_t>(count);
  });
}

void Input::send_output(Transaction& transaction, const files::OnBytes& on_bytes) const {
  const CommandInput input;
  auto [output, its_end] = make_pipe();
  const pid_t child = start_shell(source_, input.given(), Descriptor(std::move(its_end)));
  note_child(child);
  send_stream(transaction, output, on_bytes);
  int status = 0;
  const bool waited = TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) >= 0;
  note_child(0);
  if (!waited) fail_errno("cannot wait for " + source_);
  if (input.was_missed()) {
    fail(Errc::aborted,
         "'{}' read its standard input, but put's own is a pipe or device, which it does not pass on. "
         "Make the producer part of the command, or add </dev/null to the command",
         source_);
  }
  if (WIFSIGNALED(status)) fail(Errc::aborted, "'{}' was ended by signal {}", source_, WTERMSIG(status));
  if (status != 0) fail(Errc::aborted, "'{}' failed with exit code {}", source_, WEXITSTATUS(status));
}

void Input::send(Transaction& transaction, const files::OnBytes& on_bytes) {
  if (is_command_) return send_output(transaction, on_bytes);
  const Descriptor file = open();
  if (!stamp_) return send_stream(transaction, file, on_bytes);
  tick_.wait_out([&] { transaction.advance(); });
  const bool stamp_suffices = files::stamp_shows_changes(file);
  files::RangeReader reader(file, ranges_);
  transaction.put_stream(key_, [&](void* into, std::size_t capacity) {
    const std::size_t count = reader.read({static_cast<std::byte*>(into), capacity});
    on_bytes(count);
    return count;
  });
  if (!reader.complete()) fail_changed();
  check_stamp(file);
  if (!stamp_suffices) digest_ = reader.digest();
}

void Input::check_contents(Transaction& transaction) const {
  if (!digest_) return;
  const Descriptor file = open();
  files::RangeReader reader(file, ranges_);
  reader.skim([&] { transaction.advance(); });
  if (reader.digest() != digest_) fail_changed();
  check_stamp(file);
}

}  // namespace cairn::cli
