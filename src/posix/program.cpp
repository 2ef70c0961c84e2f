#include "posix/program.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/split.hpp>
#include <cstring>
#include <vector>

#include "base/file.hpp"
#include "base/result.hpp"
#include "base/text.hpp"

namespace cairn::posix {
namespace {

bool can_run(const std::string& path) {
  std::error_code failed;
  return std::filesystem::is_regular_file(path, failed) && ::access(path.c_str(), X_OK) == 0;
}

std::string search_path(const std::string& word) {
  std::vector<std::string> folders;
  if (word.find('/') != std::string::npos) {
    if (can_run(word)) return word;
  } else if (const char* path = std::getenv("PATH")) {
    boost::split(folders, std::string_view(path), [](char c) { return c == ':'; });
  }
  for (const std::string& folder : folders) {
    if (std::string file = (folder.empty() ? "." : folder) + '/' + word; can_run(file)) return file;
  }
  fail(Errc::invalid, "there is no program {}", quote(word));
}

template <class Header>
bool read_header(const Descriptor& file, std::uint64_t offset, Header& header) {
  return read_at(file, std::as_writable_bytes(std::span(&header, 1)), offset) == sizeof header;
}

bool is_static(const Descriptor& file) {
  Elf64_Ehdr header{};
  if (!read_header(file, 0, header) || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return false;
  for (std::uint64_t i = 0; i < header.e_phnum; ++i) {
    Elf64_Phdr segment{};
    if (read_header(file, header.e_phoff + i * header.e_phentsize, segment) && segment.p_type == PT_INTERP)
      return false;
  }
  return true;
}

}  // namespace

std::string find_preloadable(const std::string& word) {
  std::string path = search_path(word);
  const Descriptor file = open_file(path, O_RDONLY);
  struct stat about{};
  if (::fstat(file.get(), &about) != 0) fail_errno("look at " + quote(path));
  const bool changes_user = (about.st_mode & (S_ISUID | S_ISGID)) != 0;
  if (changes_user || is_static(file)) {
    fail(Errc::invalid,
         "{} is {}, so no library can be preloaded into it; link it with shared libraries and leave it "
         "unprivileged, or use cairn save",
         quote(path), changes_user ? "set-ID" : "linked statically");
  }
  return path;
}

}  // namespace cairn::posix
