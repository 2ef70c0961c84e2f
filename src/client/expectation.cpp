#include "client/expectation.hpp"

#include "base/result.hpp"
#include "base/text.hpp"

namespace cairn::client {
namespace {

bool is_real(Type type) { return type == Type::f32 || type == Type::f64; }

std::string elements(Type type) {
  return fmt::format("{}-bit {}", 8 * size_of(type), is_real(type) ? "reals" : "integers");
}

}  // namespace

void check_expectation(const ReadRequest& request, Type type, std::uint64_t size) {
  if (request.type != Type::bytes && type != Type::bytes &&
      (size_of(type) != size_of(request.type) || is_real(type) != is_real(request.type))) {
    fail(Errc::invalid, "the block {} holds {}, not {}", quote(request.key), elements(type),
         elements(request.type));
  }
  if (request.whole && request.offset + request.size != size) {
    fail(Errc::invalid, "the block {} has {} bytes, but the read is of {}", quote(request.key), size,
         request.offset + request.size);
  }
}

}  // namespace cairn::client
