// The least that a restore must do, in the quickest way that we know: creates a tree's files from memory,
// with no modes or times, and gets them onto the disk. Prints the seconds that this took. Loading the tree is
// not timed.
//
//   files_floor SOURCE COPY

#include <fcntl.h>

#include <map>

#include "base/limits.hpp"
#include "base/parallel_for.hpp"
#include "files/syncer.hpp"

namespace {

using namespace cairn;
namespace fs = std::filesystem;

constexpr std::size_t piece_bytes = 8 * MiB;

using Folders = std::map<fs::path, std::map<std::string, std::string>>;

struct Piece {
  const std::string* name;
  std::size_t offset;
  ByteView bytes;
};

struct Job {
  fs::path folder;
  std::vector<Piece> pieces;
};

/// Threads that create files in one folder wait for each other, so only large pieces go apart.
std::vector<Job> jobs_for(const Folders& folders) {
  std::vector<Job> jobs;
  for (const auto& [folder, files] : folders) {
    Job small{folder};
    for (const auto& [name, contents] : files) {
      ByteView rest = bytes_of(contents);
      for (; rest.size() > piece_bytes; rest = rest.subspan(piece_bytes))
        jobs.push_back({folder, {{&name, contents.size() - rest.size(), rest.first(piece_bytes)}}});
      small.pieces.push_back({&name, contents.size() - rest.size(), rest});
    }
    jobs.push_back(std::move(small));
  }
  // So do those that write one file.
  std::ranges::sort(jobs, {}, [](const Job& job) { return std::tie(job.pieces.front().offset, job.folder); });
  return jobs;
}

/// A virtual machine's first touch of a page can be very slow, and the loaded tree has taken the warm ones.
void touch_memory_for(const Folders& folders) {
  const Folders copy = folders;  // NOLINT(performance-unnecessary-copy-initialization)
  if (copy != folders) std::abort();
}

void write(const Job& job) {
  fs::create_directories(job.folder);
  const Descriptor folder = open_file(job.folder, O_PATH);
  for (const auto& [name, offset, bytes] : job.pieces) {
    const Descriptor file(openat(folder.get(), name->c_str(), O_WRONLY | O_CREAT, 0600));
    write_at(file, bytes, offset);
    if (bytes.size() == piece_bytes)
      sync_file_range(file.get(), static_cast<off_t>(offset), piece_bytes, SYNC_FILE_RANGE_WRITE);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3) fail(Errc::invalid, "usage: files_floor SOURCE COPY");
  const fs::path source = argv[1];
  const fs::path copy = argv[2];
  Folders folders;
  for (const auto& entry : fs::recursive_directory_iterator(source)) {
    const fs::path folder = copy / entry.path().parent_path().lexically_relative(source);
    if (entry.is_regular_file()) folders[folder][entry.path().filename()] = read_file(entry);
  }
  const std::vector<Job> jobs = jobs_for(folders);
  touch_memory_for(folders);

  const Instant began = Clock::now();
  fs::create_directory(copy);
  files::Syncer syncer{files::Folder(copy)};
  ParallelFor(std::clamp(std::thread::hardware_concurrency(), 4U, 16U))
      .for_each(jobs.size(), [&](std::size_t job, unsigned) {
        write(jobs[job]);
        syncer.wrote_files(jobs[job].pieces.size());
      });
  syncer.finish();
  fmt::print("{}\n", std::chrono::duration<double>(Clock::now() - began).count());
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
