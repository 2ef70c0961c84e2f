/* Rank 0 extends a file, and only a rare call tells rank 1, which writes at the end. */
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include "program.h"

typedef int Swap(const void*, const MPI_Count*, const MPI_Aint*, MPI_Datatype, void*, const MPI_Count*,
                 const MPI_Aint*, MPI_Datatype, MPI_Comm, MPI_Request*);

/* Returns the other rank. */
static int exchange(const char* name, MPI_Comm ranks_in) {
  const MPI_Count counts[] = {1, 1};
  const MPI_Aint places[] = {0, 1};
  const int out[] = {rank, rank};
  int in[] = {-1, -1};
  if (name == NULL) {
    MPI_Neighbor_alltoall(out, 1, MPI_INT, in, 1, MPI_INT, ranks_in);
    return in[0];
  }
  Swap* swap = NULL;
  *(void**)&swap = dlsym(RTLD_DEFAULT, name);
  MPI_Request request = MPI_REQUEST_NULL;
  if (swap) swap(out, counts, places, MPI_INT, in, counts, places, MPI_INT, ranks_in, &request);
  for (int is_done = 0; !is_done;) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
  return in[0];
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm shapes[5] = {MPI_COMM_WORLD};
  const int other = 1 - rank;
  MPI_Cart_create(shapes[0], 1, (int[]){2}, (int[]){0}, 0, &shapes[1]);
  MPI_Graph_create(shapes[0], 2, (int[]){1, 2}, (int[]){1, 0}, 0, &shapes[2]);
  MPI_Dist_graph_create_adjacent(shapes[0], 1, &other, (int[]){1}, 1, &other, (int[]){1}, MPI_INFO_NULL, 0,
                                 &shapes[3]);
  shapes[4] = shapes[1];
  const char* calls[] = {"MPI_Ialltoallv_c", "MPI_Ineighbor_alltoallv_c", "MPI_Neighbor_alltoallv_c",
                         "MPI_Ineighbor_alltoallv_c", NULL};
  const int file = open("chk", O_WRONLY | O_CREAT, 0600);
  for (int turn = 0; turn < 5; ++turn) {
    MUST(rank == 1 || pwrite(file, "a", 1, 2L * turn) == 1);
    MUST(exchange(calls[turn], shapes[turn]) == 0 || rank == 0);
    MUST(rank == 0 || pwrite(file, "b", 1, lseek(file, 0, SEEK_END)) == 1);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MUST(close(file) == 0);
  return MPI_Finalize();
}
