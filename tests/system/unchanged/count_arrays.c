/* Rank 0 extends a file, and only a call of MPI 4 with arrays of counts tells rank 1, which writes at the
 * end. */
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include "program.h"

typedef const MPI_Count* Counts;
typedef const MPI_Aint* Places;

/* Returns what rank 1 has got from rank 0, which is 11. */
static int exchange(int kind) {
  int (*gather)(const void*, MPI_Count, MPI_Datatype, void*, Counts, Places, MPI_Datatype, int, MPI_Comm) =
      NULL;
  int (*scatter)(const void*, Counts, Places, MPI_Datatype, void*, MPI_Count, MPI_Datatype, int, MPI_Comm) =
      NULL;
  int (*gather_all)(const void*, MPI_Count, MPI_Datatype, void*, Counts, Places, MPI_Datatype, MPI_Comm) =
      NULL;
  int (*swap)(const void*, Counts, Places, MPI_Datatype, void*, Counts, Places, MPI_Datatype, MPI_Comm) =
      NULL;
  int (*reduce)(const void*, void*, Counts, MPI_Datatype, MPI_Op, MPI_Comm) = NULL;
  *(void**)&gather = dlsym(RTLD_DEFAULT, "MPI_Gatherv_c");
  *(void**)&scatter = dlsym(RTLD_DEFAULT, "MPI_Scatterv_c");
  *(void**)&gather_all = dlsym(RTLD_DEFAULT, "MPI_Allgatherv_c");
  *(void**)&swap = dlsym(RTLD_DEFAULT, "MPI_Alltoallv_c");
  *(void**)&reduce = dlsym(RTLD_DEFAULT, "MPI_Reduce_scatter_c");
  if (!gather || !scatter || !gather_all || !swap || !reduce) return 0;

  const MPI_Count counts[] = {1, 1};
  const MPI_Aint in_order[] = {0, 1};
  const MPI_Aint reversed[] = {1, 0};
  const int out[] = {10 + 10 * rank, 11 + 10 * rank};
  int in[] = {out[1], 0};
  MPI_Comm all = MPI_COMM_WORLD;
  if (kind == 0)
    gather(out + 1, 1, MPI_INT, in, rank ? counts : NULL, rank ? reversed : NULL, MPI_INT, 1, all);
  if (kind == 1)
    scatter(out, rank ? NULL : counts, rank ? NULL : in_order, MPI_INT, in + 1, 1, MPI_INT, 0, all);
  if (kind == 2) gather_all(out + 1, 1, MPI_INT, in, counts, reversed, MPI_INT, all);
  if (kind == 3) swap(out, counts, in_order, MPI_INT, in, counts, reversed, MPI_INT, all);
  if (kind == 4) swap(MPI_IN_PLACE, NULL, NULL, MPI_INT, in, counts, reversed, MPI_INT, all);
  if (kind == 5) reduce(out, in + 1, counts, MPI_INT, MPI_MIN, all);
  return in[1];
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int file = open("chk", O_WRONLY | O_CREAT, 0600);
  for (int kind = 0; kind < 6; ++kind) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) MUST(pwrite(file, "a", 1, 3 * kind + 1) == 1);
    MUST(exchange(kind) == 11 || rank == 0);
    if (rank == 1) MUST(pwrite(file, "b", 1, lseek(file, 0, SEEK_END)) == 1);
  }
  MUST(close(file) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) MUST(close(creat("done", 0600)) == 0);
  return MPI_Finalize();
}
