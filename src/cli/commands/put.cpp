#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <set>

#include "base/file.hpp"
#include "base/limits.hpp"
#include "cli/writing.hpp"
#include "commit/validate.hpp"
#include "files/saved_tree.hpp"

namespace cairn::cli {
namespace {

struct Input {
  std::string key;
  std::string file;                   ///< "-" is standard input.
  std::optional<std::uint64_t> size;  ///< Known for a regular file.
};

Descriptor open_input(const std::string& file) {
  return file == "-" ? Descriptor(dup(STDIN_FILENO)) : open_file(file, O_RDONLY);
}

/// Throws Invalid unless the file can be read. A named pipe is not opened, as its writer would notice.
std::optional<std::uint64_t> check_input(const std::string& file) {
  if (file == "-") return std::nullopt;
  struct stat about{};
  const bool readable =
      stat(file.c_str(), &about) == 0 &&
      (S_ISFIFO(about.st_mode) ? access(file.c_str(), R_OK) == 0
                               : static_cast<bool>(Descriptor(open(file.c_str(), O_RDONLY))));
  if (!readable) fail(Errc::invalid, "cannot read '{}': {}", file, std::strerror(errno));
  if (S_ISDIR(about.st_mode))
    fail(Errc::invalid, "'{}' is a directory; name each file as KEY=FILE, or use cairn save", file);
  return S_ISREG(about.st_mode) ? std::optional<std::uint64_t>(about.st_size) : std::nullopt;
}

std::vector<Input> inputs_of(const Arguments& arguments) {
  std::vector<Input> inputs;
  std::set<std::string> keys;
  bool stdin_taken = false;
  for (const std::string& word : arguments.all("BLOCK")) {
    const auto [key, file] = split_pair(word, "KEY=FILE");
    if (key.size() > limits::key_bytes) fail(Errc::invalid, "a key has at most {} bytes", limits::key_bytes);
    if (!keys.insert(key).second) fail(Errc::invalid, "key '{}' is given twice", key);
    if (file == "-" && std::exchange(stdin_taken, true)) fail(Errc::invalid, "only one key can read from -");
    inputs.push_back({key, file, check_input(file)});
  }
  return inputs;
}

std::optional<std::uint64_t> total_size(const std::vector<Input>& inputs) {
  std::uint64_t total = 0;
  for (const Input& input : inputs) {
    if (!input.size) return std::nullopt;
    total += *input.size;
  }
  return total;
}

void send(Transaction& transaction, const Input& input, Progress& progress) {
  const Descriptor file = open_input(input.file);
  transaction.put_stream(input.key, [&](void* into, std::size_t capacity) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), into, capacity));
    if (count < 0) fail_errno("cannot read " + input.file);
    progress.add(count);
    return static_cast<std::size_t>(count);
  });
}

std::vector<std::string> erasures_of(const Arguments& arguments) {
  const std::vector<std::string>& keys = arguments.all("--erase");
  if (!keys.empty() && !arguments.has("--base"))
    fail(Errc::invalid, "--erase needs --base, the version that has the key");
  for (const std::string& key : keys) commit::check_key(key);
  return keys;
}

void put(const Arguments& arguments) {
  const std::optional<VersionId> version = new_version_of(arguments);
  const Participant me = participant_of(arguments);
  WriteOptions options = options_of(arguments);
  const std::vector<Input> inputs = inputs_of(arguments);
  const std::vector<std::string> erasures = erasures_of(arguments);
  const Run run = connect(arguments, me.ranks == 1).run(*arguments.text("RUN"));
  if (const auto base = arguments.text("--base")) options.base = existing_version(run, *base, "--base");
  std::vector<std::string> changed = erasures;
  for (const Input& input : inputs) changed.push_back(input.key);
  const auto fill = [&](Transaction& transaction, Progress& progress) {
    if (options.base && !changed.empty()) files::erase_pieces(transaction, run.open(*options.base), changed);
    for (const std::string& key : erasures) transaction.erase(key);
    for (const Input& input : inputs) send(transaction, input, progress);
  };
  write_version(arguments, run, {version, me, options, total_size(inputs), fill});
}

}  // namespace

Command put_command() {
  return {"put",
          "Write one rank's part of a version, and wait for its commit",
          with_write_flags({run_parameter,
                            new_version_parameter,
                            {"[BLOCK]...", "KEY=FILE. The key ends at the first =, and - is standard input"},
                            {"--base VERSION", "Also have the blocks of this ID, newest or restart"},
                            {"--erase KEY...", "Leave out a block of the base; may be repeated"}}),
          {"cairn put supernova next density=rho.bin --step 7000 --time 0.35",
           "tar c state | cairn put supernova next state.tar=-",
           "cairn put supernova next density=rho.bin --base restart --erase tracers",
           "cairn put supernova 10 part/1=p1.bin --rank 1 --ranks 4 --job launch-12",
           "srun sh -c 'cairn put supernova next part/$SLURM_PROCID=restart.$SLURM_PROCID'"},
          put};
}

}  // namespace cairn::cli
