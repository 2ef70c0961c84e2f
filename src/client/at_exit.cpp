#include "client/at_exit.hpp"

#include <pthread.h>

namespace cairn::client {
namespace {

struct OpenContexts {
  std::mutex mutex;
  std::vector<std::weak_ptr<Context>> all;
};

// Never destroyed. A forked child starts with its own, as the parent's commits are not its to finish.
OpenContexts*& open_contexts() {
  static auto* contexts = [] {
    pthread_atfork(nullptr, nullptr, [] { open_contexts() = new OpenContexts; });
    return new OpenContexts;
  }();
  return contexts;
}

// Unlike an atexit handler, this runs after the program's own handlers and destructors, which may yet wait.
[[gnu::destructor]] void finish_all() {
  OpenContexts& contexts = *open_contexts();
  const std::lock_guard lock(contexts.mutex);
  for (const auto& weak : contexts.all) {
    if (const auto context = weak.lock()) context->finish_commits();
  }
}

}  // namespace

void finish_commits_at_exit(std::weak_ptr<Context> context) {
  OpenContexts& contexts = *open_contexts();
  const std::lock_guard lock(contexts.mutex);
  std::erase_if(contexts.all, [](const auto& weak) { return weak.expired(); });
  contexts.all.push_back(std::move(context));
}

}  // namespace cairn::client
