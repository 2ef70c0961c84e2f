#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace cairn::catalog {

/// A program that runs in our process group, and is killed with this object, or when the thread that
/// made the object ends. It inherits no environment and no open file.
class Child {
 public:
  /// Its output is appended to `log`. Throws IoError.
  Child(const std::filesystem::path& program, std::vector<std::string> arguments,
        std::vector<std::string> environment, const std::filesystem::path& log);
  ~Child();
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;

  bool running();

 private:
  pid_t pid_ = 0;  ///< 0 once it has been reaped.
};

/// The program of this name beside our own executable, or else on PATH. Throws IoError.
std::filesystem::path find_program(const std::string& name);

}  // namespace cairn::catalog
