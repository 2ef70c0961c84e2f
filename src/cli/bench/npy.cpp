// The source that deals out real arrays. Files are mapped, so the ranks of a host share one copy.
#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

#include "base/file.hpp"
#include "base/result.hpp"
#include "base/units.hpp"
#include "cli/bench/source.hpp"

namespace cairn::cli::bench {
namespace {

struct Array {
  Layout layout;
  ByteView bytes;
};

/// The text between `open` and `close` that follows a name in a header's dictionary.
std::string_view value_of(std::string_view header, std::string_view name, char open, char close) {
  const auto named = header.find(name);
  const auto start = named == header.npos ? named : header.find(open, named + name.size());
  const auto end = start == header.npos ? start : header.find(close, start + 1);
  if (end == header.npos) fail(Errc::invalid, "its header lacks {}", name);
  return header.substr(start + 1, end - start - 1);
}

Type type_named(std::string_view name) {
  constexpr std::string_view names[] = {"|i1", "|u1", "<i2", "<u2", "<i4", "<u4", "<i8", "<u8", "<f4", "<f8"};
  const auto* found = std::ranges::find(names, name);
  if (found == std::end(names)) fail(Errc::invalid, "its type {} is not a little-endian number", name);
  return static_cast<Type>(static_cast<int>(Type::i8) + (found - names));
}

Array parse_npy(std::string_view file) {
  if (file.size() < 12 || !file.starts_with("\x93NUMPY")) fail(Errc::invalid, "it is not a NumPy file");
  const std::size_t start = file[6] == 1 ? 10 : 12;
  std::uint32_t length = 0;
  std::memcpy(&length, file.data() + 8, start - 8);
  if (length > file.size() - start) fail(Errc::invalid, "its header is cut short");
  const std::string_view header = file.substr(start, length);

  Array array{{type_named(value_of(header, "'descr'", '\'', '\'')), {}},
              bytes_of(file.substr(start + length))};
  auto& shape = array.layout.shape;
  std::uint64_t size = size_of(array.layout.type);
  for (std::string_view rest = value_of(header, "'shape'", '(', ')'); !rest.empty();) {
    const std::string_view extent = rest.substr(0, rest.find(','));
    shape.push_back(parse_unsigned(extent, "an extent"));
    if (__builtin_mul_overflow(size, shape.back(), &size)) fail(Errc::invalid, "its shape is too large");
    rest.remove_prefix(std::min(rest.size(), rest.find_first_not_of(", ", extent.size())));
  }
  if (shape.size() > limits::dimensions) fail(Errc::invalid, "it has over {} dimensions", limits::dimensions);
  if (size != array.bytes.size()) {
    fail(Errc::invalid, "its shape needs {} bytes, but it holds {}", size, array.bytes.size());
  }
  if (value_of(header, "'fortran_order'", ':', ',').ends_with("True")) std::ranges::reverse(shape);
  return array;
}

/// Adding one number to the bits of every element keeps the differences between them, and the entropy of
/// each byte position, while making each copy of an array unlike the others.
template <class Word>
void copy_shifted(const std::byte* from, std::uint64_t salt, ByteSpan out) {
  constexpr std::uint64_t choices = (std::uint64_t{1} << (sizeof(Word) == 1 ? 4 : 3 * sizeof(Word))) - 1;
  const auto shift = static_cast<Word>(1 + salt % choices);
  for (std::size_t at = 0; at < out.size(); at += sizeof(Word)) {
    Word word = 0;
    std::memcpy(&word, from + at, sizeof word);
    word += shift;
    std::memcpy(&out[at], &word, sizeof word);
  }
}

/// That would spoil the exact relations between a box's variables. So large arrays of floats are scaled by a
/// power of two, which keeps those, and only a few elements are shifted.
template <class Word>
void copy_scaled(const std::byte* from, std::uint64_t salt, std::uint64_t offset, ByteSpan out) {
  constexpr int fraction_bits = sizeof(Word) == 8 ? 52 : 23;
  constexpr Word exponents = ~Word{0} >> (fraction_bits + 1);
  constexpr Word scales = sizeof(Word) == 8 ? 61 : 13;
  constexpr std::size_t shifted_every = 4096 * sizeof(Word);
  const Word scale = (1 + salt % scales) << fraction_bits;
  for (std::size_t at = 0; at < out.size(); at += sizeof(Word)) {
    Word word = 0;
    std::memcpy(&word, from + at, sizeof word);
    const Word exponent = word >> fraction_bits & exponents;
    word += exponent > 0 && exponent < exponents - scales ? scale : 0;
    std::memcpy(&out[at], &word, sizeof word);
  }
  for (std::size_t at = -offset % shifted_every; at < out.size(); at += shifted_every)
    copy_shifted<Word>(&out[at], salt, out.subspan(at, sizeof(Word)));
}

class NpyFolder final : public Source {
 public:
  explicit NpyFolder(const Plan& plan) {
    std::vector<std::filesystem::path> files;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(plan.data, error)) {
      if (entry.path().extension() == ".npy") files.push_back(entry.path());
    }
    if (error) {
      fail(Errc::invalid, "--data takes random, field or a folder, and {}: {}", plan.data, error.message());
    }
    std::ranges::sort(files);
    for (const auto& file : files) {
      auto array = attempt([&] { return parse_npy(map(file)); });
      if (!array.ok()) fail(Errc::invalid, "cannot use {}: {}", file.string(), array.failure().message);
      if (!array.value().bytes.empty()) cut(array.value(), plan.block_size);
    }
    if (forms_.empty()) fail(Errc::invalid, "{} has no .npy file with data in it", plan.data);
  }

