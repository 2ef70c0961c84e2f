/* What the programs of this folder share. None knows of Cairn.
 *
 *   PROGRAM LAST [FROM]
 *
 * writes a checkpoint for each step up to LAST, after reading the one named FROM. The last rank kills itself
 * while it writes that of step $DIE_AT. */
#pragma once

#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

#define MUST(holds)                                               \
  do {                                                            \
    if (!(holds)) {                                               \
      fprintf(stderr, "%s:%d: %s\n", __FILE__, __LINE__, #holds); \
      abort();                                                    \
    }                                                             \
  } while (0)

static int rank, ranks;

static inline void start(int* argc, char*** argv) {
  MPI_Init(argc, argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
}

static inline void die_if_due(int step) {
  const char* due = getenv("DIE_AT");
  if (due && atoi(due) == step && rank == ranks - 1) raise(SIGKILL);
}

/* Where this rank's share of `count` things starts, or that of `which`. */
static inline int share(int count, int which) { return count * which / ranks; }
