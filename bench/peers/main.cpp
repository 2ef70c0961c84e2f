// One rank of one run of a peer: writes a version against the clock, then reads it back and checks it.
// compare.py starts it under mpirun, and rank 0 prints the stall in seconds.
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>

#include <algorithm>

#include "base/file.hpp"
#include "base/result.hpp"
#include "base/units.hpp"
#include "peer.hpp"

namespace cairn::peers {
namespace {

/// This rank's share of the folder and all that is in it.
std::vector<std::filesystem::path> paths_for(const Setting& setting) {
  std::vector<std::filesystem::path> all(std::filesystem::recursive_directory_iterator(setting.folder), {});
  all.push_back(setting.folder);
  std::ranges::sort(all);
  std::vector<std::filesystem::path> mine;
  for (std::size_t i = setting.rank; i < all.size(); i += setting.ranks) mine.push_back(all[i]);
  return mine;
}

/// From the first rank's start to the last rank's end. The ranks share a host, and so a clock.
double timed_write(Peer& peer, const Part& part) {
  MPI_Barrier(MPI_COMM_WORLD);
  cli::bench::Stamp start = cli::bench::stamp_now();
  peer.write(part);
  cli::bench::Stamp end = cli::bench::stamp_now();
  MPI_Allreduce(MPI_IN_PLACE, &start, 1, MPI_UINT64_T, MPI_MIN, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &end, 1, MPI_UINT64_T, MPI_MAX, MPI_COMM_WORLD);
  return static_cast<double>(end - start) / 1e9;
}

/// Makes the next reads come from the disk.
void drop_cached_pages(const Setting& setting) {
  for (const auto& path : paths_for(setting)) {
    errno = ::posix_fadvise(open_file(path, O_RDONLY).get(), 0, 0, POSIX_FADV_DONTNEED);
    if (errno != 0) fail_errno("cannot drop cached pages");
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

void run(const std::vector<std::string>& words) {
  if (words.size() != 7) fail(Errc::invalid, "it takes FOLDER VARIANT DATA BYTES BLOCK_SIZE SEED UNEVEN");
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const Setting setting{static_cast<std::uint32_t>(rank), static_cast<std::uint32_t>(ranks), words[0],
                        words[1]};
  const cli::bench::Workload workload(
      {.seed = parse_unsigned(words[5], "the seed"),
       .ranks = setting.ranks,
       .uneven_percent = static_cast<std::uint32_t>(parse_unsigned(words[6], "the unevenness")),
       .bytes = parse_size(words[3]),
       .block_size = parse_size(words[4]),
       .data = words[2]});
  Part part(workload, setting.rank);
  part.fill();

  const auto peer = make_peer(setting);
  const double stall_s = timed_write(*peer, part);

  drop_cached_pages(setting);
  for (unsigned copy = 0; copy < peer->copies(); ++copy) {
    part.erase(peer->packs());
    peer->read(part, copy);
    part.check();
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) fmt::print("{}\n", stall_s);
}

}  // namespace

void sync_together(const Setting& setting) {
  MPI_Barrier(MPI_COMM_WORLD);
  for (const auto& path : paths_for(setting)) {
    if (::fsync(open_file(path, O_RDONLY).get()) != 0) fail_errno("cannot sync " + path.string());
  }
}

}  // namespace cairn::peers

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  try {
    cairn::peers::run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", argv[0], error.what());
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
