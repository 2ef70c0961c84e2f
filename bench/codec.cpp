// Measures the frame codecs against the other candidates, or the index, on one core.
//
//   codec_bench              made-up data
//   codec_bench FILE...      these files; .npy files of doubles also with their shapes
//   codec_bench index KEYS   merging, building and reading an index
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <functional>
#include <regex>
#include <sstream>

#include "base/file.hpp"
#include "base/serial.hpp"
#include "format/codec/model/modelled.hpp"
#include "format/codec/predicted.hpp"
#include "format/codec/survey.hpp"
#include "format/fixed.hpp"
#include "format/frame.hpp"
#include "format/index.hpp"
#include "format/wide_frames.hpp"
#include "unit/format/solvers.hpp"

namespace {

using namespace cairn;
using namespace cairn::format;
using samples::Block;

/// The least of several runs, since other work on the machine can only add time.
double best_seconds(int runs, const std::function<void()>& work) {
  std::chrono::duration<double> least = std::chrono::hours(1);
  for (int run = 0; run < runs; ++run) {
    const auto start = std::chrono::steady_clock::now();
    work();
    least = std::min<decltype(least)>(least, std::chrono::steady_clock::now() - start);
  }
  return least.count();
}

struct Candidate {
  std::string name;
  std::function<std::size_t(ByteView raw, const FrameHint& hint, ByteSpan out)> encode;
  std::function<void(ByteView stored, const FrameHint& hint, ByteSpan out)> decode;
};

/// Whole frames, with their checksums.
Candidate frames(std::string name, Effort effort) {
  return {std::move(name),
          [effort, encoder = std::make_shared<FrameEncoder>()](ByteView raw, const FrameHint& hint,
                                                               ByteSpan out) {
            return encoder->encode(raw, hint, effort, 0, out);
          },
          [](ByteView stored, const FrameHint&, ByteSpan out) {
            check_frame(stored, 0);
            decode_frame(stored, out);
          }};
}

/// Differences along x, y and z, in place; or the sums that undo them.
template <class U>
void difference(std::vector<U>& values, const FrameHint& hint, bool undo) {
  const std::size_t row = hint.row_elements;
  for (const std::size_t lag : {std::size_t{1}, row, row * hint.plane_rows}) {
    if (lag == 0) continue;
    for (std::size_t i = lag; undo && i < values.size(); ++i) values[i] += values[i - lag];
    for (std::size_t i = values.size(); !undo && i-- > lag;) values[i] -= values[i - lag];
  }
}

template <class U>
void to_planes(ByteView raw, const FrameHint& hint, bool predict, std::byte* planes) {
  std::vector<U> values(raw.size() / sizeof(U));
  std::memcpy(values.data(), raw.data(), raw.size());
  if (predict) {
    difference(values, hint, false);
    for (U& value : values) value = value << 1 ^ -(value >> (8 * sizeof(U) - 1));
  }
  for (std::size_t shift = 0; shift < 8 * sizeof(U); shift += 8) {
    for (const U value : values) *planes++ = static_cast<std::byte>(value >> shift);
  }
}

template <class U>
void from_planes(ByteSpan bytes, const FrameHint& hint, bool predict) {
  std::vector<U> values(bytes.size() / sizeof(U));
  const std::byte* planes = bytes.data();
  for (std::size_t shift = 0; shift < 8 * sizeof(U); shift += 8) {
    for (U& value : values) value |= static_cast<U>(*planes++) << shift;
  }
  if (predict) {
    for (U& value : values) value = value >> 1 ^ -(value & 1);
    difference(values, hint, true);
  }
  std::memcpy(bytes.data(), values.data(), bytes.size());
}

/// zstd on the bytes as they are, or on byte planes of the elements or of their differences.
Candidate with_zstd(std::string name, bool planes, bool predict) {
  auto zstd = std::make_shared<codec::ZstdEncoder>();
  const Buffer scratch = Buffer::allocate(limits::frame_bytes);
  return {std::move(name),
          [=](ByteView raw, const FrameHint& hint, ByteSpan out) {
            if (!planes || hint.type == Type::bytes) return zstd->encode(raw, out).value();
            codec::with_width(size_of(hint.type),
                              [&]<class U>(U) { to_planes<U>(raw, hint, predict, scratch.data()); });
            return zstd->encode(scratch.span().first(raw.size()), out).value();
          },
          [=](ByteView stored, const FrameHint& hint, ByteSpan out) {
            codec::decode_zstd(stored, out);
            if (!planes || hint.type == Type::bytes) return;
            codec::with_width(size_of(hint.type), [&]<class U>(U) { from_planes<U>(out, hint, predict); });
          }};
}

/// Prediction alone, on one instruction set.
Candidate predicted(std::string name, codec::Packing packing, codec::Isa isa) {
  auto zstd = std::make_shared<codec::ZstdEncoder>();
  return {
      std::move(name),
      [=](ByteView raw, const FrameHint& hint, ByteSpan out) {
        const codec::Prospect flat{{static_cast<std::uint8_t>(size_of(hint.type))}};
        const auto grid =
            (raw.size() < codec::min_survey_bytes ? flat : codec::find_grid(raw, hint, isa).value_or(flat))
                .grid;
        return codec::encode_predicted(raw, grid, packing, *zstd, out, isa).value();
      },
      [=](ByteView stored, const FrameHint&, ByteSpan out) { codec::decode_predicted(stored, out, isa); }};
}

std::vector<Candidate> candidates(bool each_isa) {
  std::vector<Candidate> all{frames("none", Effort::none),
                             with_zstd("zstd", false, false),
                             with_zstd("planes + zstd", true, false),
                             with_zstd("xyz + planes + zstd", true, true),
                             frames("fast", Effort::fast),
                             frames("careful", Effort::best)};
  for (const auto& [isa, name] : {std::pair{codec::Isa::avx2, "AVX2"}, {codec::Isa::baseline, "baseline"}}) {
    if (!each_isa || isa >= codec::best_isa()) continue;
    all.push_back(predicted(fmt::format("fast, {}", name), codec::Packing::groups, isa));
    all.push_back(predicted(fmt::format("careful, {}", name), codec::Packing::singly, isa));
  }
  return all;
}

void report(std::string_view name, std::string_view codec, double raw_bytes, double stored_bytes,
            double encoding, double decoding) {
  fmt::print("{:<30} {:<20} ratio {:8.4f}  encode {:6.0f} MB/s  decode {:6.0f} MB/s\n", name, codec,
             raw_bytes / stored_bytes, raw_bytes / encoding / 1e6, raw_bytes / decoding / 1e6);
}

/// As a writer with the default memory goes about it, with the narrow codec's turn. Nothing is printed unless
/// all the bytes are in wide frames. The decoder checks them.
void measure_wide(std::string_view name, const std::vector<Block>& blocks, std::size_t frame_bytes) {
  FrameEncoder encoder;
  const Buffer decoded = Buffer::allocate(limits::wide_frame_bytes);
  double raw_bytes = 0, stored_bytes = 0, encoding = 0, decoding = 0;
  for (const auto& [bytes, layout] : blocks) {
    for (std::size_t at = 0; at < bytes.size();) {
      const auto cube = plan_group(layout, at, frame_bytes, 8 * MiB);
      if (!cube) return;
      const ByteView group = bytes_of(bytes).subspan(at, cube->bytes());
      std::vector<std::pair<Buffer, std::size_t>> bodies;
      encoding += best_seconds(5, [&, narrow = plan_frames(layout)] {
        bodies.clear();
        for (const WideFrame& frame : cut_group(group, *cube, frame_bytes, 128 * KiB * cube->width))
          bodies.emplace_back(compress_wide(group, frame, narrow, encoder), frame.cube.bytes());
      });
      for (const auto& body : bodies) {
        if (body.first.empty()) return;
        stored_bytes += static_cast<double>(frame_header_bytes + body.first.size());
        decoding +=
            best_seconds(5, [&] { codec::decode_modelled(body.first, decoded.span().first(body.second)); });
      }
      at += group.size();
    }
    raw_bytes += static_cast<double>(bytes.size());
  }
  report(name, fmt::format("modelled, {} KiB", frame_bytes / KiB), raw_bytes, stored_bytes, encoding,
         decoding);
}

/// What shorter narrow frames would cost, and what a cell would then fetch.
void measure_frame_sizes(const std::vector<Block>& blocks) {
  FrameEncoder encoder;
  const Buffer out = Buffer::allocate(limits::frame_bytes + frame_overhead_bytes);
  for (const Effort effort : {Effort::fast, Effort::best}) {
    for (std::size_t most = limits::frame_bytes; most >= 32 * KiB; most /= 2) {
      double raw_bytes = 0, stored_bytes = 0, fetched = 0;
      const double seconds = best_seconds(5, [&] {
        raw_bytes = stored_bytes = fetched = 0;
        for (const auto& [bytes, layout] : blocks) {
          const auto [frame_bytes, hint] = plan_frames(layout);
          const std::size_t plane = size_of(hint.type) * std::max(hint.row_elements * hint.plane_rows, 1U);
          const std::size_t step = std::min<std::size_t>(std::max(most / plane * plane, plane), frame_bytes);
          for (std::size_t at = 0; at < bytes.size(); at += step) {
            const ByteView raw = bytes_of(std::string_view(bytes).substr(at, step));
            const auto stored = static_cast<double>(encoder.encode(raw, hint, effort, 0, out.span()));
            raw_bytes += static_cast<double>(raw.size());
            stored_bytes += stored;
            fetched += stored * static_cast<double>(raw.size());
          }
        }
      });
      fmt::print("{:<7} frames of {:3} KiB  ratio {:6.3f}  encode {:5.0f} MB/s  a cell fetches {:3.0f} kB\n",
                 effort == Effort::fast ? "fast" : "careful", most / KiB, raw_bytes / stored_bytes,
                 raw_bytes / seconds / 1e6, fetched / raw_bytes / 1e3);
    }
  }
}

void measure(std::string_view name, const std::vector<Block>& blocks, bool each_isa = false) {
  struct Frame {
    ByteView raw;
    FrameHint hint;
    ByteView stored;
  };
  std::vector<Frame> all;
  std::string expected;
  for (const Block& block : blocks) {
    const FramePlan plan = plan_frames(block.layout);
    for (std::size_t at = 0; at < block.bytes.size(); at += plan.frame_bytes) {
      all.push_back({bytes_of(std::string_view(block.bytes).substr(at, plan.frame_bytes)), plan.hint});
    }
    expected += block.bytes;
  }
  const Buffer stored = Buffer::allocate(2 * expected.size() + all.size() * KiB);
  const Buffer decoded = Buffer::allocate(expected.size());
  const auto raw_bytes = static_cast<double>(expected.size());
  for (const Candidate& candidate : candidates(each_isa)) {
    std::size_t stored_bytes = 0;
    const double encoding = best_seconds(5, [&] {
      stored_bytes = 0;
      for (Frame& frame : all) {
        const ByteSpan out = stored.span().subspan(stored_bytes);
        frame.stored = out.first(candidate.encode(frame.raw, frame.hint, out));
        stored_bytes += frame.stored.size();
      }
    });
    std::ranges::fill(decoded.span(), std::byte{0xa5});
    const double decoding = best_seconds(5, [&] {
      ByteSpan rest = decoded.span();
      for (const Frame& frame : all) {
        candidate.decode(frame.stored, frame.hint, rest.first(frame.raw.size()));
        rest = rest.subspan(frame.raw.size());
      }
    });
    if (text_of(decoded) != expected) fail(Errc::corrupt, "{} did not give {} back", candidate.name, name);
    report(name, candidate.name, raw_bytes, static_cast<double>(stored_bytes), encoding, decoding);
  }
  for (const std::size_t frame_bytes : {256 * KiB, 512 * KiB, 1 * MiB, 2 * MiB})
    measure_wide(name, blocks, frame_bytes);
}

void measure_samples() {
  constexpr std::size_t count = 2 * MiB;
  measure("waves, f64", {samples::waves<double>(128, 10)});
  measure_frame_sizes({samples::waves<double>(32, 10)});
  measure("waves about zero, f64", {samples::waves<double>(128, 0)});
  measure("waves, f64 as bytes", {samples::untyped(samples::waves<double>(100, 10), 13)});
  measure("waves, f32", {samples::waves<float>(128, 10)});
  measure("waves, u16", {samples::waves<std::uint16_t>(128, 30000, 4000)});
  measure("gas, f64", {samples::gas<double>(32)});
  measure("gas, f32", {samples::gas<float>(32)});
  measure("quiet, f64", {samples::quiet(128)});
  measure("constant, f64", {samples::block_of(std::vector<double>(count, 1.4))});
  measure("gaussian noise, f64", {samples::gaussian<double>(count)});
  measure("gaussian noise, f32", {samples::gaussian<float>(count)});
  measure("particles", {samples::particles(count / 8)});
  measure("particles as bytes", {samples::untyped(samples::particles(count / 8), 13)});
  measure("rising IDs, i64", {samples::ids<std::int64_t>(count)});
  measure("text", {samples::text(8 * count)});
  measure("random bytes", {samples::noise(8 * count)});
  measure("random bytes as f64", {{samples::noise(8 * count).bytes, {Type::f64}}});
}

/// Nothing unless `file` is a version 1 .npy file of doubles in C order, with at least two dimensions.
std::optional<Block> parse_npy(const std::string& file) {
  constexpr std::size_t header_at = 10;
  if (file.size() < header_at || !file.starts_with("\x93NUMPY\x01")) return std::nullopt;
  const std::string header = file.substr(header_at, load<std::uint16_t>(&bytes_of(file)[header_at - 2]));
  std::smatch match;
  if (!std::regex_search(header, match,
                         std::regex(R"('<f8', 'fortran_order': False, 'shape': \((\d+(, \d+)+)\))")))
    return std::nullopt;
  Block block{file.substr(header_at + header.size()), {Type::f64}};
  std::istringstream extents(match[1]);
  for (std::string extent; std::getline(extents, extent, ',');)
    block.layout.shape.push_back(std::stoull(extent));
  if (block.bytes.empty()) return std::nullopt;
  return block;
}

void measure_files(const std::vector<std::string>& paths) {
  std::vector<Block> files;
  std::vector<Block> arrays;
  std::vector<Block> variables;
  for (const std::string& path : paths) {
    files.push_back({read_file(path), {}});
    const auto array = parse_npy(files.back().bytes);
    if (!array) continue;
    arrays.push_back(*array);
    const auto& shape = array->layout.shape;
    const std::size_t size = array->bytes.size() / shape[0];
    for (std::size_t i = 0; i < shape[0]; ++i) {
      variables.push_back(
          {array->bytes.substr(i * size, size), {Type::f64, {shape.begin() + 1, shape.end()}}});
    }
  }
  if (!arrays.empty()) {
    measure("a block for each variable", variables, true);
    measure("a block for each array", arrays);
    measure_frame_sizes(arrays);
    for (Block& array : arrays) {
      std::vector<float> values(array.bytes.size() / sizeof(double));
      for (std::size_t i = 0; i < values.size(); ++i)
        values[i] = static_cast<float>(codec::get<double>(&array.bytes[i * sizeof(double)]));
      array = {samples::block_of(values).bytes, {Type::f32, array.layout.shape}};
    }
    measure_wide("arrays rounded to float32", arrays, 512 * KiB);
  }
  measure("files as bytes", files);
}

constexpr TxnId some_txn{0x1234'5678'9abc};

/// Keys like a mesh's, dealt out to the ranks; values like the places of small blocks.
std::vector<std::string> make_runs(std::uint64_t keys, std::uint64_t ranks, const auto& key_of) {
  std::vector<RunBuilder> builders(ranks);
  for (std::uint64_t i = 0; i < keys; ++i) {
    const auto rank = static_cast<std::uint32_t>(mix(i / 7) % ranks);
    const auto nth = static_cast<std::uint32_t>(i / ranks);
    const SegmentRef segment{
        {{some_txn, rank, static_cast<std::uint32_t>(mix(rank))}}, 8'000'000, {3, 0xffff}};
    builders[rank].add(
        key_of(i),
        serial::encode(FrameRef{segment, nth * 21'000, 21'000 + static_cast<std::uint32_t>(mix(i) % 999)}));
  }
  std::vector<std::string> runs;
  runs.reserve(ranks);
  for (RunBuilder& builder : builders) runs.push_back(builder.finish());
  return runs;
}

void measure_index(std::uint64_t keys) {
  const auto key_of = [](std::uint64_t i) { return fmt::format("level3/box{:09}/var{}", i / 7, i % 7); };
  const auto report = [](std::string_view what, std::uint64_t count, double seconds) {
    fmt::print("{:<30} {:8.2f} million a second\n", what, static_cast<double>(count) / seconds / 1e6);
  };
  const auto drain = [&](Cursor& cursor) {
    std::uint64_t seen = 0;
    while (cursor.next()) ++seen;
    require(seen == keys, "no entry is lost");
  };
  for (const std::uint64_t ranks : {16, 512, 8000}) {
    const auto runs = make_runs(keys, ranks, key_of);
    report(fmt::format("merge of {} runs", ranks), keys, best_seconds(3, [&] {
             std::vector<std::unique_ptr<Cursor>> inputs(ranks);
             std::ranges::transform(runs, inputs.begin(), view_run);
             drain(*merge(std::move(inputs)));
           }));
  }

  RunBuilder merged;
  {
    std::vector<std::unique_ptr<Cursor>> inputs;
    for (std::string& run : make_runs(keys, 8000, key_of)) inputs.push_back(read_run(std::move(run)));
    for (const auto cursor = merge(std::move(inputs)); cursor->next();)
      merged.add(cursor->key(), cursor->value());
  }
  const std::string run = merged.finish();
  std::vector<std::string> pages;
  const PageSink sink = [&](ByteView page) {
    pages.emplace_back(text_of(page));
    return FrameRef{{{{.number = static_cast<std::uint32_t>(pages.size() - 1)}}, 1, {0, 7}}, 0, 1};
  };
  FrameRef root;
  report("build", keys, best_seconds(3, [&] {
           pages.clear();
           IndexBuilder builder(sink);
           for (const auto cursor = view_run(run); cursor->next();)
             builder.add(cursor->key(), cursor->value());
           root = join_index(builder.finish(), sink);
         }));

  std::vector<std::shared_ptr<const Page>> parsed(pages.size());
  report("parse", keys, best_seconds(3, [&] {
           std::ranges::transform(pages, parsed.begin(),
                                  [](const std::string& page) { return parse_page(bytes_of(page)); });
         }));
  std::uint64_t reads = 0;
  const IndexReader reader(root, [&](const FrameRef& page) {
    ++reads;
    return parsed[page.segment.id.pack.number];
  });
  report("scan", keys, best_seconds(3, [&] { drain(*reader.scan("", "")); }));
  std::vector<std::string> wanted(100'000);
  for (std::size_t i = 0; i < wanted.size(); ++i) wanted[i] = key_of(mix(i) % keys);
  reads = 0;
  report("find, pages parsed", wanted.size(), best_seconds(1, [&] {
           for (const std::string& key : wanted) require(reader.find(key).has_value(), "every key is found");
         }));
  fmt::print("{} pages, {} read for each key\n", pages.size(), reads / wanted.size());

  // The same entries one after another, as a run has them, show what laying the parts out apart gains.
  const auto bytes_a_key = [&](std::string_view what, const std::vector<std::string>& pieces) {
    FrameEncoder encoder;
    const Buffer out = Buffer::allocate(limits::frame_bytes + frame_overhead_bytes);
    double raw = 0;
    double stored = 0;
    for (const std::string& piece : pieces) {
      raw += static_cast<double>(piece.size());
      stored += static_cast<double>(encoder.encode(bytes_of(piece), {}, Effort::best, 0, out.span()));
    }
    fmt::print("{:<30} {:.1f} bytes a key, {:.1f} compressed\n", what, raw / static_cast<double>(keys),
               stored / static_cast<double>(keys));
  };
  std::vector<std::string> pieces;
  for (std::size_t at = 0; at < run.size(); at += pages[0].size())
    pieces.push_back(run.substr(at, pages[0].size()));
  bytes_a_key("pages", pages);
  bytes_a_key("entry by entry", pieces);
}

}  // namespace

int main(int count, char** words) {
  const std::vector<std::string> arguments(words + 1, words + count);
  try {
    if (arguments.empty()) {
      measure_samples();
    } else if (arguments[0] == "index") {
      std::uint64_t keys = 0;
      if (arguments.size() == 2)
        std::from_chars(arguments[1].data(), arguments[1].data() + arguments[1].size(), keys);
      if (keys == 0) fail(Errc::invalid, "give a number of keys after 'index'");
      measure_index(keys);
    } else {
      measure_files(arguments);
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "codec_bench: {}\n", error.what());
    return 1;
  }
}
