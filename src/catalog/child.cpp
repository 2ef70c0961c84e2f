#include "catalog/child.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <sstream>

#include "base/result.hpp"

namespace cairn::catalog {
namespace {

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

void redirect(int from, int to) {
  if (from >= 0) dup2(from, to);
}

/// Runs between vfork and exec, so it makes system calls only.
[[noreturn]] void become(char* const* arguments, char* const* environment, const char* log, pid_t parent) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent) {
    redirect(open("/dev/null", O_RDONLY), STDIN_FILENO);
    // A full disk may refuse the log, which is no reason not to run.
    const int output = open(log, O_WRONLY | O_CREAT | O_APPEND, 0600);
    redirect(output, STDOUT_FILENO);
    redirect(output, STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    execve(arguments[0], arguments, environment);
  }
  _exit(127);
}

}  // namespace

Child::Child(const std::filesystem::path& program, std::vector<std::string> arguments,
             std::vector<std::string> environment, const std::filesystem::path& log) {
  arguments.insert(arguments.begin(), program);
  const auto argv = pointers_to(arguments);
  const auto envp = pointers_to(environment);
  const pid_t parent = getpid();
  // posix_spawn cannot ask for the parent's death signal, and fork would copy the node's page tables.
  // NOLINTBEGIN(bugprone-unsafe-functions,clang-analyzer-security.*,clang-analyzer-unix.Vfork)
  const pid_t pid = vfork();
  if (pid == 0) become(argv.data(), envp.data(), log.c_str(), parent);
  // NOLINTEND(bugprone-unsafe-functions,clang-analyzer-security.*,clang-analyzer-unix.Vfork)
  if (pid < 0) fail_errno("cannot start " + program.string());
  pid_ = pid;
}

Child::~Child() {
  if (!running()) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool Child::running() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

std::filesystem::path find_program(const std::string& name) {
  const char* path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe): nothing sets it.
  std::istringstream others(path != nullptr ? path : "/usr/bin");
  std::string folder = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  do {
    auto program = std::filesystem::path(folder) / name;
    if (access(program.c_str(), X_OK) == 0 && is_regular_file(program)) return program;
  } while (std::getline(others, folder, ':'));
  fail(Errc::io, "the program {} is neither beside this one nor on PATH", name);
}

}  // namespace cairn::catalog
