// file_writer [--best] RUN VERSION RANKS ROW_BYTES FILE... stores files as written ones, under their last
// names. Ranks take rows in turn, and leave out those that are all zeros.
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "client/tree/written.hpp"
#include "client/write/writer.hpp"

int main(int argc, char** argv) {
  using namespace cairn;
  StoreOptions options;
  if (argv[1] == std::string_view("--best")) {
    options.effort = StoreOptions::Effort::best;
    ++argv, --argc;
  }
  const std::uint32_t ranks = std::stoul(argv[3]);
  const std::size_t row_bytes = std::stoul(argv[4]);
  const Run run = Store::connect(options).run(argv[1]);
  std::vector<Transaction> parts;
  std::vector<files::PutBlock> puts;
  std::vector<files::Log> logs;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    parts.push_back(run.begin(std::stoull(argv[2]), {rank, ranks, std::string("writer-") + argv[2]}));
    puts.emplace_back(
        [&, rank](auto& key, ByteView bytes) { parts[rank].put(key, bytes.data(), bytes.size()); });
    logs.emplace_back(rank, [&, rank](const auto& key, ByteView bytes, const auto& bounds) {
      client::Writer::of(parts[rank]).put_logged(key, bytes, bounds);
    });
  }
  std::vector<files::Entry> entries;
  std::vector<std::vector<files::Write>> all_writes;
  for (const std::filesystem::path path : std::span(argv + 5, argv + argc)) {
    const std::string bytes = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
    std::vector<files::Write>& writes = all_writes.emplace_back();
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      for (std::size_t at = rank * row_bytes; at < bytes.size(); at += ranks * row_bytes) {
        const std::string_view row = std::string_view(bytes).substr(at, row_bytes);
        if (row.find_first_not_of('\0') == std::string_view::npos) continue;
        logs[rank].note_call(row.size());
        fold(writes, logs[rank].write(at, bytes_of(row), 0));
      }
    }
    entries.push_back(files::written_entry(path.filename(), {.mode = 0640, .modified = {1'000'000'000}},
                                           bytes.size(), ranks));
  }
  for (std::size_t i = 0; i < entries.size(); ++i) {
    for (std::uint64_t piece = 0; piece < entries[i].pieces(); ++piece)
      put_page(puts[piece % ranks], entries[i], piece, all_writes[i]);
  }
  std::vector<Commit> commits;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    logs[rank].finish();
    put_list(puts[rank], rank, parts[rank].id(), std::exchange(entries, {}));
    commits.push_back(parts[rank].commit_async());
  }
  for (const Commit& commit : commits) commit.wait();
}
