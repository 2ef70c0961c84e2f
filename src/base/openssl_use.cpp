#include "base/openssl_use.hpp"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <memory>
#include <shared_mutex>
#include <thread>

#include "base/buffer.hpp"
#include "base/clock.hpp"

namespace cairn {
namespace {

// Long enough for the other threads to leave OpenSSL. Waiting for the fork itself could be a deadlock, as one
// of those may need a lock that this thread holds.
constexpr Millis pause_for_fork = 10ms;

std::shared_mutex in_use;
std::atomic<int> waiting_forks = 0;
thread_local unsigned depth = 0;

/// OpenSSL would free a thread's state by itself, but under one of its locks and with no OpenSslUse.
struct ThreadEnd {
  ~ThreadEnd() {
    const std::shared_lock lock(in_use);
    OPENSSL_thread_stop();
  }
};

// A signal handler may fork while its thread is in OpenSSL, and must not wait for that.
void before_fork() {
  if (depth > 0) return;
  ++waiting_forks;
  in_use.lock();
  --waiting_forks;
}

void in_parent() {
  if (depth == 0) in_use.unlock();
}

void in_child() {
  waiting_forks = 0;
  if (depth == 0) std::construct_at(&in_use);
}

[[gnu::constructor]] void watch_forks() {
  // curl's callbacks use buffers. So the handler that locks those must run after this one, and be added
  // first.
  Buffer::release_spare_memory();
  pthread_atfork(before_fork, in_parent, in_child);
}

}  // namespace

OpenSslUse::OpenSslUse() {
  if (depth++ > 0) return;
  thread_local const ThreadEnd end;
  // The lock prefers readers, so busy threads could keep a fork out for good.
  if (waiting_forks > 0) {
    for (const Instant limit = after(pause_for_fork); waiting_forks > 0 && Clock::now() < limit;)
      std::this_thread::sleep_for(100us);
  }
  in_use.lock_shared();
}

OpenSslUse::~OpenSslUse() {
  if (depth == 1) in_use.unlock_shared();
  --depth;
}

}  // namespace cairn
