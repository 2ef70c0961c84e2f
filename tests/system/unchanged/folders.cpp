// A folder for each checkpoint, which is renamed when it is whole. Ranks append to its two files in turn.
#include <filesystem>
#include <fstream>
#include <numeric>
#include <vector>

#include "program.h"

namespace {

constexpr int count = 240'000;

std::vector<double> load(const std::string& folder, int& step) {
  std::vector<double> all;
  MUST(std::ifstream(folder + "/Header") >> step);
  for (const char* file : {"/Level/0", "/Level/1"}) {
    const std::size_t old = all.size(), bytes = std::filesystem::file_size(folder + file);
    all.resize(old + bytes / sizeof(double));
    MUST(std::ifstream(folder + file).read(reinterpret_cast<char*>(&all[old]), bytes));
  }
  MUST(all.size() == count);
  return all;
}

void save(const std::vector<double>& all, int step) {
  const std::string name = "chk" + std::to_string(step), folder = name + ".temp";
  if (rank == 0) std::filesystem::create_directories(folder + "/Level");
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank % 2 == 1) MPI_Recv(nullptr, 0, MPI_INT, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  const int first = share(count, rank), end = share(count, rank + 1);
  MUST(std::ofstream(folder + "/Level/" + std::to_string(rank / 2), std::ios::app)
           .write(reinterpret_cast<const char*>(&all[first]), (end - first) * sizeof(double))
           .flush());
  if (rank % 2 == 0 && rank + 1 < ranks) MPI_Send(nullptr, 0, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) MUST(std::ofstream(folder + "/Header") << step << std::flush);
  MPI_Barrier(MPI_COMM_WORLD);
  die_if_due(step);
  if (rank == 0) std::filesystem::rename(folder, name);
}

}  // namespace

int main(int argc, char** argv) {
  start(&argc, &argv);
  int step = 0;
  std::vector<double> all(count);
  std::iota(all.begin(), all.end(), 0.0);
  if (argc > 2) all = load(argv[2], step);
  while (++step <= atoi(argv[1])) {
    for (double& cell : all) cell = cell * 1.5 + step;
    save(all, step);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
