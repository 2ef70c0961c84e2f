/* PnetCDF fills a variable, and ranks then overwrite each other's fill. */
#include <pnetcdf.h>

#include "program.h"

enum { side = 240 };

static void save(int step, const MPI_Offset* corner, const MPI_Offset* part, const double* cells) {
  char name[32];
  snprintf(name, sizeof name, "chk%d.nc", step);
  int file, axes[2], field, unused;
  MUST(ncmpi_create(MPI_COMM_WORLD, name, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file) == NC_NOERR);
  MUST(ncmpi_set_fill(file, NC_FILL, NULL) == NC_NOERR);
  MUST(ncmpi_def_dim(file, "y", side, &axes[0]) == NC_NOERR);
  MUST(ncmpi_def_dim(file, "x", side, &axes[1]) == NC_NOERR);
  MUST(ncmpi_def_var(file, "field", NC_DOUBLE, 2, axes, &field) == NC_NOERR);
  MUST(ncmpi_def_var(file, "unused", NC_INT, 2, axes, &unused) == NC_NOERR);
  MUST(ncmpi_put_att_int(file, NC_GLOBAL, "step", NC_INT, 1, &step) == NC_NOERR);
  MUST(ncmpi_enddef(file) == NC_NOERR);
  MUST(ncmpi_put_vara_double_all(file, field, corner, part, cells) == NC_NOERR);
  die_if_due(step);
  MUST(ncmpi_close(file) == NC_NOERR);
}

int main(int argc, char** argv) {
  start(&argc, &argv);
  const MPI_Offset corner[] = {0, share(side, rank)}, part[] = {side, share(side, rank + 1) - corner[1]};
  static double cells[side * side];
  for (int i = 0; i < side * part[1]; ++i)
    cells[i] = (double)(i - i % part[1]) * side / part[1] + corner[1] + i % part[1];
  int step = 0;
  if (argc > 2) {
    int file;
    MUST(ncmpi_open(MPI_COMM_WORLD, argv[2], NC_NOWRITE, MPI_INFO_NULL, &file) == NC_NOERR);
    MUST(ncmpi_get_att_int(file, NC_GLOBAL, "step", &step) == NC_NOERR);
    MUST(ncmpi_get_vara_double_all(file, 0, corner, part, cells) == NC_NOERR);
    MUST(ncmpi_close(file) == NC_NOERR);
  }
  while (++step <= atoi(argv[1])) {
    for (int i = 0; i < side * part[1]; ++i) cells[i] = cells[i] * 1.5 + step;
    save(step, corner, part, cells);
  }
  return MPI_Finalize();
}
