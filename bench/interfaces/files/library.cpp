// What files.py holds save and restore against: the library's own calls on the same bytes, with the same
// threads. Prints the seconds from connecting to the commit or the last byte.
//
//   files_library put RUN VERSION FILE...       from memory; loading the files is not timed
//   files_library get RUN VERSION FILE...       into memory that has been touched, and then compared with the
//   files files_library write RUN VERSION FILE...     streamed into these new files

#include <fcntl.h>
#include <cairn/cairn.hpp>

#include <thread>

#include "base/clock.hpp"
#include "base/file.hpp"
#include "base/result.hpp"

int main(int argc, char** argv) try {
  using namespace cairn;
  if (argc < 5) fail(Errc::invalid, "usage: files_library put|get|write RUN VERSION FILE...");
  const std::string mode = argv[1];
  const VersionId id = std::stoull(argv[3]);
  const std::vector<std::filesystem::path> files(argv + 4, argv + argc);
  std::map<std::string, std::string> memory;
  for (const auto& file : files) {
    if (mode != "write")
      memory[file.filename()] = mode == "put" ? read_file(file) : std::string(file_size(file), 'x');
  }

  const Instant began = Clock::now();
  const Run run = Store::connect({.threads = std::thread::hardware_concurrency()}).run(argv[2]);
  if (mode == "put") {
    Transaction transaction = run.begin(id);
    for (const auto& [key, bytes] : memory) transaction.put(key, bytes);
    transaction.commit();
  } else if (mode == "get") {
    std::vector<ReadRequest> requests;
    requests.reserve(memory.size());
    for (auto& [key, bytes] : memory) requests.push_back({key, 0, bytes.data(), bytes.size()});
    run.open(id).get_many(requests);
  } else {
    const Version version = run.open(id);
    for (const auto& file : files) {
      const Descriptor out = open_file(file, O_WRONLY | O_CREAT | O_EXCL);
      std::uint64_t offset = 0;
      version.stream(file.filename().string(), 0, {}, [&](const void* data, std::size_t size) {
        write_at(out, {static_cast<const std::byte*>(data), size}, std::exchange(offset, offset + size));
      });
    }
  }
  fmt::print("{}\n", std::chrono::duration<double>(Clock::now() - began).count());

  for (const auto& file : files) {
    if (mode == "get" && memory[file.filename()] != read_file(file))
      fail(Errc::corrupt, "wrong bytes for {}", file.string());
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
