/* Prints what each way of listing a folder finds in a checkpoint. */
#define _GNU_SOURCE /* NOLINT(bugprone-reserved-identifier) */
#include <dirent.h>
#include <fcntl.h>
#include <fts.h>
#include <ftw.h>
#include <string.h>
#include <unistd.h>
#include <wordexp.h>

#include "program.h"

static void show(const char* call, const char* name) {
  if (strcmp(name, ".") != 0 && strcmp(name, "..") != 0) printf("%s found %s\n", call, name);
}

static int visit_old(const char* path, const struct stat* about, int kind) {
  if (kind == FTW_F && about->st_size == 1) show("ftw", path);
  return 0;
}

static int visit(const char* path, const struct stat* about, int kind, struct FTW* place) {
  if (kind != FTW_F || about->st_size == 1) show("nftw", path + place->base);
  return 0;
}

static void walk(int options, int looks_ahead) {
  char* tops[] = {".", NULL};
  FTS* tree = fts_open(tops, options, NULL);
  for (FTSENT* entry = fts_read(tree); entry; entry = fts_read(tree)) {
    show("fts_read", entry->fts_path);
    MUST(strlen(entry->fts_path) == entry->fts_pathlen && access(entry->fts_accpath, R_OK) == 0);
    for (FTSENT* child = looks_ahead ? fts_children(tree, 0) : NULL; child; child = child->fts_link) {
      if (child->fts_level == 2) show("fts_children", child->fts_name);
    }
  }
  fts_close(tree);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MUST(mkdir("chk", 0700) == 0);
  for (char name[] = "chk/a"; name[4] < 'c'; ++name[4]) {
    const int file = creat(name, 0600);
    MUST(write(file, "a", 1) == 1 && close(file) == 0);
  }
  MUST(close(creat("done", 0600)) == 0);
  MPI_Barrier(MPI_COMM_WORLD);

  MUST(ftw(".", visit_old, 8) == 0 && nftw(".", visit, 8, 0) == 0);
  walk(FTS_PHYSICAL, 0);
  walk(FTS_PHYSICAL | FTS_NOCHDIR, 1);
  struct dirent** list = NULL;
  for (int count = scandirat(AT_FDCWD, "chk", &list, NULL, alphasort); count > 0; --count)
    show("scandirat", list[count - 1]->d_name);
  struct dirent entries[8];
  const ssize_t size = getdents64(open("chk", O_RDONLY), entries, sizeof entries);
  for (char* at = (char*)entries; at < (char*)entries + size; at += ((struct dirent*)at)->d_reclen)
    show("getdents64", ((struct dirent*)at)->d_name);
  wordexp_t words;
  if (argc > 1) wordexp(argv[1], &words, 0);
  return MPI_Finalize();
}
