// Any manifest is refused, or recovers into a catalog that loads and serves.
#include "unit/commit/decoders.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  cairn::commit::probe_manifest({reinterpret_cast<const char*>(data), size});
  return 0;
}
