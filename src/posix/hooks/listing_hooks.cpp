// The calls that list a folder.
#include <dirent.h>
#include <fcntl.h>
#include <fts.h>
#include <ftw.h>
#include <glob.h>
#include <wordexp.h>

#include <cstring>
#include <ranges>

#include "base/text.hpp"
#include "posix/hooks/hook.hpp"
#include "posix/hooks/process.hpp"

namespace cairn::posix {
namespace {

/// Listings show the program's own names, and no stub of another job. ADIOS2 deletes what it does not know.
/// Returns whether the entry is shown.
bool translate(char* leaf) {
  const auto stub = Inside::now() || !job_runs() ? std::nullopt : parse_stub(leaf);
  if (!stub) return true;
  if (stub->leaf.empty() || !is_own_stub(stub->owner)) return false;
  std::memmove(leaf, stub->leaf.data(), stub->leaf.size());
  leaf[stub->leaf.size()] = 0;
  return true;
}

dirent* next_entry(DIR* folder, dirent* (*real)(DIR*)) {
  for (;;) {
    if (dirent* entry = real(folder); entry == nullptr || translate(entry->d_name)) return entry;
  }
}

using Filter = int (*)(const dirent*);
using Order = int (*)(const void*, const void*);

/// Does the rest of scandir, which has listed all `count` entries.
int choose_entries(int count, dirent*** list, Filter wanted, Order order) {
  if (count <= 0) return count;
  int kept = 0;
  for (dirent* entry : std::span(*list, count)) {
    if (translate(entry->d_name) && (wanted == nullptr || wanted(entry) != 0)) {
      (*list)[kept++] = entry;
    } else {
      std::free(entry);
    }
  }
  if (order != nullptr) std::qsort(static_cast<void*>(*list), kept, sizeof(dirent*), order);
  return kept;
}

/// The C library's own listings pass no hook, unless it is told which functions to use.
int with_hooked_listing(glob_t* found, int flags) {
  if (!job_runs() || (flags & GLOB_ALTDIRFUNC) != 0) return flags;
  found->gl_opendir = [](const char* path) -> void* { return ::opendir(path); };
  found->gl_readdir = [](void* folder) { return ::readdir(static_cast<DIR*>(folder)); };
  found->gl_closedir = [](void* folder) { ::closedir(static_cast<DIR*>(folder)); };
  found->gl_stat = [](const char* path, struct stat* about) { return ::stat(path, about); };
  found->gl_lstat = [](const char* path, struct stat* about) { return ::lstat(path, about); };
  return flags | GLOB_ALTDIRFUNC;
}

using Visit = int (*)(const char*, const struct stat*, int, FTW*);
thread_local Visit programs_visit = nullptr;

int visit_translated(const char* path, const struct stat* about, int kind, FTW* place) {
  const auto stub = parse_stub(path + place->base);
  const auto is_hidden = [](const auto& part) { return parse_stub({part.begin(), part.end()}).has_value(); };
  if (std::ranges::none_of(std::views::split(std::string_view(path), '/'), is_hidden))
    return programs_visit(path, about, kind, place);
  if (!stub || stub->leaf.empty() || !is_own_stub(stub->owner)) return 0;
  return programs_visit((std::string(path, place->base) + std::string(stub->leaf)).c_str(), about, kind,
                        place);
}

int walk(int (*real)(const char*, Visit, int, int), const char* path, Visit visit, int most, int flags) {
  if (Inside::now() || !job_runs()) return real(path, visit, most, flags);
  const Visit outer = std::exchange(programs_visit, visit);
  const int code = real(path, visit_translated, most, flags);
  programs_visit = outer;
  return code;
}

using OldVisit = int (*)(const char*, const struct stat*, int);
thread_local OldVisit programs_old_visit = nullptr;

int walk_old(const char* path, OldVisit visit, int most) {
  const OldVisit outer = std::exchange(programs_old_visit, visit);
  const auto pass_on = [](const char* found, const struct stat* about, int kind, FTW*) {
    return programs_old_visit(found, about, kind == FTW_SLN ? FTW_NS : kind);
  };
  const int code = ::nftw(path, pass_on, most, 0);
  programs_old_visit = outer;
  return code;
}

/// `read` fills the buffer with entries, as getdents64 does.
template <class Read>
ssize_t next_entries(char* buffer, const Read& read) {
  for (;;) {
    const ssize_t size = read();
    ssize_t kept = 0;
    for (ssize_t at = 0, length = 0; at < size; at += length) {
      auto* entry = reinterpret_cast<dirent*>(buffer + at);
      length = entry->d_reclen;
      if (translate(entry->d_name)) std::memmove(buffer + std::exchange(kept, kept + length), entry, length);
    }
    if (size <= 0 || kept > 0) return std::min(size, kept);
  }
}

/// The field is declared with one letter.
char* name_in(FTSENT& entry) { return reinterpret_cast<char*>(&entry) + offsetof(FTSENT, fts_name); }

bool translate(FTSENT& entry) {
  if (entry.fts_level == FTS_ROOTLEVEL) return true;
  if (!translate(name_in(entry))) return false;
  const std::size_t size = std::strlen(name_in(entry));
  entry.fts_pathlen -= std::exchange(entry.fts_namelen, size) - size;
  return true;
}

FTSENT* next_in_tree(FTS* tree, FTSENT* (*real)(FTS*)) {
  while (FTSENT* entry = real(tree)) {
    const std::size_t size = entry->fts_namelen;
    if (translate(*entry)) {
      if (entry->fts_namelen != size) {
        std::memcpy(entry->fts_path + entry->fts_pathlen - entry->fts_namelen, name_in(*entry),
                    entry->fts_namelen + 1);
      }
      return entry;
    }
    ::fts_set(tree, entry, entry->fts_info == FTS_D ? FTS_SKIP : FTS_NOINSTR);
  }
  return nullptr;
}

}  // namespace

#define LISTINGS(suffix)                                                                                     \
  HOOK(dirent*, readdir##suffix, DIR* folder) { return next_entry(folder, REAL(readdir##suffix)); }          \
  HOOK(int, readdir##suffix##_r, DIR* folder, dirent* room, dirent** entry) {                                \
    for (;;) {                                                                                               \
      const int code = REAL(readdir##suffix##_r)(folder, room, entry);                                       \
      if (code != 0 || *entry == nullptr || translate((*entry)->d_name)) return code;                        \
    }                                                                                                        \
  }                                                                                                          \
  HOOK(ssize_t, getdirentries##suffix, int folder, char* buffer, size_t room, off_t* place) {                \
    return next_entries(buffer, [&] { return REAL(getdirentries##suffix)(folder, buffer, room, place); });   \
  }                                                                                                          \
  HOOK(int, scandir##suffix, const char* path, dirent*** list, Filter wanted, Order order) {                 \
    return choose_entries(REAL(scandir##suffix)(path, list, nullptr, nullptr), list, wanted, order);         \
  }                                                                                                          \
  HOOK(int, scandirat##suffix, int folder, const char* path, dirent*** list, Filter wanted, Order order) {   \
    return choose_entries(REAL(scandirat##suffix)(folder, path, list, nullptr, nullptr), list, wanted,       \
                          order);                                                                            \
  }                                                                                                          \
  HOOK(int, glob##suffix, const char* pattern, int flags, void* on_error, glob_t* found) {                   \
    return REAL(glob##suffix)(pattern, with_hooked_listing(found, flags), on_error, found);                  \
  }                                                                                                          \
  HOOK(int, nftw##suffix, const char* path, Visit visit, int most, int flags) {                              \
    return walk(REAL(nftw##suffix), path, visit, most, flags);                                               \
  }                                                                                                          \
  HOOK(int, ftw##suffix, const char* path, OldVisit visit, int most) { return walk_old(path, visit, most); } \
  HOOK(FTSENT*, fts##suffix##_read, FTS* tree) { return next_in_tree(tree, REAL(fts##suffix##_read)); }      \
  HOOK(FTSENT*, fts##suffix##_children, FTS* tree, int options) {                                            \
    FTSENT* first = REAL(fts##suffix##_children)(tree, options);                                             \
    for (FTSENT* entry = first; entry != nullptr; entry = entry->fts_link) translate(*entry);                \
    return first;                                                                                            \
  }
LISTINGS()
LISTINGS(64)

HOOK(ssize_t, getdents64, int folder, char* buffer, size_t room) {
  return next_entries(buffer, [&] { return REAL(getdents64)(folder, buffer, room); });
}

// It lists past the hooks, and leaves a pattern as it is if that finds nothing.
HOOK(int, wordexp, const char* text, wordexp_t* words, int flags) {
  const int code = REAL(wordexp)(text, words, flags);
  if (code != 0 || Inside::now() || !job_runs()) return code;
  for (const char* word : std::span(words->we_wordv + words->we_offs, words->we_wordc)) {
    glob_t found{};
    if (std::strpbrk(word, "*?[") != nullptr && ::glob(word, 0, nullptr, &found) == 0 &&
        stub_for_call("wordexp", AT_FDCWD, found.gl_pathv[0]))
      stop("wordexp",
           fmt::format("this call cannot list {}, which matches; use glob", quote(found.gl_pathv[0])));
    ::globfree(&found);
  }
  return code;
}

}  // namespace cairn::posix
