#include "base/ids.hpp"

#include <fmt/core.h>
#include <sys/random.h>

#include "base/result.hpp"

namespace cairn {

std::uint64_t random_u64() {
  std::uint64_t value = 0;
  if (getentropy(&value, sizeof value) != 0) fail_errno("cannot get random bytes");
  return value;
}

Uint128 random_u128() { return Uint128{random_u64()} << 64 | random_u64(); }

std::string random_token(std::size_t bytes) {
  std::string token;
  while (token.size() < 2 * bytes) token += fmt::format("{:016x}", random_u64());
  token.resize(2 * bytes);
  return token;
}

}  // namespace cairn
