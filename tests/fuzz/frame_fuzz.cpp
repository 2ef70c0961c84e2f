// Any bytes come back from a frame under any hint, and any frame decodes or gives a clean error.
#include <fuzzer/FuzzedDataProvider.h>

#include <vector>

#include "base/result.hpp"
#include "format/codec/predicted.hpp"
#include "format/frame.hpp"

using namespace cairn;
using namespace cairn::format;

namespace {

using Bytes = std::vector<std::byte>;

void expect_clean(const std::function<void()>& work) {
  const auto result = attempt([&] { work(); });
  require(result.ok() || result.code() == Errc::corrupt || result.code() == Errc::refused,
          "errors are clean");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const auto up_to = [&](std::size_t most) { return input.ConsumeIntegralInRange<std::uint32_t>(0, most); };
  const FrameHint hint{static_cast<Type>(up_to(static_cast<std::size_t>(Type::boolean))), up_to(2000),
                       up_to(100)};
  const auto effort = static_cast<Effort>(up_to(2));
  const auto isa = static_cast<codec::Isa>(up_to(static_cast<std::size_t>(codec::best_isa())));
  const std::size_t raw_size = 1 + up_to(up_to(255) == 1 ? limits::frame_bytes - 1 : 4095);
  const std::array<std::uint32_t, 4> damage{up_to(40), up_to(255), up_to(65535), up_to(255)};
  const Bytes bytes = input.ConsumeRemainingBytes<std::byte>();

  Bytes decoded(raw_size);
  expect_clean([&] { check_frames(bytes, {}, 0); });
  expect_clean([&] { codec::decode_predicted(bytes, decoded, isa); });
  if (bytes.empty()) return 0;

  // Repeating the input with a drift makes data that is long enough to survey, and that can be predicted.
  Bytes raw(raw_size);
  for (std::size_t i = 0; i < raw_size; ++i) {
    raw[i] = bytes[i % bytes.size()] ^ static_cast<std::byte>(i % 8 == 0 ? i * i / 999 : 0);
  }
  static FrameEncoder encoder;
  Bytes frame(raw_size + frame_overhead_bytes);
  frame.resize(encoder.encode(raw, hint, effort, 1, frame));
  require(check_frame(frame, 1).stored == frame.size(), "a frame passes its check");
  decode_frame(frame, decoded);
  require(decoded == raw, "a frame gives its bytes back");

  frame[damage[0] % frame.size()] ^= static_cast<std::byte>(damage[1]);
  frame[damage[2] % frame.size()] ^= static_cast<std::byte>(damage[3]);
  expect_clean([&] { decode_frame(frame, decoded); });
  return 0;
}
