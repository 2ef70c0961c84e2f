#include <CLI/CLI.hpp>

#include "commands.hpp"

int main(int argc, char** argv) {
  using namespace cairn::bench;
  CLI::App app("Measures arrays. All but `tree` use the cluster at $CAIRN_CONFIG.");
  std::int64_t edge = 512;
  int rounds = 5;
  int versions = 200;
  std::size_t boxes = 1'000'000;
  std::size_t ranges = 24;
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  app.add_option("--edge", edge, "Of the cube of doubles")->check(CLI::Range(32, 2048));
  app.add_option("--rounds", rounds, "For bulk")->check(CLI::PositiveNumber);
  app.add_option("--versions", versions, "For cells")->check(CLI::PositiveNumber);
  app.add_option("--boxes", boxes, "For tree")->check(CLI::Range(1000, 100'000'000));
  app.add_option("--ranges", ranges, "For tree")->check(CLI::PositiveNumber);
  app.add_subcommand("bulk", "Writing and reading boxes, against blocks")->callback([&] {
    measure_bulk(edge, rounds);
  });
  app.add_subcommand("frames", "What regions fetch from the archive")->callback([&] {
    measure_frames(edge);
  });
  app.add_subcommand("cells", "One cell, and its history")->callback([&] { measure_cells(edge, versions); });
  app.add_subcommand("tree", "Finding boxes and overlaps")->callback([&] { measure_tree(boxes, ranges); });
  CLI11_PARSE(app, argc, argv);
}
