#include "posix/hooks/process.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/fork.hpp"
#include "base/text.hpp"
#include "posix/hooks/descriptors.hpp"
#include "posix/meeting.hpp"

namespace cairn::posix {
namespace {

constexpr int stopped_code = 4;

enum class Phase : std::uint8_t { before_mpi, running, finished };

struct Process {
  explicit Process(Settings given) : settings(std::move(given)), names(settings) {}

  const Settings settings;
  const Names names;
  std::atomic<Phase> phase = Phase::before_mpi;
  std::recursive_mutex mutex;
  std::optional<Mpi> mpi;
  std::optional<Job> job;
  std::string owner;
  OwningProcess rank_process;
  pid_t rank_id = 0;
  std::atomic<bool>* child_was_refused = nullptr;  ///< In memory that children share.
};

/// Null unless `cairn exec` has started the program. It is never destroyed, as hooks run to the very end.
std::atomic<Process*> process = nullptr;

Process& state() { return *process.load(); }

void say(const std::string& message) {
  const std::string line = "cairn: " + printable_lines(message) + '\n';
  (void)!::write(STDERR_FILENO, line.data(), line.size());
}

/// A launcher that hears of an abort may drop the output that it has not yet taken.
void let_launcher_read() {
  int unread = 0;
  for (int tries = 0; tries < 200 && ::ioctl(STDERR_FILENO, FIONREAD, &unread) == 0 && unread > 0; ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

std::string started_file() {
  return fmt::format("/proc/{}/fd/{}", state().settings.process, state().settings.started_descriptor);
}

/// A wrapper may have closed that descriptor, and used its number again.
bool has_started_file() {
  std::error_code failed;
  return std::filesystem::read_symlink(started_file(), failed)
      .native()
      .starts_with(fmt::format("/memfd:{}", started_file_name));
}

void check_mpi_was_started(int status, void*) {
  const Inside inside;
  if (status != 0 || state().phase != Phase::before_mpi ||
      std::cmp_not_equal(::getpid(), state().settings.process))
    return;
  std::error_code failed;
  if (!has_started_file() || std::filesystem::file_size(started_file(), failed) != 0) return;
  say("the program has ended without a call of MPI_Init in a shared MPI library, so nothing is saved; for "
      "such "
      "a program, use cairn save");
  std::exit(stopped_code);
}

[[gnu::constructor]] void read_settings() {
  const char* text = std::getenv(settings_variable);
  if (text == nullptr) return;
  try {
    process = new Process(from_variable(text));
  } catch (const std::exception&) {
    stop(settings_variable, "only cairn exec may set this variable");
  }
  ::on_exit(check_mpi_was_started, nullptr);
}

}  // namespace

void stop(std::string_view call, std::string_view why) {
  const Inside inside;
  const bool has_mpi = process != nullptr && state().mpi && state().phase != Phase::finished && !is_child();
  const std::string message =
      fmt::format("{}{}: {}", has_mpi ? fmt::format("rank {}: ", state().mpi->rank()) : "", call, why);
  say(message);
  if (has_mpi) {
    state().mutex.lock();
    if (state().job) {
      (void)attempt([&] { state().job->draft->abort(message); });
      if (const auto saved = attempt([] { state().job->last_commit.wait(); });
          !saved.ok() && saved.failure().message != why)
        say(saved.failure().message);
    }
    let_launcher_read();
    (void)attempt([&] { state().mpi->abort(stopped_code); });
  }
  ::_exit(stopped_code);
}

bool awaits_mpi() { return process != nullptr && state().phase == Phase::before_mpi; }

void leave_environment() {
  const Inside inside;
  ::unsetenv(settings_variable);
  // `cairn exec` has put this library first, but a wrapper may have put others before it.
  Dl_info self{};
  ::dladdr(reinterpret_cast<void*>(&leave_environment), &self);
  const char* given = std::getenv("LD_PRELOAD");
  std::string preloads = given == nullptr ? "" : given;
  if (const std::size_t at = preloads.find(self.dli_fname); at != std::string::npos)
    ::setenv("LD_PRELOAD", preloads.erase(at, std::string_view(self.dli_fname).size() + 1).c_str(), 1);
  if (has_started_file()) (void)!::truncate(started_file().c_str(), 1);
}

void start_job() try {
  const Inside inside;
  Process& own = state();
  own.rank_id = ::getpid();
  own.rank_process = {};
  void* shared = ::mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) fail_errno("map a page");
  own.child_was_refused = new (shared) std::atomic<bool>(false);
  own.mpi.emplace();
  own.job.emplace(own.settings, own.names, *own.mpi);
  own.owner = own.job->stubs.owner();
  own.phase = Phase::running;
} catch (const std::exception& error) {
  stop("MPI_Init", error.what());
}

void finish_job() {
  with_job("MPI_Finalize", [](Job& job) {
    check_children();
    part(job);
    state().phase = Phase::finished;
    forget_open_files();
    state().job.reset();
  });
}

void before_leaving(const char* call) try {
  if (Inside::now() || !job_runs() || is_child()) return;
  const Inside inside;
  current_job().last_commit.wait();
} catch (const std::exception& error) {
  stop(call, error.what());
}

bool job_runs() { return process != nullptr && state().phase == Phase::running && !is_forked(); }

const Mpi* running_mpi() { return job_runs() ? &*state().mpi : nullptr; }

bool is_forked() { return !state().rank_process.is_current(); }

bool is_child() { return ::getpid() != state().rank_id; }

int refuse_in_child(const char* call) {
  state().child_was_refused->store(true);
  const std::string_view words[] = {"cairn: ", call,
                                    ": a child process cannot use a checkpoint's open file\n"};
  for (const std::string_view word : words) (void)!::write(STDERR_FILENO, word.data(), word.size());
  errno = EBADF;
  return -1;
}

void check_children() {
  if (state().child_was_refused->load())
    fail(Errc::refused, "a child process has used a checkpoint's open file; let the rank itself write it");
}

std::recursive_mutex& job_mutex() { return state().mutex; }

Job& current_job() {
  if (!state().job) fail(Errc::refused, "a checkpoint's file cannot be used after MPI_Finalize");
  return *state().job;
}

std::optional<std::string> name_for_call(const char* call, int folder, const char* path, bool writes) {
  if (process == nullptr || Inside::now() || path == nullptr || *path == 0) return std::nullopt;
  const bool runs = job_runs();
  // What a rank's child writes is real, and the census finds it.
  if (!runs && (!writes || state().phase == Phase::running)) return std::nullopt;
  const Inside inside;
  const int old_error = errno;
  auto name = state().names.find(folder, path);
  errno = old_error;
  if (runs) return name;
  if (name && state().names.matches(*name)) {
    stop(call,
         fmt::format(
             "{} matches, but is written {}; keep it out of --match, or use cairn save", quote(*name),
             awaits_mpi() ? "before a call of MPI_Init in a shared MPI library" : "after MPI_Finalize"));
  }
  return std::nullopt;
}

std::optional<std::string> stub_for_call(const char* call, int folder, const char* path) {
  const auto name = name_for_call(call, folder, path);
  if (!name) return std::nullopt;
  return with_job(call, [&](Job& job) -> std::optional<std::string> {
    job.publish_sizes();
    if (!has_stub(job, *name)) return std::nullopt;
    std::string stub = job.stubs.path_of(*name);
    refresh_stub(AT_FDCWD, stub.c_str());
    return stub;
  });
}

bool is_own_stub(std::string_view owner) { return job_runs() && owner == state().owner; }

}  // namespace cairn::posix
