// An exception closes the second checkpoint's file, and the program goes on.
#include <mpi.h>

#include <fstream>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (const bool fails : {false, true}) {
    try {
      std::ofstream file(fails ? "chk.2" : "chk.1");
      file << "density";
      if (fails) throw std::bad_alloc();
    } catch (const std::bad_alloc&) {
      MPI_Barrier(MPI_COMM_WORLD);
      std::remove("chk.2");
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
