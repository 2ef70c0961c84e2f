#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <set>

#include "base/text.hpp"
#include "cli/common/command.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/completion.hpp"
#include "cli/job/between_jobs.hpp"

namespace cairn::cli {
namespace {

constexpr const char* overview = R"(Examples:
  cairn up /tmp/cluster && export CAIRN_CONFIG=/tmp/cluster/client.toml
  cairn put supernova 1 density=rho.bin
  cairn get supernova newest density > copy.bin
  cairn down /tmp/cluster

Every command takes --config and --timeout, before or after its name, and --help.
Exit codes: 2 bad input, 3 not found, 4 aborted, 5 buffer full, 6 unavailable or outcome
unknown, 7 refused, 1 anything else.)";

/// The parser, the help and the completion all come from this table.
std::vector<Command> all_commands() {
  std::vector<Command> commands;
  for (const auto describe :
       {up_command,     down_command,    job_command,    init_command,       node_command,
        add_command,    replace_command, retire_command, wait_command,       put_command,
        save_command,   restore_command, exec_command,   outcome_command,    get_command,
        read_command,   history_command, mount_command,  export_command,     newest_command,
        ls_command,     persist_command, evict_command,  stage_command,      abort_command,
        mark_command,   rewind_command,  prune_command,  retain_command,     rm_command,
        log_command,    verify_command,  watch_command,  recover_command,    status_command,
        advise_command, du_command,      quota_command,  credential_command, bench_command}) {
    Command& command = commands.emplace_back(describe());
    if (std::set<std::string>{"prune", "retain", "mark", "rewind", "rm", "du"}.contains(command.name))
      command = job::with_job_archive(command);
    command.parameters.push_back({"--config FILE", "The cluster's configuration [$CAIRN_CONFIG]"});
    if (std::ranges::none_of(command.parameters,
                             [](auto& own) { return own.usage.starts_with("--timeout "); })) {
      command.parameters.push_back(
          {"--timeout TIME", "How long to wait while the store does not answer [60s]"});
    }
  }
  return commands;
}

/// Returns the name by which the command asks for the parameter, and the parser's option.
std::pair<std::string, const CLI::Option*> declare(CLI::App& app, const Parameter& parameter) {
  const auto [name, placeholder, named, optional, repeated] = shape_of(parameter);
  if (placeholder.empty()) {
    return {name, app.add_flag(name)->description(parameter.help)->disable_flag_override()};
  }
  CLI::Option* option = app.add_option(name)->description(parameter.help)->take_last();
  const std::string value = named ? placeholder : " ";
  option->type_name(value)->option_text(value);
  if (!named) option->required(!optional)->multi_option_policy(CLI::MultiOptionPolicy::Throw);
  if (!named && repeated) option->expected(1, -1)->allow_extra_args();
  if (repeated) option->take_all();
  return {name, option};
}

/// A shell leaves the ~ of `--flag=~/path` alone, and the files would go into a new folder of that name.
void refuse_unexpanded_homes(const Command& command, const Arguments& arguments) {
  for (const Parameter& parameter : command.parameters) {
    const Shape shape = shape_of(parameter);
    if (shape.value != "DIR" && shape.value != "FILE" && shape.value != "URL") continue;
    for (const std::string& path : arguments.all(shape.name)) {
      if (path == "~" || path.starts_with("~/") || (shape.named && path.starts_with('~')))
        fail(Errc::invalid, "the ~ in {} {} is not expanded; write the whole path", shape.name, quote(path));
    }
  }
}

void declare(CLI::App& app, const Command& command) {
  CLI::App& parser = *app.add_subcommand(command.name, command.summary);
  std::map<std::string, const CLI::Option*> options;
  for (const Parameter& parameter : command.parameters) options.insert(declare(parser, parameter));

  std::string footer = "Examples:";
  for (const std::string& example : command.examples) footer += "\n  " + example;
  parser.footer(footer);
  parser.callback([options, command] {
    std::map<std::string, std::vector<std::string>> values;
    for (const auto& [name, option] : options) {
      values[name] = option->results();
      for (std::string& word : values[name]) std::erase(word, '\0');
    }
    const Arguments arguments(std::move(values));
    refuse_unexpanded_homes(command, arguments);
    run_minding_prunes([&] { command.run(arguments); });
  });
}

/// The words for the parser, which wants them last first, and flags after the command's name.
std::vector<std::string> words_to_parse(int argc, char** argv) {
  std::vector<std::string> words(argv + 1, argv + argc);
  std::size_t name = 0;
  while (name < words.size() &&
         (words[name].starts_with("--config") || words[name].starts_with("--timeout"))) {
    name += words[name].find('=') == std::string::npos ? 2 : 1;
  }
  if (name < words.size()) std::rotate(words.begin(), words.begin() + name, words.begin() + name + 1);
  // The parser would take [a,b] for two words. No word has a zero of its own, and this one is taken off
  // later.
  for (std::string& word : words) {
    if (word.starts_with('[')) word += '\0';
  }
  std::ranges::reverse(words);
  return words;
}

void prepare_process() {
  // A closed standard stream must fail when used, not become the first socket that we open.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);
  // A node holds a connection for each client, and a client one for each node.
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
  }
}

void parse_and_run(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "--complete")
    return complete(all_commands(), std::vector<std::string>(argv + 2, argv + argc));
  CLI::App app("Cairn: a checkpoint store for parallel simulations.", "cairn");
  app.get_formatter()->label("SUBCOMMAND", "COMMAND");
  app.set_version_flag("--version", "cairn " CAIRN_VERSION);
  app.require_subcommand(0, 1);
  for (const Command& command : all_commands()) declare(app, command);
  app.footer(overview);

  std::vector<std::string> words = words_to_parse(argc, argv);
  const std::string name = words.empty() ? "" : words.back();
  if (name.empty()) fail(Errc::invalid, "name a command\n\n{}", app.help());
  if (!name.starts_with('-') &&
      app.get_subcommands([&](CLI::App* one) { return one->check_name(name); }).empty()) {
    fail(Errc::invalid, "there is no command '{}'; see cairn --help", name);
  }
  try {
    app.parse(words);
  } catch (const CLI::Success& request) {
    std::ostringstream text;
    app.exit(request, text);
    return write_out(text.str());
  } catch (const CLI::ParseError& error) {
    fail(Errc::invalid, "{}; see cairn {}--help", error.what(), name.starts_with('-') ? "" : name + " ");
  }
  if (app.get_subcommands().empty()) fail(Errc::invalid, "name a command; see cairn --help");
}

}  // namespace
}  // namespace cairn::cli

int main(int argc, char** argv) {
  using namespace cairn::cli;
  prepare_process();
  try {
    parse_and_run(argc, argv);
    finish_out();
    return 0;
  } catch (const Exit& exit) {
    return exit.code;
  } catch (...) {
    const cairn::Status failure = cairn::current_failure();
    std::fflush(stdout);
    tell(failure.message);
    return exit_code(failure.code);
  }
}
