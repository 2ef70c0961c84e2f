#include "base/config_table.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <cstring>
#include <fstream>
#include <regex>
#include <sstream>

#include "base/limits.hpp"
#include "base/result.hpp"
#include "base/units.hpp"

namespace cairn {
namespace {

std::string read_text(const std::filesystem::path& file) {
  constexpr std::size_t most_bytes = 4 * MiB;
  std::ifstream in(file, std::ios::binary);
  std::string text;
  for (char chunk[16 * KiB]; in && text.size() <= most_bytes; text.append(chunk, in.gcount())) {
    in.read(chunk, sizeof chunk);
  }
  if (text.size() > most_bytes) fail(Errc::invalid, "{} is too large to be a configuration", file.string());
  if (!in.eof()) fail(Errc::invalid, "cannot read {}: {}", file.string(), std::strerror(errno));
  return text;
}

}  // namespace

struct ConfigTable::Place {
  std::filesystem::path file;
  std::shared_ptr<const toml::table> root;
  const toml::table* table;

  [[noreturn]] void reject(const toml::node& node, std::string_view key, std::string_view problem) const {
    fail(Errc::invalid, "{}: line {}: {}: {}", file.string(), node.source().begin.line, key, problem);
  }

  const toml::node& required(std::string_view key) const {
    const toml::node* node = table->get(key);
    if (node == nullptr && table == root.get()) fail(Errc::invalid, "{}: {} is missing", file.string(), key);
    if (node == nullptr) reject(*table, key, "missing from this table");
    return *node;
  }

  const std::string& text(const toml::node& node, std::string_view key) const {
    if (!node.is_string()) reject(node, key, "must be text in quotes");
    const std::string& value = node.as_string()->get();
    if (value.find('\0') != std::string::npos) reject(node, key, "must not hold a zero byte");
    return value;
  }

  std::filesystem::path path(const toml::node& node, std::string_view key) const {
    const std::string& value = text(node, key);
    if (value.empty()) reject(node, key, "must not be empty");
    if (const auto checked = attempt([&] { check_expanded(value); }); !checked.ok())
      reject(node, key, checked.failure().message);
    return std::filesystem::absolute(file).parent_path() / value;
  }

  const toml::array& list(std::string_view key) const {
    const toml::node& node = required(key);
    if (!node.is_array()) reject(node, key, "must be a list in square brackets");
    return *node.as_array();
  }

  ConfigTable child(const toml::table* inner) const {
    return ConfigTable(std::make_shared<Place>(Place{file, root, inner}));
  }
};

ConfigTable ConfigTable::load(const std::filesystem::path& file) {
  std::shared_ptr<const toml::table> root;
  try {
    root = std::make_shared<toml::table>(toml::parse(read_text(file)));
  } catch (const toml::parse_error& error) {
    // The parser quotes what it stumbled on, which may be a secret.
    const std::regex quoted("'[^']{13,}'");
    const std::string cause = std::regex_replace(std::string(error.description()), quoted, "the text");
    fail(Errc::invalid, "{}: line {}: not valid TOML, which is UTF-8 with text in quotes: {}", file.string(),
         error.source().begin.line, cause);
  }
  ConfigTable top(std::make_shared<Place>(Place{file, root, root.get()}));
  if (top.number("format", config_format) > config_format) {
    top.reject("format", fmt::format("written for a newer Cairn; this one reads format {}", config_format));
  }
  return top;
}

void ConfigTable::allow_only(std::initializer_list<std::string_view> keys) const {
  for (const auto& [key, node] : *place_->table) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    reject(key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(keys, ", ")));
  }
}

bool ConfigTable::has(std::string_view key) const { return place_->table->contains(key); }

std::string ConfigTable::text(std::string_view key, const std::optional<std::string>& fallback) const {
  return fallback && !has(key) ? *fallback : place_->text(place_->required(key), key);
}

std::filesystem::path ConfigTable::path(std::string_view key) const {
  return place_->path(place_->required(key), key);
}

