// The little of SQLite's interface that the store needs. Damage throws Corrupt, and other failures IoError.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

struct sqlite3;
struct sqlite3_stmt;

namespace cairn::catalog {

class Sqlite {
 public:
  /// Takes a row's first two columns, and returns whether to go on.
  using Visit = std::function<bool(std::string_view, std::string_view)>;

  explicit Sqlite(const std::filesystem::path& file);

  /// Runs one statement, with the arguments bound as blobs.
  void run(const std::string& sql, std::initializer_list<std::string_view> arguments = {},
           const Visit& visit = {});

 private:
  void check(int code) const;

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  std::map<std::string, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace cairn::catalog
