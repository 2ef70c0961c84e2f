// What `cairn exec` costs. bench/exec.sh runs it, on 4 ranks.
//
//   exec_bench native RUN | blocks PREFIX | view PREFIX | stream PREFIX   prints the stalls of checkpoints
//   exec_bench allreduce PREFIX                                           prints the microseconds of a small
//   one
//
// Only `native` calls Cairn. There are $STEPS checkpoints, of boxes of $SIDE cubed.
// With $SYNC, files are synced before their close.
#include <fcntl.h>
#include <unistd.h>

#include <cairn/mpi.hpp>
#include <cmath>
#include <fstream>
#include <random>

namespace {

int setting(const char* name, int otherwise) {
  const char* given = std::getenv(name);
  return given == nullptr ? otherwise : std::stoi(given);
}

constexpr int variables = 4, ranks = 4;
const int side = setting("SIDE", 128), cells = side * side * side;

/// Smooth, with noise in its last digits.
std::vector<double> make_fields(int rank) {
  std::vector<double> fields(std::size_t{variables} * cells);
  std::minstd_rand noise(rank + 1);
  for (std::size_t i = 0; i < fields.size(); ++i) {
    const std::size_t x = i % side, y = i / side % side, z = i / side / side;
    fields[i] = 2 + std::sin(x * 0.05) * std::cos(y * 0.07 + z * 0.03) + 1e-16 * noise();
  }
  return fields;
}

void put_blocks(const cairn::Run& run, int step, int rank, const std::vector<double>& fields) {
  auto transaction = run.begin_next(cairn::mpi::participant(MPI_COMM_WORLD), {.step = step});
  for (int v = 0; v < variables; ++v) {
    transaction.put(std::to_string(rank * variables + v), &fields[v * cells], sizeof(double) * cells,
                    {cairn::type_of<double>(), std::vector<std::uint64_t>(3, side)});
  }
  transaction.commit();
}

void write_stream(const std::string& name, const std::vector<double>& fields) {
  constexpr std::size_t call_cells = 4096;
  std::ofstream out(name);
  for (std::size_t i = 0; i < fields.size(); i += call_cells)
    out.write(reinterpret_cast<const char*>(&fields[i]),
              sizeof(double) * std::min(call_cells, fields.size() - i));
  out.flush();
  if (const int file = std::getenv("SYNC") != nullptr ? ::open(name.c_str(), O_RDONLY) : -1; file >= 0) {
    ::fsync(file);
    ::close(file);
  }
}

/// Each rank's share is one run of the file, or with `strided` a box of one array, in rows of `side` cells.
void write_shared(const std::string& name, int rank, bool strided, const std::vector<double>& fields) {
  const int whole[] = {side, 2 * side, 2 * side}, part[] = {side, side, side};
  const int corner[] = {0, rank / 2 * side, rank % 2 * side};
  MPI_Datatype box = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(3, whole, part, corner, MPI_ORDER_C, MPI_DOUBLE, &box);
  MPI_Type_commit(&box);
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_WORLD, name.c_str(), MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  for (MPI_Offset v = 0; v < variables; ++v) {
    const MPI_Offset start = 8 * MPI_Offset{cells} * (ranks * v + (strided ? 0 : rank));
    MPI_File_set_view(file, start, MPI_DOUBLE, strided ? box : MPI_DOUBLE, "native", MPI_INFO_NULL);
    MPI_File_write_all(file, &fields[v * cells], cells, MPI_DOUBLE, MPI_STATUS_IGNORE);
  }
  if (std::getenv("SYNC") != nullptr) MPI_File_sync(file);
  MPI_File_close(&file);
  MPI_Type_free(&box);
}

void time_allreduce(const std::string& prefix, int rank) {
  constexpr int calls = 50'000;
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  double value = 0;
  for (int i = 0; i < calls; ++i) MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  if (rank != 0) return;
  std::printf("%.2f\n", (MPI_Wtime() - start) * 1e6 / calls);
  std::ofstream(prefix) << value;  // A job that saves nothing would be refused.
}

void time_checkpoints(const std::string& mode, const std::string& prefix, int rank) {
  const std::vector<double> fields = make_fields(rank);
  std::optional<cairn::Run> run;
  if (mode == "native") run = cairn::Store::connect().run(prefix);
  for (int step = 1, steps = setting("STEPS", 4); step <= steps; ++step) {
    const std::string name = prefix + std::to_string(step);
    ::usleep(300'000);  // For the drain.
    MPI_Barrier(MPI_COMM_WORLD);
    const double start = MPI_Wtime();
    if (run) put_blocks(*run, step, rank, fields);
    if (mode == "stream") write_stream(name + "." + std::to_string(rank), fields);
    if (mode == "blocks" || mode == "view") write_shared(name, rank, mode == "view", fields);
    MPI_Barrier(MPI_COMM_WORLD);
    // The first also pays for connections and memory, and under cairn exec for a copy on disk.
    if (rank == 0) std::printf("%.4f%s\n", MPI_Wtime() - start, step == 1 ? " first" : "");
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (argc != 3 || size != ranks) MPI_Abort(MPI_COMM_WORLD, 2);
  const std::string mode = argv[1];
  mode == "allreduce" ? time_allreduce(argv[2], rank) : time_checkpoints(mode, argv[2], rank);
  return MPI_Finalize();
}
