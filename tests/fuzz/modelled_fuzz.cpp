// Any floats of any shape come back from the modelled codec, and any body decodes or gives a clean error.
#include <fuzzer/FuzzedDataProvider.h>

#include <vector>

#include "base/result.hpp"
#include "format/codec/model/modelled.hpp"
#include "format/fixed.hpp"

using namespace cairn;
using namespace cairn::format;
using namespace cairn::format::codec;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using Bytes = std::vector<std::byte>;
  FuzzedDataProvider input(data, size);
  const auto up_to = [&](std::uint8_t most) { return input.ConsumeIntegralInRange<std::uint8_t>(0, most); };
  const auto extent = [&](std::uint8_t most) { return input.ConsumeIntegralInRange<std::uint8_t>(1, most); };
  const auto isa = static_cast<Isa>(up_to(static_cast<std::uint8_t>(best_isa())));
  const Cube cube{
      input.PickValueInArray<std::uint8_t>({4, 8}), up_to(1), extent(6), extent(5), extent(6), extent(20)};
  const std::array<std::uint8_t, 4> damage{up_to(255), up_to(255), up_to(255), up_to(255)};
  const Bytes bytes = input.ConsumeRemainingBytes<std::byte>();
  if (bytes.empty()) return 0;

  Bytes decoded(cube.bytes());
  const auto expect_clean = [&](const Bytes& body) {
    const Errc code = attempt([&] { decode_modelled(body, decoded, isa); }).code();
    require(code == Errc::ok || code == Errc::corrupt || code == Errc::refused, "errors are clean");
  };

  Bytes raw(cube.bytes());
  for (std::size_t i = 0; i < raw.size(); ++i)
    raw[i] = bytes[i % bytes.size()] ^ static_cast<std::byte>(i % 8 == 1 ? i * i / 999 * damage[0] : 0);
  Bytes body(2 * raw.size() + 16 * KiB);
  body.resize(encode_modelled(raw, cube, body, isa).value());
  decode_modelled(body, decoded, isa);
  require(decoded == raw, "a body gives its bytes back");

  // The input as the streams behind a sound header.
  constexpr std::size_t header_bytes = 24;
  Bytes made(body.begin(), body.begin() + header_bytes);
  store<std::uint32_t>(&made[header_bytes - 4], bytes.size() * damage[1] / 256);
  made.insert(made.end(), bytes.begin(), bytes.end());
  expect_clean(made);

  body[damage[0] % body.size()] ^= static_cast<std::byte>(damage[1]);
  body[body.size() - 1 - damage[2] % body.size()] ^= static_cast<std::byte>(damage[3]);
  expect_clean(body);
  return 0;
}
