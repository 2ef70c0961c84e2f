#include "client/c/call.hpp"

#include <algorithm>
#include <cstring>

#include "base/limits.hpp"

static_assert(CAIRN_IO == static_cast<int>(cairn::Errc::io));
static_assert(CAIRN_BOOL == static_cast<int>(cairn::Type::boolean));
static_assert(CAIRN_STATE_PRUNED == static_cast<int>(cairn::State::pruned));
static_assert(CAIRN_TO_DEVICE == static_cast<int>(cairn::Direction::to_device));
static_assert(CAIRN_DIMENSIONS == cairn::limits::dimensions);

namespace cairn::c {
namespace {

// Fixed in size, so that running out of memory can be reported too.
thread_local char error_text[2 * limits::reason_bytes];

// No struct will grow past this, so a larger size was never set.
constexpr std::size_t largest_struct = 4 * KiB;

struct Stopped : std::runtime_error {
  using runtime_error::runtime_error;
};

std::size_t struct_size(const void* theirs, const char* name) {
  const std::size_t size = *static_cast<const std::size_t*>(theirs);
  if (size < sizeof size || size > largest_struct || size % sizeof size != 0)
    fail(Errc::invalid, "the struct_size of a {0} is {1}; set it to sizeof({0})", name, size);
  return size;
}

}  // namespace

cairn_code record_failure() noexcept {
  try {
    throw;
  } catch (const Error& error) {
    return cairn_fail(static_cast<cairn_code>(error.code()), error.what());
  } catch (const Stopped& stopped) {
    return cairn_fail(CAIRN_STOPPED, stopped.what());
  } catch (const std::bad_alloc&) {
    return cairn_fail(CAIRN_IO, "out of memory");
  } catch (const std::exception& error) {
    return cairn_fail(CAIRN_IO, error.what());
  } catch (...) {
    return cairn_fail(CAIRN_IO, "a callback threw an exception of unknown type");
  }
}

void go_on_if_zero(int answer) {
  if (answer != 0) throw Stopped(fmt::format("a callback stopped the call by returning {}", answer));
}

DeviceCopy copy_from(cairn_device_copy* copy, void* user) {
  if (copy == nullptr) return {};
  return [copy, user](void* to, const void* from, std::size_t size, Direction direction) {
    go_on_if_zero(copy(to, from, size, static_cast<cairn_direction>(direction), user));
  };
}

void fail_null(const char* what) { fail(Errc::invalid, "{} is a null pointer", what); }

void read_sized(const void* theirs, void* ours, std::size_t our_size, const char* name) {
  const std::span bytes(static_cast<const char*>(theirs), struct_size(theirs, name));
  const std::size_t known = std::min(bytes.size(), our_size);
  if (std::ranges::any_of(bytes.subspan(known), [](char byte) { return byte != 0; }))
    fail(Errc::invalid, "a {} has a member set that this library is too old to know", name);
  std::memcpy(ours, theirs, known);
}

void write_sized(const void* ours, std::size_t our_size, void* theirs, const char* name) {
  const std::size_t size = struct_size(theirs, name);
  std::memset(theirs, 0, size);
  std::memcpy(theirs, ours, std::min(size, our_size));
  *static_cast<std::size_t*>(theirs) = size;
}

Type type_from(cairn_type type) {
  if (type < CAIRN_BYTES || type > CAIRN_BOOL) fail(Errc::invalid, "{} is not an element type", type);
  return static_cast<Type>(type);
}

std::optional<Type> memory_type_from(cairn_type type) {
  return type == CAIRN_OTHER ? std::nullopt : std::optional(type_from(type));
}

void set_duration(Millis& duration, std::int64_t ms, const char* name) {
  if (ms < 0) fail(Errc::invalid, "{} is {}, but must not be negative", name, ms);
  if (ms > 0) duration = Millis(ms);
}

void check_dimensions(std::uint32_t dimensions) {
  if (dimensions > CAIRN_DIMENSIONS)
    fail(Errc::invalid, "{} dimensions are too many; the limit is {}", dimensions, limits::dimensions);
}

}  // namespace cairn::c

const char* cairn_error() { return cairn::c::error_text; }

cairn_code cairn_fail(cairn_code code, const char* message) {
  auto& text = cairn::c::error_text;
  message = cairn::c::or_empty(message);
  const std::size_t size = strnlen(message, sizeof text - 1);
  std::memmove(text, message, size);
  text[size] = '\0';
  return code;
}
