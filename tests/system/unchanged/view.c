/* One file through an MPI-IO view, with a header that all ranks write. It has more than one piece. */
#include "program.h"

enum { rows = 1100, columns = 2048 };

static void open_view(const char* name, int mode, int* step, MPI_File* file) {
  const int whole[] = {rows, columns}, corner[] = {0, share(columns, rank)};
  const int part[] = {rows, share(columns, rank + 1) - corner[1]};
  MPI_Datatype box;
  MPI_Type_create_subarray(2, whole, part, corner, MPI_ORDER_C, MPI_DOUBLE, &box);
  MPI_Type_commit(&box);
  MUST(MPI_File_open(MPI_COMM_WORLD, name, mode, MPI_INFO_NULL, file) == MPI_SUCCESS);
  if (mode == MPI_MODE_RDONLY) MUST(MPI_File_read_at(*file, 0, step, 1, MPI_INT, MPI_STATUS_IGNORE) == 0);
  if (mode != MPI_MODE_RDONLY) MUST(MPI_File_write_at(*file, 0, step, 1, MPI_INT, MPI_STATUS_IGNORE) == 0);
  MPI_File_set_view(*file, 8, MPI_DOUBLE, box, "native", MPI_INFO_NULL);
  MPI_Type_free(&box);
}

int main(int argc, char** argv) {
  start(&argc, &argv);
  const int first = share(columns, rank), width = share(columns, rank + 1) - first, count = rows * width;
  double* cells = malloc(sizeof(double) * count);
  for (int i = 0; i < count; ++i) cells[i] = (i - i % width) * 4096.0 / width + first + i % width;
  int step = 0;
  MPI_File file;
  if (argc > 2) {
    open_view(argv[2], MPI_MODE_RDONLY, &step, &file);
    MUST(MPI_File_read_all(file, cells, count, MPI_DOUBLE, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    MPI_File_close(&file);
  }
  while (++step <= atoi(argv[1])) {
    for (int i = 0; i < count; ++i) cells[i] = cells[i] * 1.5 + step;
    char name[32];
    snprintf(name, sizeof name, "chk%d", step);
    open_view(name, MPI_MODE_CREATE | MPI_MODE_WRONLY, &step, &file);
    MUST(MPI_File_write_all(file, cells, count, MPI_DOUBLE, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    die_if_due(step);
    MPI_File_close(&file);
  }
  free(cells);
  return MPI_Finalize();
}
