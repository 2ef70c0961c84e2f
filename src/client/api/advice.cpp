#include "client/api/run_handle.hpp"

namespace cairn {

Advice Run::advise(std::uint64_t bytes) const {
  return handle_->context->ask(commit::query::Advise{name(), bytes}).advice;
}

}  // namespace cairn
