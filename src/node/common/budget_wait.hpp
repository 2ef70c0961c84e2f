#pragma once

#include <future>

#include "base/budget.hpp"

namespace cairn::node {

/// Blocks until the budget grants those bytes.
inline Budget::Share await_share(Budget& budget, std::size_t bytes) {
  const auto granted = std::make_shared<std::promise<Budget::Share>>();
  auto share = granted->get_future();
  budget.acquire(bytes, [granted](Budget::Share given) { granted->set_value(std::move(given)); });
  return share.get();
}

}  // namespace cairn::node
