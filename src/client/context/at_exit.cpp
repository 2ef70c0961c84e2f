#include "client/context/at_exit.hpp"

#include <pthread.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

namespace cairn::client {
namespace {

struct OpenContexts {
  std::mutex mutex;
  std::vector<std::weak_ptr<Context>> all;
  std::atomic<int> unawaited_failures = 0;
};

// Never destroyed. A forked child starts with its own, as the parent's commits are not its to finish.
OpenContexts*& open_contexts() {
  static auto* contexts = [] {
    pthread_atfork(nullptr, nullptr, [] { open_contexts() = new OpenContexts; });
    return new OpenContexts;
  }();
  return contexts;
}

void fail_program(int status, void*) {
  // In glibc a second call of exit goes on where the first one is, and so still flushes every stream.
  if (status % 256 == 0 && tell_unawaited_failures()) std::exit(EXIT_FAILURE);
}

// Unlike an atexit handler, this runs after the program's own handlers and destructors, which may yet wait.
[[gnu::destructor]] void finish_all() {
  OpenContexts& contexts = *open_contexts();
  const std::lock_guard lock(contexts.mutex);
  for (const auto& weak : contexts.all) {
    if (const auto context = weak.lock()) context->finish_commits();
  }
  // A handler that is added now runs after all libraries' destructors, which flush Fortran's and C++'s files.
  if (contexts.unawaited_failures > 0) ::on_exit(fail_program, nullptr);
}

}  // namespace

void finish_commits_at_exit(std::weak_ptr<Context> context) {
  OpenContexts& contexts = *open_contexts();
  const std::lock_guard lock(contexts.mutex);
  std::erase_if(contexts.all, [](const auto& weak) { return weak.expired(); });
  contexts.all.push_back(std::move(context));
}

void count_unawaited_failure(int change) { open_contexts()->unawaited_failures += change; }

bool tell_unawaited_failures() {
  if (open_contexts()->unawaited_failures == 0) return false;
  std::fputs("cairn: the exit status is 1, because a commit failed that the program did not wait for\n",
             stderr);
  return true;
}

}  // namespace cairn::client
