#include "cli/completion.hpp"

#include <boost/algorithm/string/split.hpp>
#include <cstdlib>
#include <cstring>
#include <set>

#include "cli/common/output.hpp"
#include "cli/write/writing.hpp"

namespace cairn::cli {
namespace {

using Words = std::vector<std::string>;

constexpr std::size_t most_keys = 100'000;

struct Offer {
  const char* kind = "words";
  Words candidates;
};

/// A command line so far.
struct Typed {
  const Command* command = nullptr;
  std::map<std::string, Words> values{{"--config", {}}, {"--archive", {}}, {"RUN", {}}, {"VERSION", {}}};
  std::optional<Parameter> awaited;  ///< The flag whose value comes next.
  std::size_t positionals = 0;
  bool flags_ended = false;

  std::optional<Parameter> flag(const std::string& name) const {
    if (command == nullptr)
      return name == "--config" || name == "--timeout"
                 ? std::optional(Parameter{name + (name == "--config" ? " FILE" : " TIME")})
                 : std::nullopt;
    const auto found =
        std::ranges::find(command->parameters, name, [](const Parameter& one) { return shape_of(one).name; });
    return found != command->parameters.end() ? std::optional(*found) : std::nullopt;
  }

  std::optional<Parameter> next_positional() const {
    std::size_t number = 0;
    for (const Parameter& parameter : command->parameters) {
      const Shape shape = shape_of(parameter);
      if (!shape.named && (number++ == positionals || shape.repeated)) return parameter;
    }
    return std::nullopt;
  }

