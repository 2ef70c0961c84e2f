/* p4est writes a header with stdio, appends with MPI-IO, and reads with stdio. */
#include <p4est_extended.h>

#include "program.h"

static int step;

static void fill(p4est_t* forest, p4est_topidx_t tree, p4est_quadrant_t* cell) {
  (void)forest;
  *(double*)cell->p.user_data = step + tree + cell->x * 1e-9 - cell->y * 3e-9;
}

static int is_near_front(p4est_t* forest, p4est_topidx_t tree, p4est_quadrant_t* cell) {
  (void)forest;
  return *(double*)cell->p.user_data < step + tree - 1.0;
}

int main(int argc, char** argv) {
  start(&argc, &argv);
  p4est_init(NULL, SC_LP_ERROR);
  p4est_connectivity_t* trees = NULL;
  p4est_t* forest = NULL;
  if (argc > 2) {
    MUST(sscanf(argv[2], "chk%d", &step) == 1);
    forest = p4est_load_ext(argv[2], MPI_COMM_WORLD, sizeof(double), 1, 1, 0, NULL, &trees);
  } else {
    trees = p4est_connectivity_new_star();
    forest = p4est_new_ext(MPI_COMM_WORLD, trees, 0, 4, 1, sizeof(double), fill, NULL);
  }
  while (++step <= atoi(argv[1])) {
    p4est_refine(forest, 0, is_near_front, fill);
    p4est_partition(forest, 0, NULL);
    char name[32];
    snprintf(name, sizeof name, "chk%d.p4est", step);
    die_if_due(step);
    p4est_save_ext(name, forest, 1, 0);
  }
  p4est_destroy(forest);
  p4est_connectivity_destroy(trees);
  return MPI_Finalize();
}
