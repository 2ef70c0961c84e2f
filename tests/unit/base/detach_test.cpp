#include <gtest/gtest.h>

#include <future>

#include "base/threads.hpp"

namespace cairn {
namespace {

thread_local std::function<void()> while_detaching;

}  // namespace

// The linker's --wrap puts the second in the place of std::thread::detach.
void real_detach(std::thread* thread) __asm__("__real__ZNSt6thread6detachEv");
[[gnu::used]] void watched_detach(std::thread* thread) __asm__("__wrap__ZNSt6thread6detachEv");

void watched_detach(std::thread* thread) {
  real_detach(thread);
  if (while_detaching) while_detaching();
}

TEST(DetachedThread, DoesNotEndWhileItIsBeingDetached) {
  const auto ending = std::make_shared<std::promise<void>>();
  const std::future<void> ended = ending->get_future();
  std::optional<std::future_status> meanwhile;
  while_detaching = [&] { meanwhile = ended.wait_for(100ms); };

  start_detached([last = std::shared_ptr<void>(nullptr, [ending](void*) { ending->set_value(); })] {});
  while_detaching = nullptr;

  EXPECT_EQ(meanwhile, std::future_status::timeout);
  ended.wait();
}

}  // namespace cairn