std::vector<std::filesystem::path> ConfigTable::paths(std::string_view key) const {
  std::vector<std::filesystem::path> found;
  for (const toml::node& element : place_->list(key)) found.push_back(place_->path(element, key));
  return found;
}

bool ConfigTable::flag(std::string_view key) const {
  if (has(key) && !place_->required(key).is_boolean()) reject(key, "must be true or false");
  return has(key) && place_->required(key).as_boolean()->get();
}

template <class T, class Parse>
T ConfigTable::quantity(std::string_view key, std::optional<T> fallback, Parse parse) const {
  if (fallback && !has(key)) return *fallback;
  const toml::node& node = place_->required(key);
  const std::string written = node.is_integer()          ? std::to_string(node.as_integer()->get())
                              : node.is_floating_point() ? fmt::to_string(node.as_floating_point()->get())
                                                         : place_->text(node, key);
  try {
    return parse(written);
  } catch (const Invalid& error) {
    reject(key, error.what());
  }
}

std::uint64_t ConfigTable::number(std::string_view key, std::optional<std::uint64_t> fallback) const {
  return quantity(key, fallback, [](std::string_view written) { return parse_unsigned(written, "it"); });
}

std::uint64_t ConfigTable::size(std::string_view key, std::optional<std::uint64_t> fallback) const {
  return quantity(key, fallback, parse_size);
}

std::uint64_t ConfigTable::rate(std::string_view key, std::optional<std::uint64_t> fallback) const {
  return quantity(key, fallback, parse_rate);
}

Millis ConfigTable::duration(std::string_view key, std::optional<Millis> fallback) const {
  return quantity(key, fallback, parse_duration);
}

Tls ConfigTable::tls(std::string_view key, Tls fallback) const {
  if (has(key) && place_->required(key).is_boolean()) return flag(key) ? Tls::on : Tls::off;
  return quantity(key, std::optional(fallback), parse_tls);
}

void ConfigTable::demand_private() const {
  namespace fs = std::filesystem;
  std::error_code unknown;
  const auto lets_others = [&](const fs::path& path, fs::perms right) {
    return (fs::status(path, unknown).permissions() & right) != fs::perms::none;
  };
  fs::path path = fs::canonical(place_->file, unknown);
  const char* allowed = std::getenv("CAIRN_ALLOW_READABLE_SECRET");
  const bool writable = !unknown && lets_others(path, fs::perms::others_write);
  const bool readable = !unknown && lets_others(path, fs::perms::others_read);
  if (!writable && (!readable || (allowed != nullptr && allowed == std::string_view("1")))) return;
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (!lets_others(path, fs::perms::others_exec)) return;
  }
  fail(Errc::refused, "{0} holds a secret, but every user can {1} it; run: chmod 600 {0}{2}",
       place_->file.string(), writable ? "change" : "read",
       writable ? ""
                : " (or if it is mounted into a container of your own, set CAIRN_ALLOW_READABLE_SECRET=1)");
}

ConfigTable ConfigTable::table(std::string_view key) const {
  const toml::table* inner = place_->required(key).as_table();
  if (inner == nullptr) reject(key, fmt::format("must be a table, headed [{}]", key));
  return place_->child(inner);
}

std::vector<ConfigTable> ConfigTable::tables(std::string_view key) const {
  const toml::node& node = place_->required(key);
  if (!node.is_array_of_tables()) reject(key, fmt::format("must be tables, each headed [[{}]]", key));
  std::vector<ConfigTable> inner;
  for (const toml::node& element : *node.as_array()) inner.push_back(place_->child(element.as_table()));
  return inner;
}

void ConfigTable::each_text(std::string_view key,
                            const std::function<void(const std::string&)>& visit) const {
  for (const toml::node& element : place_->list(key)) {
    const std::string& value = place_->text(element, key);
    try {
      visit(value);
    } catch (const Invalid& error) {
      place_->reject(element, key, error.what());
    }
  }
}

void ConfigTable::reject(std::string_view key, std::string_view problem) const {
  const toml::node* node = place_->table->get(key);
  place_->reject(node != nullptr ? *node : *place_->table, key, problem);
}

std::string toml_string(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace cairn
