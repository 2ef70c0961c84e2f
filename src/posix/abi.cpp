#include "posix/abi.hpp"

#include <dlfcn.h>
#include <link.h>

#include <string>
#include <vector>

namespace cairn::posix {
namespace {

std::vector<std::string> loaded_libraries() {
  std::vector<std::string> paths;
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t, void* list) {
        if (*library->dlpi_name != 0) static_cast<decltype(paths)*>(list)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  return paths;
}

bool is_in_this_library(void* address) {
  Dl_info theirs{};
  Dl_info ours{};
  ::dladdr(address, &theirs);
  ::dladdr(reinterpret_cast<void*>(&loaded_libraries), &ours);
  return theirs.dli_fbase == ours.dli_fbase;
}

}  // namespace

void* find_in_mpi(const char* symbol) {
  if (void* found = ::dlsym(RTLD_NEXT, symbol)) return found;
  for (const std::string& path : loaded_libraries()) {
    void* library = ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    void* found = ::dlsym(library, symbol);
    if (found != nullptr && !is_in_this_library(found)) return found;
    ::dlclose(library);
  }
  return nullptr;
}

}  // namespace cairn::posix
