#include <CLI/CLI.hpp>

#include <iostream>

#include "base/ids.hpp"
#include "commands.hpp"

int main(int argc, char** argv) try {
  using namespace cairn::scale;
  CLI::App app("Measures how Cairn's metadata grows with keys, versions, writers and nodes");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  std::filesystem::path folder;
  MeshOptions mesh;
  SoakOptions soak;
  unsigned threads = 8;
  std::uint32_t nodes = 64;
  std::uint32_t writers = 8000;
  std::uint32_t seconds = 10;

  const auto command = [&](const char* name, const char* what, const char* folder_is) {
    CLI::App* added = app.add_subcommand(name, what);
    added->add_option("DIR", folder, folder_is)->required()->check(CLI::ExistingDirectory);
    return added;
  };
  const auto add_mesh = [&](CLI::App* to) {
    to->add_option("--keys", mesh.keys)->check(CLI::Range(1ULL, 2'000'000'000ULL));
    to->add_option("--ranks", mesh.ranks)->check(CLI::Range(1, 1'000'000));
    to->add_flag("--scatter", mesh.scatter, "Give neighbouring keys to unrelated ranks");
  };
  const char* const cluster = "The folder of a cluster that `cairn up` started";

  CLI::App* keys = command("keys", "Write one version with many keys", cluster);
  add_mesh(keys);
  keys->add_option("--threads", threads, "Ranks that put at once")->check(CLI::PositiveNumber);
  keys->callback([&] { run_keys(folder, mesh, threads); });

  CLI::App* index = command("index", "Build a large index without a cluster", "For temporary files");
  add_mesh(index);
  index->add_option("--nodes", nodes)->check(CLI::Range(4, 1024));
  index->callback([&] { run_index(folder, mesh, nodes); });

  CLI::App* row = command("soak", "Write many versions in a row", cluster);
  row->add_option("--run", soak.run);
  row->add_option("--versions", soak.versions)->check(CLI::PositiveNumber);
  row->add_option("--ranks", soak.ranks)->check(CLI::PositiveNumber);
  row->add_option("--rank-bytes", soak.rank_bytes)->transform(CLI::AsSizeValue(false));
  row->callback([&] { run_soak(folder, soak); });

  CLI::App* lookups = command("lookups", "Time open and newest", cluster);
  lookups->add_option("--run", soak.run);
  lookups->callback([&] { run_lookups(folder, soak.run); });

  BasesOptions bases;
  CLI::App* line = command("bases", "Write each version on the one before", cluster);
  line->add_option("--versions", bases.versions)->check(CLI::PositiveNumber);
  line->add_option("--blocks", bases.blocks, "Of 32 KiB")->check(CLI::PositiveNumber);
  line->add_option("--changed", bases.changed, "Blocks that each version replaces");
  line->callback([&] { run_bases(folder, bases); });

  ShardsOptions shards;
  bool check = false;
  CLI::App* tiny = command("shards", "Write one version of many tiny segments", cluster);
  tiny->add_option("--segments", shards.segments)->check(CLI::PositiveNumber);
  tiny->add_option("--ranks", shards.ranks)->check(CLI::Range(1, 1'000'000));
  tiny->add_flag("--check", check, "Read a block of each rank instead");
  tiny->add_flag("--all", shards.all, "With --check, read every block");
  tiny->callback([&] { (check ? check_shards : write_shards)(folder, shards); });

  CLI::App* records = command("records", "Write many versions with the largest attributes", cluster);
  records->add_option("--versions", soak.versions)->check(CLI::PositiveNumber);
  records->callback([&] { write_records(folder, soak.versions); });

  CLI::App* meeting = command("meeting", "Have many simulated ranks restart together", cluster);
  meeting->add_option("--ranks", writers)->check(CLI::Range(2, 1'000'000));
  meeting->add_option("--seconds", seconds, "Until the last comes")->check(CLI::Range(1, 600));
  meeting->callback([&] { run_meeting(folder, writers, seconds); });

  CLI::App* small = command("small", "Time versions of many small blocks", cluster);
  add_mesh(small);
  small->callback([&] { run_small_blocks(folder, mesh); });

  CommitOptions commits{.run = "commit-" + cairn::random_token(4)};
  CLI::App* crowd = command("commit", "Have many simulated ranks commit together", "With a client.toml");
  add_mesh(crowd);
  crowd->add_option("--run", commits.run);
  crowd->add_option("--versions", commits.versions)->check(CLI::PositiveNumber);
  crowd->add_option("--late-ms", commits.late_ms, "How long one home's ranks write after all others");
  crowd->add_option("--flight-ms", commits.flight_ms, "How long the last rank's last shards take");
  crowd->add_flag("--on-bases", commits.on_bases, "Write each version over the one before");
  crowd->add_option("--part", commits.part, "These three are for crowded_commit.py");
  crowd->add_option("--parts", commits.parts)->check(CLI::PositiveNumber);
  crowd->add_option("--sockets", commits.sockets);
  crowd->callback([&] { run_commits(folder, mesh, commits); });

  CLI::App* protocol = app.add_subcommand("protocol", "Drive the commit protocol with simulated writers");
  protocol->add_option("--writers", writers)->check(CLI::Range(1, 1'000'000));
  protocol->add_option("--nodes", nodes)->check(CLI::Range(4, 1024));
  protocol->add_option("--seconds", seconds, "Of writing")->check(CLI::Range(2, 120));
  protocol->callback([&] { run_protocol(writers, nodes, seconds); });

  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "scale_bench: " << error.what() << '\n';
  return 1;
}
