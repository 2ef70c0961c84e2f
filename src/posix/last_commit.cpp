#include "posix/last_commit.hpp"

#include "base/result.hpp"

namespace cairn::posix {

void LastCommit::start(Transaction& transaction) {
  Commit commit = transaction.commit_async();
  const std::lock_guard lock(mutex_);
  commit_ = std::move(commit);
}

std::optional<Commit> LastCommit::under_way() {
  const std::lock_guard lock(mutex_);
  return commit_;
}

void LastCommit::wait() {
  const auto commit = under_way();
  if (const auto why = commit ? commit->failure() : std::nullopt)
    fail(Errc::aborted, "the last checkpoint's commit has failed in the background: {}", *why);
}

void LastCommit::check() {
  if (const auto commit = under_way(); commit && commit->ready()) {
    wait();
    const std::lock_guard lock(mutex_);
    commit_.reset();
  }
}

}  // namespace cairn::posix
