// What a read may expect of its block.
#pragma once

#include <cairn/types.hpp>

namespace cairn::client {

/// Throws Invalid unless a block of this type and size meets the request's `type` and `whole`.
void check_expectation(const ReadRequest& request, Type type, std::uint64_t size);

}  // namespace cairn::client