  void fill(std::size_t form, std::uint64_t salt, std::uint64_t offset, ByteSpan out) const override {
    const std::byte* from = starts_[form] + offset;
    const Type type = forms_[form].layout.type;
    if (forms_[form].size >= 16 * KiB) {
      if (type == Type::f64) return copy_scaled<std::uint64_t>(from, salt, offset, out);
      if (type == Type::f32) return copy_scaled<std::uint32_t>(from, salt, offset, out);
    }
    switch (size_of(type)) {
      case 1:
        return copy_shifted<std::uint8_t>(from, salt, out);
      case 2:
        return copy_shifted<std::uint16_t>(from, salt, out);
      case 4:
        return copy_shifted<std::uint32_t>(from, salt, out);
      default:
        return copy_shifted<std::uint64_t>(from, salt, out);
    }
  }

 private:
  std::string_view map(const std::filesystem::path& file) {
    const std::size_t size = std::filesystem::file_size(file);
    if (size == 0) return {};
    void* memory =
        ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, open_file(file, O_RDONLY).get(), 0);
    if (memory == MAP_FAILED) fail_errno("cannot map it");
    mappings_.emplace_back(memory, [size](void* start) { ::munmap(start, size); });
    return {static_cast<const char*>(memory), size};
  }

  /// Sees the array as a stack of the largest slices that fit in a block (variables, planes, rows or
  /// elements), and makes each block of as many as fit.
  void cut(const Array& array, std::uint64_t block_size) {
    if (block_size == 0 || array.bytes.size() <= block_size) {
      forms_.push_back({array.bytes.size(), array.layout});
      starts_.push_back(array.bytes.data());
      return;
    }
    Layout layout = array.layout;
    std::uint64_t slice = array.bytes.size();
    while (slice > block_size) {
      slice /= layout.shape.front();
      layout.shape.erase(layout.shape.begin());
    }
    layout.shape.insert(layout.shape.begin(), 0);
    for (ByteView rest = array.bytes; !rest.empty(); rest = rest.subspan(forms_.back().size)) {
      layout.shape.front() = std::min<std::uint64_t>(block_size, rest.size()) / slice;
      forms_.push_back({layout.shape.front() * slice, layout});
      starts_.push_back(rest.data());
    }
  }

  std::vector<std::shared_ptr<void>> mappings_;
  std::vector<const std::byte*> starts_;  ///< By form.
};

}  // namespace

std::unique_ptr<Source> npy_source(const Plan& plan) { return std::make_unique<NpyFolder>(plan); }

}  // namespace cairn::cli::bench
