#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <set>

#include "base/file.hpp"
#include "base/ids.hpp"
#include "base/limits.hpp"
#include "cli/json.hpp"
#include "cli/launcher.hpp"
#include "cli/output.hpp"
#include "cli/target.hpp"
#include "cli/waiting.hpp"

namespace cairn::cli {
namespace {

struct Input {
  std::string key;
  std::string file;                   ///< "-" is standard input.
  std::optional<std::uint64_t> size;  ///< Known for a regular file.
};

std::pair<std::string, std::string> split_pair(const std::string& word, std::string_view form) {
  const std::size_t equals = word.find('=');
  if (equals == 0 || equals == std::string::npos) fail(Errc::invalid, "'{}' is not {}", word, form);
  return {word.substr(0, equals), word.substr(equals + 1)};
}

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
  if (S_ISDIR(about.st_mode)) fail(Errc::invalid, "'{}' is a directory; name each file as KEY=FILE", file);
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

Participant participant_of(const Arguments& arguments) {
  const auto ranks = arguments.small_number("--ranks");
  // A lone rank's token is random even under a launcher, so that two puts in one step are two jobs.
  Participant me = ranks == 1U ? Participant{} : launched_participant();
  me.ranks = ranks.value_or(me.ranks);
  me.rank = arguments.small_number("--rank").value_or(me.rank);
  me.job = arguments.text("--job").value_or(me.ranks == 1 ? random_token(8) : me.job);
  me.attempt = arguments.small_number("--attempt").value_or(0);
  me.take_over = arguments.has("--take-over");
  if (me.ranks == 0 || me.ranks > limits::ranks)
    fail(Errc::invalid, "--ranks must be from 1 to {}", limits::ranks);
  if (me.rank >= me.ranks) fail(Errc::invalid, "--rank {} must be below --ranks {}", me.rank, me.ranks);
  if (me.job.empty())
    fail(Errc::invalid, "give --job TOKEN: the same for all ranks, and new for each launch");
  return me;
}

WriteOptions options_of(const Arguments& arguments) {
  WriteOptions options;
  options.deadline = arguments.duration("--deadline", 1ms).value_or(options.deadline);
  options.room_wait = arguments.timeout().value_or(options.room_wait);
  const std::string when_full = arguments.text("--when-full").value_or("wait");
  if (when_full != "wait" && when_full != "refuse") {
    fail(Errc::invalid, "--when-full must be wait or refuse, not '{}'", when_full);
  }
  options.when_full = when_full == "wait" ? WhenFull::wait : WhenFull::refuse;
  for (const std::string& word : arguments.all("--attr")) {
    const auto [place, added] = options.attributes.insert(split_pair(word, "NAME=VALUE"));
    if (!added) fail(Errc::invalid, "attribute '{}' is given twice", place->first);
  }
  return options;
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

void put(const Arguments& arguments) {
  const VersionId version = *arguments.number("VERSION");
  const Participant me = participant_of(arguments);
  const WriteOptions options = options_of(arguments);
  const std::vector<Input> inputs = inputs_of(arguments);
  const Target target{connect(arguments, me.ranks == 1).run(*arguments.text("RUN")), version};
  const std::string advice =
      fmt::format("ask with: cairn outcome {} {} --job {} --attempt {}", shell_word(target.run.name()),
                  version, shell_word(me.job), me.attempt);
  WriteStats stats;
  try {
    const TimeLimit limit(arguments.timeout(), "the outcome is unknown; " + advice);
    std::optional<Progress> progress(std::in_place, "writing " + target.label(), total_size(inputs));
    Transaction transaction = target.run.begin(version, me, options);
    for (const Input& input : inputs) send(transaction, input, *progress);
    progress.emplace("waiting for the commit of " + target.label());
    stats = transaction.commit();
  } catch (const OutcomeUnknown& error) {
    fail(error.code(), "{}\n{}", error.what(), advice);
  }
  if (!arguments.has("--json")) return;
  print_json({{"version", version},
              {"job", me.job},
              {"bytes", stats.bytes},
              {"stored_bytes", stats.stored_bytes},
              {"room_wait_s", std::chrono::duration<double>(stats.room_wait).count()}});
}

}  // namespace

Command put_command() {
  return {"put",
          "Write one rank's part of a version, and wait for its commit",
          {run_parameter,
           {"VERSION", "The new ID, above the run's newest"},
           {"[BLOCK]...", "KEY=FILE. The key ends at the first =, and - is standard input"},
           {"--rank R", "This rank, from 0 [the launcher's, or 0]"},
           {"--ranks N", "How many ranks write the version [the launcher's, or 1]"},
           {"--job TOKEN", "The same for all ranks [the launcher's; random for one rank]"},
           {"--attempt A", "Raise it to write an aborted ID again [0]"},
           {"--deadline TIME", "Abort if any rank makes no progress for this long [60s]"},
           {"--when-full wait|refuse", "What to do when the buffer has no room [wait]"},
           {"--take-over", "Claim the run even while another job is writing it"},
           {"--attr NAME=VALUE...", "An attribute of the version; may be repeated"},
           {"--json", "Print this rank's bytes and its wait for room"},
           {"--timeout TIME", "Bound the whole wait, for room and for other ranks too"}},
          {"cairn put supernova 7 density=rho.bin --attr time=0.35",
           "tar c state | cairn put supernova 8 state.tar=-",
           "cairn put supernova 9 part/1=p1.bin --rank 1 --ranks 4 --job launch-12",
           "srun sh -c 'cairn put supernova 10 part/$SLURM_PROCID=restart.$SLURM_PROCID'"},
          put};
}

}  // namespace cairn::cli
