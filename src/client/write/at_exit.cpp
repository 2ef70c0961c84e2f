#include "client/context/at_exit.hpp"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/openssl_use.hpp"
#include "client/write/writer.hpp"

namespace cairn::client {
namespace {

struct OpenContexts {
  std::mutex mutex;
  std::vector<std::weak_ptr<Context>> all;
};

constinit std::atomic<bool> loans_suspended = false;
constinit std::atomic<int> unsettled_commits = 0;
constinit std::atomic<int> unawaited_failures = 0;

void tell_at_once(std::string_view text) { std::ignore = ::write(STDERR_FILENO, text.data(), text.size()); }

std::vector<std::shared_ptr<Context>> open_contexts() {
  auto& contexts = per_process<OpenContexts>();
  std::vector<std::shared_ptr<Context>> open;
  const std::lock_guard lock(contexts.mutex);
  for (const auto& weak : contexts.all) {
    if (auto context = weak.lock()) open.push_back(std::move(context));
  }
  return open;
}

void for_open_writers(const std::function<void(Writer&)>& visit) {
  for (const auto& context : open_contexts()) {
    for (const auto& writer : context->open_writers()) visit(*writer);
  }
}

// In every Store, what is to be aborted is told so before anything is waited for.
void finish_all_commits() {
  for_open_writers(&Writer::end_loans);
  if (unsettled_commits > 0) abort_what_commits_wait_for();
  for (const auto& context : open_contexts()) context->finish_commits();
}

void fail_program(int status, void*) {
  // In glibc a second call of exit goes on where the first one is, and so still flushes every stream.
  if (status % 256 == 0 && tell_unawaited_failures()) std::exit(EXIT_FAILURE);
}

// Unlike an atexit handler, this runs after the program's own handlers and destructors, which may yet wait.
[[gnu::destructor]] void finish_at_exit() {
  finish_all_commits();
  // A handler that is added now runs after all libraries' destructors, which flush Fortran's and C++'s files.
  if (unawaited_failures > 0) ::on_exit(fail_program, nullptr);
}

// A signal handler may call quick_exit, so this takes no lock unless there is a checkpoint to save.
void finish_at_quick_exit(void*, int status) {
  if (status % 256 != 0) return tell_unsaved_commits();
  if (unsettled_commits > 0) finish_all_commits();
  if (tell_unawaited_failures()) std::_Exit(EXIT_FAILURE);
}

[[gnu::constructor]] void watch_exits() {
  // glibc passes each handler a null pointer and the status.
  std::at_quick_exit(reinterpret_cast<void (*)()>(finish_at_quick_exit));
  // The parent's commits are not a child's to finish.
  pthread_atfork(nullptr, nullptr, [] { unsettled_commits = unawaited_failures = 0; });
}

}  // namespace

void finish_commits_at_exit(std::weak_ptr<Context> context) {
  auto& contexts = per_process<OpenContexts>();
  const std::lock_guard lock(contexts.mutex);
  std::erase_if(contexts.all, [](const auto& weak) { return weak.expired(); });
  contexts.all.push_back(std::move(context));
}

void suspend_loans_at_exit() {
  const OpenSslUse no_fork;  // A child would inherit the lock of the list of handlers.
  std::atexit([] {
    loans_suspended = true;
    for_open_writers(&Writer::suspend_loans);
  });
}

void resume_loans_up_to(const Writer& awaited) {
  if (!loans_suspended) return;
  for_open_writers([&](Writer& writer) {
    if (writer.run_name() == awaited.run_name() && writer.version() <= awaited.version())
      writer.resume_loans();
  });
}

void abort_what_commits_wait_for() {
  std::map<std::string, VersionId> highest;
  for_open_writers([&](Writer& writer) {
    if (writer.committing())
      highest[writer.run_name()] = std::max(highest[writer.run_name()], writer.version());
  });
  for_open_writers([&](Writer& writer) {
    const auto commit = highest.find(writer.run_name());
    if (!writer.committing() && commit != highest.end() && writer.version() <= commit->second)
      writer.request_abort("a rank's program ended without committing");
  });
}

void count_unsettled_commit(int change) { unsettled_commits += change; }

void tell_unsaved_commits() {
  if (unsettled_commits + unawaited_failures > 0)
    tell_at_once("cairn: the program ends without waiting for a commit that has not succeeded\n");
}

void count_unawaited_failure(int change) { unawaited_failures += change; }

bool tell_unawaited_failures() {
  if (unawaited_failures == 0) return false;
  tell_at_once("cairn: the exit status is 1, because a commit failed that the program did not wait for\n");
  return true;
}

}  // namespace cairn::client
