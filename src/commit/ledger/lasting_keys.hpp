// The catalog's keys that must outlive the buffer: rules, quotas, credentials and deeds. Each change to one
// gets the next edition, and the archive's log takes them in that order.
#pragma once

#include "catalog/catalog.hpp"
#include "commit/protocol/records.hpp"

namespace cairn::commit {

constexpr std::string_view rule_prefix = "rule/";
constexpr std::string_view grant_prefix = "grant/";
constexpr std::string_view quota_prefix = "quota/";
constexpr std::string_view deed_prefix = "deed/";
constexpr std::string_view edition_prefix = "edition/";

std::string grant_key(CredentialId id);

class LastingKeys {
 public:
  /// Whether it is such a key, or holds one's edition.
  static bool covers(std::string_view key);

  /// Takes any of the catalog's keys.
  void load(const std::string& key, const std::string& value);
  /// Puts an edition before each change to such a key. A write that is cut between the two leaves the old
  /// value, or none.
  void stamp(std::vector<catalog::Change>& changes);

  /// The latest.
  std::uint64_t edition() const { return by_edition_.empty() ? 0 : by_edition_.rbegin()->first; }
  /// Empty, and of edition 0, if it is not known.
  LastingKey at(const std::string& key) const;
  /// Of the last change to any but a deed. Those wait for an entry that is appended anyway.
  std::uint64_t last_setting() const { return last_setting_; }
  /// Those that have changed since that edition, in order, up to about so many bytes.
  std::vector<LastingKey> since(std::uint64_t edition, std::size_t bytes) const;
  /// Those that have none, as releases up to 0.4.0 stored them.
  std::vector<catalog::Change> unstamped() const;

 private:
  void set_edition(const std::string& key, std::uint64_t edition);

  std::map<std::string, LastingKey> keys_;
  std::map<std::uint64_t, std::string> by_edition_;
  std::uint64_t last_setting_ = 0;
};

}  // namespace cairn::commit
