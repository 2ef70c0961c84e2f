#include "cli/job/child.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/text.hpp"
#include "cli/common/spawn.hpp"

namespace cairn::cli::job {
namespace {

namespace fs = std::filesystem;

/// Its folder in /proc empties when it ends, so a stranger who gets the ID is not taken for it.
struct Relative {
  pid_t pid = 0;
  Descriptor folder;

  bool lives() const { return Descriptor(openat(folder.get(), "ns/pid", O_PATH | O_CLOEXEC)).get() >= 0; }
};

void add_descendants(pid_t parent, std::vector<Relative>& family) {
  std::error_code gone;
  for (fs::directory_iterator task(fmt::format("/proc/{}/task", parent), gone), end; task != end;
       task.increment(gone)) {
    std::ifstream children(task->path() / "children");
    for (pid_t pid = 0; children >> pid;) {
      family.push_back({pid, Descriptor(open(fmt::format("/proc/{}", pid).c_str(), O_PATH | O_CLOEXEC))});
      add_descendants(pid, family);
    }
  }
}

std::vector<std::string> environment_for(const Child::Options& options) {
  std::vector<std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string variable = *entry;
    const auto excludes = [&](const std::string& start) { return variable.starts_with(start); };
    if (!options.variables.contains(variable.substr(0, variable.find('='))) &&
        std::ranges::none_of(options.without, excludes))
      variables.push_back(variable);
  }
  for (const auto& [name, value] : options.variables) variables.push_back(fmt::format("{}={}", name, value));
  return variables;
}

}  // namespace

std::string own_program() { return fs::read_symlink("/proc/self/exe"); }

// posix_spawn cannot ask for a signal at its parent's death.
Child::Child(const std::vector<std::string>& words, const Options& options) {
  std::vector<std::string> arguments = words;
  std::vector<std::string> variables = environment_for(options);
  const std::vector<char*> argv = pointers_to(arguments);
  const std::vector<char*> envp = pointers_to(variables);
  const Descriptor log =
      options.log.empty() ? Descriptor() : open_file(options.log, O_WRONLY | O_CREAT | O_APPEND);
  const Descriptor nothing = open_file("/dev/null", O_RDONLY);
  sigset_t blocked;
  sigemptyset(&blocked);
  for (const int number : job_signals) {
    if (options.deaf) sigaddset(&blocked, number);
  }
  auto [errors, report] = make_pipe();
  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ < 0) fail_errno("cannot start " + words.front());
  if (pid_ == 0) {
    ::signal(SIGPIPE, SIG_DFL);
    pthread_sigmask(SIG_SETMASK, &blocked, nullptr);
    prctl(PR_SET_PDEATHSIG, options.on_our_death);
    if (log) {
      setsid();
      dup2(nothing.get(), STDIN_FILENO);
      for (const int output : {STDOUT_FILENO, STDERR_FILENO}) dup2(log.get(), output);
    }
    if (getppid() == parent) execvpe(argv[0], argv.data(), envp.data());
    const int error = errno;
    (void)!write(report.get(), &error, sizeof error);
    _exit(127);
  }
  report = {};
  int error = 0;
  if (TEMP_FAILURE_RETRY(read(errors.get(), &error, sizeof error)) <= 0) return;
  end(0ms);
  fail(Errc::invalid, "cannot run {}: {}", quote(words.front()), std::strerror(error));
}

std::optional<int> Child::exit_code() {
  if (int status = 0; !exit_code_ && waitpid(pid_, &status, WNOHANG) == pid_)
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return exit_code_;
}

void Child::signal(int number) {
  if (!exit_code()) kill(pid_, number);
}

void Child::end(Millis grace) {
  if (exit_code()) return;
  std::vector<Relative> family;
  const auto signal_all = [&](int number) {
    // Another namespace's /proc has other IDs.
    if (std::error_code none;
        !exit_code() && fs::read_symlink("/proc/self", none) == std::to_string(getpid()))
      add_descendants(pid_, family);
    signal(number);
    for (const Relative& relative : family) {
      if (relative.lives()) kill(relative.pid, number);
    }
  };
  const auto all_gone = [&] { return exit_code() && std::ranges::none_of(family, &Relative::lives); };
  if (grace > 0ms) {
    signal_all(SIGTERM);
    wait_until(after(grace), all_gone);
  }
  signal_all(SIGKILL);
  // One that is stuck in a dead disk must not hold up the rest.
  wait_until(after(10s), [this] { return exit_code().has_value(); });
}

}  // namespace cairn::cli::job
