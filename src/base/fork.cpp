#include "base/fork.hpp"

#include <pthread.h>

#include "base/result.hpp"

namespace cairn {
namespace {

/// How many lie between this process and the one that loaded the library.
unsigned forks = 0;

[[gnu::constructor]] void count_forks() {
  pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

}  // namespace

OwningProcess::OwningProcess() : forks_(forks) {}

bool OwningProcess::is_current() const { return forks_ == forks; }

void OwningProcess::check() const {
  if (!is_current()) fail(Errc::invalid, "this was opened before a fork; connect again in the new process");
}

}  // namespace cairn
