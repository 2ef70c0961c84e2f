#include <unistd.h>

#include "cli/common/output.hpp"
#include "cli/common/target.hpp"

namespace cairn::cli {
namespace {

// What the working folder holds must not be taken for the package.
constexpr const char* export_program = R"(import sys
sys.path = [folder for folder in sys.path if folder]
try:
    from cairn._export import main
except ImportError as error:
    sys.exit("cairn: export needs Cairn's Python package in %s (%s); see docs/reference/python.md" % (sys.executable, error))
sys.exit(main(*sys.argv[1:]))
)";

// The libraries of both formats are Python's, so that no other command needs them.
void run_export(const Arguments& arguments) {
  const VersionId version = find_target(arguments).open().id();
  const std::chrono::duration<double> timeout = arguments.timeout().value_or(StoreOptions().timeout);
  std::vector<std::string> words{"python3",
                                 "-c",
                                 export_program,
                                 arguments.has("--archive") ? "" : arguments.config_file(),
                                 arguments.text("--archive").value_or(""),
                                 std::to_string(timeout.count()),
                                 *arguments.text("RUN"),
                                 std::to_string(version),
                                 *arguments.text("FILE"),
                                 arguments.text("--format").value_or(""),
                                 arguments.text("--prefix").value_or("")};
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  execvp(pointers[0], pointers.data());
  fail_errno("cannot run python3, which export needs");
}

}  // namespace

Command export_command() {
  return {
      "export",
      "Write a version's arrays and blocks as HDF5 or Zarr",
      {run_parameter,
       version_parameter,
       {"FILE", "A new path, which appears only when it is complete"},
       {"--format hdf5|zarr", "[as the path ends: .h5, .hdf5 or .zarr]"},
       {"--prefix PREFIX", "Only the arrays and blocks whose names start so"},
       archive_parameter},
      {"cairn export supernova newest last.h5", "cairn export supernova 7 fine.zarr --prefix state/level/2"},
      run_export};
}

}  // namespace cairn::cli
