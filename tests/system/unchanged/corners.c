/* Rarer uses of stdio and MPI, which their standards allow: `corners CASE`. The file `done` is the end. */
#include <dlfcn.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>
#include <wchar.h>

#include "program.h"

static FILE* open_own(const char* mode) {
  char name[32];
  snprintf(name, sizeof name, "chk.%d", rank);
  FILE* stream = fopen(name, mode);
  MUST(stream);
  return stream;
}

/* Fills in two fields of a header, after the body. */
static void patch_header(const char* mode) {
  FILE* stream = open_own(mode);
  for (int i = 0; i < 100; ++i) fputs("0123456789", stream);
  fseek(stream, 8, SEEK_SET);
  fputs("size", stream);
  fseek(stream, 4, SEEK_CUR);
  fputs("time", stream);
  fseek(stream, 8, SEEK_SET);
  MUST(fgetc(stream) == 's' && fclose(stream) == 0);
}

/* The C library does not set the descriptor of a stream in memory, so malloc may leave any number there. */
static void use_streams_in_memory(void) {
  static FILE* done = NULL;
  done = fopen("done", "w");
  FILE* own = open_own("w");
  wchar_t* text = NULL;
  size_t size = 0;
  FILE* memory = open_wmemstream(&text, &size);
  MUST(done && memory);
  memory->_fileno = fileno(own);
  MUST(fputwc(L'a', memory) == L'a' && fputs("half", own) >= 0 && fclose(own) == 0);
  memory->_fileno = fileno(done);
  MUST(fclose(memory) == 0);
  free(text);
  MPI_Barrier(MPI_COMM_WORLD);
}

static void* pass_barrier(void* unused) {
  MPI_Barrier(MPI_COMM_WORLD);
  return unused;
}

/* As under `omp single`. */
static void pass_barrier_in_any_thread(void) {
  pthread_t thread = 0;
  if (rank > 0) {
    pass_barrier(NULL);
  } else {
    MUST(pthread_create(&thread, NULL, pass_barrier, NULL) == 0 && pthread_join(thread, NULL) == 0);
  }
}

/* As mpi4py does, these two make a call of MPI 4 if its name exists. */
static void append_with_large_counts(void) {
  int (*write_all)(MPI_File, MPI_Offset, const void*, MPI_Count, MPI_Datatype, MPI_Status*) = NULL;
  *(void**)&write_all = dlsym(RTLD_DEFAULT, "MPI_File_write_at_all_c");
  MPI_File file = MPI_FILE_NULL;
  MPI_Offset end = 0;
  const char letter = (char)('a' + rank);
  MUST(MPI_File_open(MPI_COMM_WORLD, "chk", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == 0);
  if (rank == 0) usleep(200000);
  MUST(MPI_File_get_size(file, &end) == 0);
  MUST(write_all && write_all(file, end + rank, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE) == 0);
  MUST(MPI_File_close(&file) == 0);
}

static void reduce_with_large_counts(void) {
  int (*reduce)(const void*, void*, MPI_Count, MPI_Datatype, MPI_Op, MPI_Comm) = NULL;
  *(void**)&reduce = dlsym(RTLD_DEFAULT, "MPI_Allreduce_c");
  int last = 0;
  MUST(reduce && reduce(&rank, &last, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD) == 0 && last == ranks - 1);
}

int main(int argc, char** argv) {
  int level = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int large = strcmp(argv[1], "large_counts") == 0;
  if (strcmp(argv[1], "in_memory") == 0) use_streams_in_memory();
  for (int step = 0; step < 2; ++step) {
    if (large) {
      if (rank == 0) remove("chk");
      append_with_large_counts();
    } else {
      patch_header(strcmp(argv[1], "text_mode") == 0 ? "wt+" : "w+");
      strcmp(argv[1], "any_thread") == 0 ? pass_barrier_in_any_thread() : (void)pass_barrier(NULL);
    }
    if (rank == 0) {
      FILE* done = fopen("done", "w");
      MUST(done && fclose(done) == 0);
    }
    large ? reduce_with_large_counts() : (void)pass_barrier(NULL);
  }
  static FILE* left_open = NULL;
  if (strcmp(argv[1], "left_open") == 0 || strcmp(argv[1], "wide") == 0) left_open = open_own("r");
  if (strcmp(argv[1], "wide") == 0) ungetwc(L'0', left_open);
  if (left_open) MUST(fgetc(left_open) == '0');
  return MPI_Finalize();
}
