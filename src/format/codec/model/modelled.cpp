#include "format/codec/model/modelled.hpp"

#include <memory>

#include "base/crc32c.hpp"
#include "format/codec/model/walk.hpp"
#include "format/fixed.hpp"

namespace cairn::format::codec {
namespace {

constexpr std::uint8_t model_version = 1;
constexpr std::size_t model_header_bytes = 24;
constexpr std::size_t state_bytes = 16;

/// The variables one after another, with the room around them that a Walk needs.
template <class U>
class Variables {
 public:
  explicit Variables(const Cube& cube)
      : cube_(cube), memory_(Buffer::allocate((cube.margin() + spare_values) * sizeof(U) + cube.bytes())) {
    std::fill_n(first() - cube.margin(), cube.margin(), 0);
    std::fill_n(first() + cube.variables * cube.cells(), spare_values, 0);
  }

  U* first() const { return reinterpret_cast<U*>(memory_.data()) + cube_.margin(); }

  void read(ByteView raw) const {
    if (cube_.interleaved == 0) return void(std::memcpy(first(), raw.data(), raw.size()));
    for_each([&](U& value, std::size_t at) { value = get<U>(&raw[at]); });
  }

  void write(ByteSpan raw) const {
    if (cube_.interleaved == 0) return void(std::memcpy(raw.data(), first(), raw.size()));
    for_each([&](U value, std::size_t at) { put(&raw[at], value); });
  }

 private:
  template <class Visit>
  void for_each(const Visit& visit) const {
    U* const values = first();
    const std::size_t cells = cube_.cells(), variables = cube_.variables;
    for (std::size_t cell = 0; cell < cells; ++cell) {
      for (std::size_t v = 0; v < variables; ++v)
        visit(values[v * cells + cell], (cell * variables + v) * sizeof(U));
    }
  }

