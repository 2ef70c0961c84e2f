// modelled_samples FOLDER        decodes the stored bodies in every way that this processor has
// modelled_samples FOLDER write  makes them. Never replace one that a release has written
//
// Each body holds the checksum of the bytes that its writer had.
#include <fmt/core.h>

#include <cfenv>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/result.hpp"
#include "format/codec/model/modelled.hpp"
#include "unit/format/solvers.hpp"

namespace {

using namespace cairn;
using namespace cairn::format;
using namespace cairn::format::codec;

std::string encoded(ByteView raw, const Cube& cube, Isa isa) {
  const Buffer body = Buffer::allocate(2 * raw.size());
  return std::string(text_of(body).substr(0, encode_modelled(raw, cube, body.span(), isa).value()));
}

template <class T>
void write_samples(const std::filesystem::path& folder) {
  const auto write = [&](std::string_view name, const samples::Block& block, const Cube& cube) {
    std::ofstream(folder / fmt::format("{}-f{}.bin", name, bits_of<T>))
        << encoded(bytes_of(block.bytes), cube, best_isa());
  };
  for (const auto& [name, block] : {std::pair{"gas", samples::gas<T>(7)},
                                    {"staggered", samples::staggered<T>(8)},
                                    {"guided", samples::guided<T>(16)},
                                    {"ghosts", samples::ghosts<T>(6)},
                                    {"extremes", samples::extremes<T>(8)}}) {
    write(name, block, samples::cube_of(block));
  }
  write("flat", samples::interleaved(samples::gas<T>(6)), {sizeof(T), 1, 8, 1, 6, 36});
  write("line", samples::extremes<T>(6), {sizeof(T), 0, 5, 1, 1, 216});
}

/// Rounds upwards, flushes subnormals, and traps, as a host program may.
void spoil_arithmetic() {
  std::fesetround(FE_UPWARD);
  feenableexcept(FE_ALL_EXCEPT);
#ifdef __x86_64__
  __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() | 0x8040);
#elif defined(__aarch64__)
  std::uint64_t control = 0;
  asm volatile("mrs %0, fpcr" : "=r"(control));
  asm volatile("msr fpcr, %0" : : "r"(control | 3 << 24));
#endif
}

void check_sample(const std::filesystem::path& file) {
  std::ostringstream stream;
  stream << std::ifstream(file).rdbuf();
  const std::string body = stream.str();
  const auto field = [&](std::size_t at) { return get<std::uint32_t>(&body.at(at)); };
  const Cube cube{get<std::uint8_t>(&body[1]),
                  get<std::uint8_t>(&body[2]),
                  get<std::uint8_t>(&body[3]),
                  field(4),
                  field(8),
                  field(12)};
  const Buffer raw = Buffer::allocate(cube.bytes());
  for (auto isa = Isa::baseline; isa <= best_isa(); isa = static_cast<Isa>(static_cast<int>(isa) + 1)) {
    const int rounding = std::fegetround();
    decode_modelled(bytes_of(body), raw.span(), isa);
    decode_modelled(bytes_of(encoded(raw, cube, isa)), raw.span(), isa);
    require(std::fegetround() == rounding && std::fetestexcept(FE_ALL_EXCEPT) == 0,
            "the host's arithmetic is as it was");
  }
}

}  // namespace

int main(int count, char** words) {
  require(count > 1, "a folder is given");
  if (count > 2) {
    write_samples<float>(words[1]);
    write_samples<double>(words[1]);
  }
  // Listing comes first, since a path's own growth can be inexact.
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(words[1])) {
    if (entry.path().extension() == ".bin") files.push_back(entry.path());
  }
  std::feclearexcept(FE_ALL_EXCEPT);
  int checked = 0;
  for (const bool spoilt : {false, true}) {
    if (spoilt) spoil_arithmetic();
    for (const std::filesystem::path& file : files) {
      check_sample(file);
      ++checked;
    }
  }
  fmt::print("{} checks passed\n", checked);
  return checked > 0 ? 0 : 1;
}
