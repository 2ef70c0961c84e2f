#include "node/common/watch.hpp"

#include "base/thread_stock.hpp"

namespace cairn::node {

void Watches::tick() {
  if (ThreadStock* stock = SharedThreads::stock()) stock->retry();
  for (Watch* watch : all_) watch->tick();
}

Watch::Watch(Watches& watches, Millis rest, Work work, std::function<bool()> wanted)
    : watches_(watches), rest_(rest), work_(std::move(work)), wanted_(std::move(wanted)) {
  watches_.all_.push_back(this);
}

Watch::~Watch() {
  stop();
  std::erase(watches_.all_, this);
}

void Watch::stop() {
  request_stop();
  worker_.stop();
}

void Watch::tick() {
  if (after(Watches::period / 2) < due_.load() || !wanted_()) return;
  due_ = Instant::max();
  worker_.run([this] {
    work_(stopping_.get_token());
    due_ = after(rest_);
  });
}

}  // namespace cairn::node
