// Any bytes give Corrupt, or a record that survives being encoded and decoded again.
#include "../unit/base/serial_sample.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cairn;
  using serial::test::Sample;
  auto sample = attempt([&] { return serial::decode<Sample>({reinterpret_cast<const char*>(data), size}); });
  if (sample.ok()) {
    require(serial::decode<Sample>(serial::encode(sample.value())) == sample.value(), "a record comes back");
  } else {
    require(sample.code() == Errc::corrupt, "bad bytes give Corrupt");
  }
  return 0;
}
