// How a command describes itself and reads its arguments. Only main.cpp knows the parser.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "base/units.hpp"

namespace cairn::cli {

/// What the user typed, by parameter name: "RUN", "--rank". A malformed value throws Invalid.
class Arguments {
 public:
  explicit Arguments(std::map<std::string, std::vector<std::string>> values) : values_(std::move(values)) {}

  /// The same, but for that parameter.
  Arguments with(const std::string& name, std::vector<std::string> values) const {
    Arguments changed = *this;
    changed.values_[name] = std::move(values);
    return changed;
  }

  bool declares(const std::string& name) const { return values_.contains(name); }
  bool has(const std::string& name) const { return !all(name).empty(); }
  const std::vector<std::string>& all(const std::string& name) const;

  std::optional<std::string> text(const std::string& name) const;
  std::optional<std::uint64_t> number(const std::string& name) const;
  std::optional<std::uint32_t> small_number(const std::string& name) const;
  std::optional<std::uint64_t> size(const std::string& name) const;
  std::optional<std::uint64_t> rate(const std::string& name) const;
  std::optional<Millis> duration(const std::string& name, Millis least = 0ms,
                                 Millis (*parse)(std::string_view) = parse_duration) const;

  /// Every command takes --timeout and --config.
  std::optional<Millis> timeout() const { return duration("--timeout"); }
  /// From --config, or else $CAIRN_CONFIG. Throws Invalid if neither is there.
  std::string config_file() const;

 private:
  std::map<std::string, std::vector<std::string>> values_;
};

struct Parameter {
  /// As in a manual page: "RUN", "[RUN]", "[FILE]...", "--json", "--rank R" or "--attr PAIR...".
  std::string usage;
  std::string help;
};

/// A parameter's usage, taken apart.
struct Shape {
  std::string name;   ///< By which the command asks for it: "RUN", "--rank".
  std::string value;  ///< What stands for its value: "RUN", "R". Empty for a flag that takes none.
  bool named = false;
  bool optional = false;
  bool repeated = false;
};

Shape shape_of(const Parameter& parameter);

struct Command {
  std::string name;
  std::string summary;
  std::vector<Parameter> parameters;
  std::vector<std::string> examples;
  /// Returning is success. A cairn::Error sets the exit code.
  std::function<void(const Arguments&)> run;
};

/// A command throws it to end with another program's exit code, and no message.
struct Exit {
  int code = 0;
};

int exit_code(Errc code);

Command up_command();
Command down_command();
Command job_command();
Command init_command();
Command node_command();
Command add_command();
Command replace_command();
Command retire_command();
Command wait_command();
Command put_command();
Command save_command();
Command restore_command();
Command exec_command();
Command outcome_command();
Command get_command();
Command read_command();
Command history_command();
Command mount_command();
Command export_command();
Command newest_command();
Command ls_command();
Command persist_command();
Command evict_command();
Command stage_command();
Command abort_command();
Command mark_command();
Command rewind_command();
Command prune_command();
Command retain_command();
Command rm_command();
Command log_command();
Command verify_command();
Command watch_command();
Command recover_command();
Command status_command();
Command advise_command();
Command du_command();
Command quota_command();
Command credential_command();
Command bench_command();

}  // namespace cairn::cli
