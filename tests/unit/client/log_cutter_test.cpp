#include "client/write/log_cutter.hpp"

#include <gmock/gmock.h>

#include "client/tree/written.hpp"
#include "client/write/packer.hpp"
#include "unit/format/solvers.hpp"

namespace cairn::client {
namespace {

namespace samples = format::samples;
using testing::ElementsAre;

/// The shapes that are found in these calls, with no axes of one. All bytes must come out, in order.
std::vector<std::vector<std::uint64_t>> shapes_in(
    const std::vector<std::string>& calls, std::size_t most_bytes = 8 * MiB,
    const std::function<bool()>& seeks = [] { return true; }) {
  LogCutter cutter(most_bytes);
  std::vector<std::vector<std::uint64_t>> shapes;
  std::string in, out;
  const auto take = [&](const std::vector<Piece>& pieces) {
    for (const Piece& piece : pieces) {
      out += text_of(piece.bytes);
      if (piece.layout.shape.empty()) continue;
      std::size_t bytes = size_of(piece.layout.type);
      for (const std::uint64_t extent : piece.layout.shape) bytes *= extent;
      EXPECT_EQ(bytes, piece.bytes.size());
      std::erase(shapes.emplace_back(piece.layout.shape), 1);
    }
  };
  files::Log log(0, [&](const std::string& key, ByteView bytes, std::vector<std::uint32_t> bounds) {
    Piece piece{.key = key, .bounds = std::move(bounds)};
    for (std::size_t at = 0; at < bytes.size(); at += limits::frame_bytes) {
      piece.bytes = Buffer::copy_of(bytes.subspan(at, std::min(limits::frame_bytes, bytes.size() - at)));
      take(cutter.add(std::exchange(piece, {}), seeks()));
    }
  });
  for (const std::string& call : calls) {
    in += call;
    log.note_call(call.size());
    log.write(0, bytes_of(call), 0);
  }
  log.finish();
  take(cutter.finish());
  EXPECT_TRUE(out == in);
  return shapes;
}

TEST(LogCutter, FindsBoxesBehindTheirHeaders) {
  EXPECT_THAT(
      shapes_in({"box 1", samples::gas<double>(20).bytes, "box 2\n", samples::gas<float>(33).bytes,
                 samples::interleaved(samples::gas<double>(24)).bytes}),
      ElementsAre(ElementsAre(8, 20, 20, 20), ElementsAre(8, 33, 33, 33), ElementsAre(24, 24, 24, 8)));
}

TEST(LogCutter, TakesEqualCallsForOneArray) {
  const std::string box = samples::gas<double>(32).bytes;
  std::vector<std::string> calls{"head"};
  for (std::size_t at = 0; at < box.size(); at += 32 * KiB) calls.push_back(box.substr(at, 32 * KiB));
  EXPECT_THAT(shapes_in(calls), ElementsAre(ElementsAre(8, 32, 32, 32)));
}

TEST(LogCutter, FindsNoShapeInOtherBytesOrUnasked) {
  EXPECT_THAT(shapes_in({samples::noise(300'001).bytes, std::string(400'000, 0)}), ElementsAre());
  EXPECT_THAT(shapes_in({samples::gas<double>(20).bytes}, 8 * MiB, [] { return false; }), ElementsAre());
}

TEST(LogCutter, StartsAPartWhenItGoesOnAfterOtherBlocks) {
  LogCutter cutter(8 * MiB);
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_TRUE(cutter.add({"log", {}, Buffer::copy_of(bytes_of("text"))}, true).empty());
    EXPECT_NE(cutter.finish().at(0).key, "");
  }
}

TEST(LogCutter, KeepsEveryByteWhileTheEffortChanges) {
  const std::string kinds[] = {samples::gas<double>(24).bytes, samples::gas<float>(30).bytes,
                               samples::noise(500'000).bytes, "mark"};
  std::mt19937_64 random(1);
  std::vector<std::string> calls(60);
  for (std::string& call : calls) {
    call = kinds[random() % std::size(kinds)];
    if (random() % 2 == 0) call.erase(0, random() % call.size());
  }
  EXPECT_GT(shapes_in(calls, 512 * KiB, [&] { return random() % 5 != 0; }).size(), 10U);
}

}  // namespace
}  // namespace cairn::client