  void add(const std::vector<Command>& commands, const std::string& word) {
    if (awaited) {
      values[shape_of(*std::exchange(awaited, {})).name].push_back(word);
    } else if (word == "--" && !flags_ended) {
      flags_ended = true;
    } else if (word.starts_with("--") && !flags_ended) {
      const std::size_t equals = word.find('=');
      const auto found = flag(word.substr(0, equals));
      if (found && !shape_of(*found).value.empty()) awaited = found;
      if (awaited && equals != std::string::npos) add(commands, word.substr(equals + 1));
    } else if (command == nullptr) {
      const auto found = std::ranges::find(commands, word, &Command::name);
      if (found != commands.end()) command = &*found;
    } else if (const auto parameter = next_positional()) {
      values[shape_of(*parameter).name].push_back(word);
      ++positionals;
    }
  }
};

/// Up to the next slash, as with paths.
Words keys_of(const Version& version, const std::string& start) {
  std::set<std::string> keys;
  std::size_t seen = 0;
  (void)attempt([&] {
    version.list(start, [&](const BlockInfo& block) {
      if (++seen > most_keys) fail(Errc::invalid, "too many keys to offer");
      const std::size_t slash = block.key.find('/', start.size());
      keys.insert(block.key.substr(0, slash == std::string::npos ? slash : slash + 1));
    });
  });
  return {keys.begin(), keys.end()};
}

Words from_store(Typed typed, const Parameter& parameter, const std::string& start) {
  typed.values["--timeout"] = {"1s"};
  const Arguments arguments(std::move(typed.values));
  const Store store = connect(arguments, false);
  const Shape shape = shape_of(parameter);
  if (shape.value == "RUN") return store.runs();
  const Run run = store.run(arguments.text("RUN").value());
  if (shape.value == "KEY") {
    const auto word = arguments.declares("--base") ? arguments.text("--base") : arguments.text("VERSION");
    return keys_of(run.open(existing_version(run, word.value(), "VERSION")), start);
  }
  const bool readable = parameter.help == version_parameter.help || shape.name == "--base";
  Words words = readable ? Words{"newest", "restart"} : Words{};
  if (parameter.help == new_version_parameter.help) words.emplace_back("next");
  for (const VersionInfo& info : run.versions()) {
    if (!readable || info.state == State::committed || info.state == State::persisted)
      words.push_back(std::to_string(info.version));
  }
  return words;
}

Offer offer_value(const Typed& typed, const Parameter& parameter, const std::string& start) {
  const std::string value = shape_of(parameter).value;
  if (value == "DIR") return {"folders"};
  if (value == "FILE" || value == "URL" || value == "BLOCK" || value == "PROGRAM") return {"files"};
  Offer offer;
  if (value.find('|') != std::string::npos) {
    boost::split(offer.candidates, value, [](char c) { return c == '|'; });
    std::erase(offer.candidates, "PATTERN");
  } else if (parameter.help != new_version_parameter.help &&
             (value == "RUN" || value == "VERSION" || value == "KEY")) {
    if (auto found = attempt([&] { return from_store(typed, parameter, start); }); found.ok())
      offer.candidates = std::move(found.value());
  }
  return offer;
}

Offer offer_for(const std::vector<Command>& commands, const Words& words) {
  Typed typed;
  for (const std::string& word : std::span(words).first(words.size() - 1)) typed.add(commands, word);
  const std::string& start = words.back();
  if (typed.awaited) return offer_value(typed, *typed.awaited, start);
  const bool is_flag = start.starts_with('-') && !typed.flags_ended;
  if (const std::size_t equals = start.find('='); is_flag && equals != std::string::npos) {
    const auto flag = typed.flag(start.substr(0, equals));
    Offer offer = flag ? offer_value(typed, *flag, start.substr(equals + 1)) : Offer{};
    for (std::string& value : offer.candidates) value.insert(0, start, 0, equals + 1);
    return offer;
  }
  if (typed.command == nullptr) {
    Offer offer{.candidates = is_flag ? Words{"--config", "--timeout", "--help", "--version"} : Words{}};
    for (const Command& command : commands) offer.candidates.push_back(command.name);
    return offer;
  }
  if (const auto next = typed.next_positional(); next && !is_flag) return offer_value(typed, *next, start);
  Offer offer{.candidates = {"--help"}};
  for (const Parameter& parameter : typed.command->parameters) {
    if (const Shape shape = shape_of(parameter); shape.named) offer.candidates.push_back(shape.name);
  }
  return offer;
}

/// Splits a line as the shell would, expanding only "~/". `quote` is the one that is open at the start, and
/// becomes the one that is open at the end.
Words split_line(std::string_view line, char& quote) {
  Words words(1);
  bool begun = false;
  for (std::size_t at = 0; at < line.size(); ++at) {
    const char c = line[at];
    const char* home = std::getenv("HOME");
    if (quote == 0 && std::isspace(static_cast<unsigned char>(c)) != 0) {
      if (std::exchange(begun, false)) words.emplace_back();
      continue;
    }
    if (c == '\\' && quote != '\'' && at + 1 < line.size()) {
      words.back() += line[++at];
    } else if (quote == 0 ? c == '\'' || c == '"' : c == quote) {
      quote = quote == 0 ? c : '\0';
    } else if (!begun && line.substr(at).starts_with("~/") && home != nullptr) {
      words.back() = home;
    } else {
      words.back() += c;
    }
    begun = true;
  }
  return words;
}

/// bash inserts a candidate as it is, so a name must not turn into commands.
std::string escape_for_bash(std::string_view text, char quote) {
  std::string out;
  for (const char c : text) {
    const bool plain =
        std::isalnum(static_cast<unsigned char>(c)) != 0 || (c & 0x80) != 0 || std::strchr("/._-+,%:=@", c);
    if (quote == 0) {
      out += plain ? std::string{c} : std::string{'\\', c};
    } else if (c == quote || (quote == '"' && std::strchr("$`\\!", c))) {
      out += {quote, '\\', c, quote};
    } else {
      out += c;
    }
  }
  return out;
}

bool has_control(std::string_view text) {
  return !is_utf8(text) || std::ranges::count(printable(text), '\\') != 2 * std::ranges::count(text, '\\');
}

}  // namespace

void complete(const std::vector<Command>& commands, std::span<const std::string> request) {
  const bool bash = request.size() == 3 && request[0] == "bash";
  if (!bash && (request.size() < 2 || request[0] != "words"))
    fail(Errc::invalid, "--complete is for the shell's completion scripts");
  char quote = 0;
  Words words = bash ? split_line(request[1], quote) : Words(request.begin(), request.end());
  if (words.size() < 2) return;
  words.erase(words.begin());
  const std::string& start = words.back();
  // bash takes a word to begin after its last = or :, or its open quote.
  char inner_quote = quote;
  const std::size_t replaced = bash ? split_line(request[2], inner_quote).back().size() : start.size();
  const std::size_t kept = start.size() - std::min(replaced, start.size());

  const Offer offer = offer_for(commands, words);
  print_line("{}", offer.kind);
  for (const std::string& candidate : offer.candidates) {
    if (!candidate.starts_with(start) || has_control(candidate)) continue;
    print_line("{}", bash ? escape_for_bash(candidate.substr(kept), quote) : candidate);
  }
}

}  // namespace cairn::cli
