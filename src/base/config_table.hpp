// Strict reading of TOML files. Every error in one is Invalid, and names the file and the line.
#pragma once

#include <filesystem>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "base/tls.hpp"

namespace cairn {

/// The newest `format` of a configuration file that this build reads, and the one that it writes.
constexpr std::uint64_t config_format = 1;

/// One table of a file. A getter without a fallback requires its key.
class ConfigTable {
 public:
  /// The file's top table. Refuses a newer `format`.
  static ConfigTable load(const std::filesystem::path& file);

  void allow_only(std::initializer_list<std::string_view> keys) const;
  bool has(std::string_view key) const;

  /// Messages never quote the value, which may be a secret.
  std::string text(std::string_view key, const std::optional<std::string>& fallback = {}) const;
  /// Made absolute, from the file's folder.
  std::filesystem::path path(std::string_view key) const;
  std::vector<std::filesystem::path> paths(std::string_view key) const;
  /// False if absent.
  bool flag(std::string_view key) const;
  std::uint64_t number(std::string_view key, std::optional<std::uint64_t> fallback = {}) const;
  std::uint64_t size(std::string_view key, std::optional<std::uint64_t> fallback = {}) const;
  std::uint64_t rate(std::string_view key, std::optional<std::uint64_t> fallback = {}) const;
  Millis duration(std::string_view key, std::optional<Millis> fallback = {}) const;

  /// A word, true or false.
  Tls tls(std::string_view key, Tls fallback) const;

  /// For a file that holds a secret. Throws Refused if every user of the machine can read or change it.
  void demand_private() const;

  ConfigTable table(std::string_view key) const;
  std::vector<ConfigTable> tables(std::string_view key) const;
  /// Visits each string of an array. What `visit` throws is given that string's line.
  void each_text(std::string_view key, const std::function<void(const std::string&)>& visit) const;

  /// Blames the key's line, or the table's if the key is absent.
  [[noreturn]] void reject(std::string_view key, std::string_view problem) const;

 private:
  struct Place;
  explicit ConfigTable(std::shared_ptr<const Place> place) : place_(std::move(place)) {}

  template <class T, class Parse>
  T quantity(std::string_view key, std::optional<T> fallback, Parse parse) const;

  std::shared_ptr<const Place> place_;
};

/// `text` as a TOML string.
std::string toml_string(std::string_view text);

}  // namespace cairn