  const Cube cube_;
  const Buffer memory_;
};

// These are not inlined, so that none of their arithmetic can move out of its DefaultArithmetic.

template <class T>
[[gnu::noinline]] std::optional<std::size_t> encode_floats(ByteView raw, const Cube& cube, ByteSpan out,
                                                           Isa isa) {
  const Variables<Bits<T>> variables(cube);
  variables.read(raw);
  // The most that one variable can take. Pages that are never reached cost nothing.
  const std::size_t bytes_each = 16 * KiB + cube.cells() * (sizeof(T) + 1);
  const std::size_t notes_each = 2 * taps * taps + 3 * cube.cells() + cube.planes * cube.rows;
  const auto bits = std::make_unique_for_overwrite<std::byte[]>(out.size() + bytes_each);
  const auto notes = std::make_unique_for_overwrite<std::uint32_t[]>(cube.variables * notes_each);
  const auto walk = std::make_unique<Walk<T, StreamWriter>>(cube, variables.first(),
                                                            StreamWriter{bits.get(), notes.get()}, isa);
  std::size_t bit_bytes = 0;
  for (std::size_t variable = 0; variable < cube.variables; ++variable) {
    walk->code_variable(variable);
    bit_bytes = walk->stream().next_byte - bits.get() + (walk->stream().pending_bits > 0);
    if (bit_bytes > out.size()) return std::nullopt;
  }
  const auto symbols =
      with_isa(isa, [&]() CAIRN_KERNEL { return SymbolStream({notes.get(), walk->stream().next_note}); });
  const std::size_t size = model_header_bytes + bit_bytes + state_bytes + symbols.words.size_bytes();
  if (size > out.size()) return std::nullopt;
  store_fields(out.data(), model_version, cube.width, cube.interleaved, cube.variables, cube.planes,
               cube.rows, cube.columns, crc32c(raw), static_cast<std::uint32_t>(bit_bytes));
  std::byte* const state = std::copy_n(bits.get(), bit_bytes, &out[model_header_bytes]);
  store_fields(state, symbols.states[0], symbols.states[1]);
  std::memcpy(state + state_bytes, symbols.words.data(), symbols.words.size_bytes());
  return size;
}

template <class T>
[[gnu::noinline]] std::size_t count_derived_floats(ByteView raw, const Cube& cube, double least_share) {
  const Variables<Bits<T>> variables(cube);
  variables.read(raw);
  std::size_t count = 0;
  for (std::size_t v = 1; v < cube.variables; ++v)
    count += !find_formula<T>(cube, v, variables.first() + v * cube.cells(), best_isa(), least_share)
                  .steps.empty();
  return count;
}

template <class T>
[[gnu::noinline]] std::size_t first_source_of_floats(ByteView raw, const Cube& cube, std::size_t first) {
  constexpr double least_share = 0.25;
  const std::size_t cells = cube.cells();
  require(cells > 0, "a cube has cells");
  const Variables<Bits<T>> variables(cube);
  variables.read(raw);
  std::size_t source = first;
  for (std::size_t v = first; v < cube.variables; ++v) {
    const Formula formula =
        find_formula<T>(cube, v, variables.first() + v * cube.cells(), best_isa(), least_share);
    for (const auto& [operation, distance] : formula.steps) {
      if (operation == Operation::load)
        source = std::min(source, v - std::min(v, (distance + cells / 2) / cells));
    }
  }
  return source;
}

template <class T>
[[gnu::noinline]] void decode_floats(const StreamReader& stream, const Cube& cube, ByteSpan out, Isa isa) {
  const Variables<Bits<T>> variables(cube);
  const auto walk = std::make_unique<Walk<T, StreamReader>>(cube, variables.first(), stream, isa);
  for (std::size_t variable = 0; variable < cube.variables && !walk->stream().overran(); ++variable)
    walk->code_variable(variable);
  if (!walk->stream().ended()) fail(Errc::corrupt, "a frame's streams do not end with its values");
  variables.write(out);
}

}  // namespace

std::optional<std::size_t> encode_modelled(ByteView raw, const Cube& cube, ByteSpan out, Isa isa) {
  require(!raw.empty() && raw.size() <= limits::wide_frame_bytes && cube.fits(raw.size()),
          "a cube fits its frame");
  const DefaultArithmetic arithmetic;
  return cube.width == 8 ? encode_floats<double>(raw, cube, out, isa)
                         : encode_floats<float>(raw, cube, out, isa);
}

std::size_t count_derived(ByteView raw, const Cube& cube, double least_share) {
  require(!raw.empty() && cube.fits(raw.size()), "a cube fits its frame");
  const DefaultArithmetic arithmetic;
  return (cube.width == 8 ? count_derived_floats<double> : count_derived_floats<float>)(raw, cube,
                                                                                        least_share);
}

std::size_t first_source(ByteView raw, const Cube& cube, std::size_t first) {
  require(!raw.empty() && cube.fits(raw.size()), "a cube fits its frame");
  const DefaultArithmetic arithmetic;
  return (cube.width == 8 ? first_source_of_floats<double> : first_source_of_floats<float>)(raw, cube, first);
}

void decode_modelled(ByteView packed, ByteSpan out, Isa isa) {
  require(!out.empty() && out.size() <= limits::wide_frame_bytes, "a frame has 1 to wide_frame_bytes");
  if (!packed.empty()) check_version("a modelled frame", load<std::uint8_t>(packed.data()), model_version);
  if (packed.size() < model_header_bytes + state_bytes) fail(Errc::corrupt, "a modelled frame is cut short");
  Cube cube;
  std::uint32_t checksum = 0;
  std::uint32_t bit_bytes = 0;
  load_fields(&packed[1], cube.width, cube.interleaved, cube.variables, cube.planes, cube.rows, cube.columns,
              checksum, bit_bytes);
  const ByteView streams = packed.subspan(model_header_bytes);
  if (!cube.fits(out.size()) || bit_bytes > streams.size() - state_bytes)
    fail(Errc::corrupt, "a modelled frame has impossible sizes");
  const DefaultArithmetic arithmetic;
  (cube.width == 8 ? decode_floats<double> : decode_floats<float>)({streams, bit_bytes}, cube, out, isa);
  if (crc32c(out) != checksum) fail(Errc::corrupt, "a frame's decoded bytes fail their checksum");
}

}  // namespace cairn::format::codec
