// A keeper's files. docs/catalog.md lists them.
#pragma once

#include <filesystem>

#include "catalog/rules.hpp"

namespace cairn::catalog {

/// What a keeper remembers across restarts.
struct Memory {
  Roster roster;
  std::uint64_t floor = 0;
  Disk disk;
  Roster settled;
  Departures departures;
};

class Folder {
 public:
  explicit Folder(const std::filesystem::path& node_folder) : root_(node_folder / "catalog") {}

  /// A missing or damaged file counts as an empty disk. Throws Refused if its format is a newer one.
  Memory load() const;
  void save(const Memory& memory) const;

  std::filesystem::path file(std::string_view name) const { return root_ / name; }
  std::filesystem::path member_data(Token token) const;
  bool has_log(Token token) const;
  /// Keeps the data of a member of an older incarnation out of the way, for a person to inspect or delete.
  void set_aside(const Disk& disk) const;
  /// Deletes the data of every member that has not been set aside.
  void clear_members() const;

 private:
  std::filesystem::path root_;
};

}  // namespace cairn::catalog
