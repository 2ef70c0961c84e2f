// Any index entry is refused, or names only places inside its segment.
#include "unit/commit/decoders.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  cairn::commit::probe_entry({reinterpret_cast<const char*>(data), size});
  return 0;
}
