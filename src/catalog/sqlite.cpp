#include "catalog/sqlite.hpp"

#include <sqlite3.h>

#include "base/result.hpp"

namespace cairn::catalog {
namespace {

std::string_view column(sqlite3_stmt* statement, int index) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, index));
  return {bytes, static_cast<std::size_t>(sqlite3_column_bytes(statement, index))};
}

/// The errno of the last call that has failed on the database or its log, or 0.
int system_error_of(sqlite3* database) {
  int error = 0;
  sqlite3_file_control(database, "main", SQLITE_FCNTL_LAST_ERRNO, &error);
  sqlite3_file* log = nullptr;
  sqlite3_file_control(database, "main", SQLITE_FCNTL_JOURNAL_POINTER, static_cast<void*>(&log));
  if (error == 0 && log != nullptr && log->pMethods != nullptr)
    log->pMethods->xFileControl(log, SQLITE_FCNTL_LAST_ERRNO, &error);
  return error;
}

}  // namespace

Sqlite::Sqlite(const std::filesystem::path& file) : file_(file), database_(nullptr, sqlite3_close) {
  sqlite3* opened = nullptr;
  const int code = sqlite3_open(std::filesystem::absolute(file).c_str(), &opened);
  database_.reset(opened);
  check(code);
  // SQLite opens a file that it may not write for reading, and would then blame its contents.
  if (sqlite3_db_readonly(opened, "main") != 0) fail(Errc::io, "{} cannot be written", file_.string());
}

void Sqlite::check(int code) const {
  if (code == SQLITE_OK || code == SQLITE_DONE || code == SQLITE_ROW) return;
  const std::string message = sqlite3_errmsg(database_.get());
  // SQLite reports a read that has failed as damage, though the file may be whole.
  if (const int error = database_ ? system_error_of(database_.get()) : 0; error != 0)
    fail(Errc::io, "{}: {}", file_.string(), std::system_category().message(error));
  // The statements never change, so one that does not fit the file means that its header or schema is
  // damaged.
  const bool damaged =
      code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR || code == SQLITE_READONLY;
  fail(damaged ? Errc::corrupt : Errc::io, "{}: {}", file_.string(), message);
}

void Sqlite::run(const std::string& sql, std::initializer_list<std::string_view> arguments,
                 const Visit& visit) {
  auto known = statements_.find(sql);
  if (known == statements_.end()) {
    sqlite3_stmt* prepared = nullptr;
    check(sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &prepared, nullptr));
    known = statements_.try_emplace(sql, prepared, sqlite3_finalize).first;
  }
  sqlite3_stmt* statement = known->second.get();
  int index = 0;
  // A null pointer would bind NULL in place of an empty blob.
  for (const std::string_view bytes : arguments)
    check(sqlite3_bind_blob64(statement, ++index, bytes.empty() ? "" : bytes.data(), bytes.size(),
                              SQLITE_STATIC));
  int code = sqlite3_step(statement);
  while (code == SQLITE_ROW && (!visit || visit(column(statement, 0), column(statement, 1))))
    code = sqlite3_step(statement);
  check(code);
  check(sqlite3_reset(statement));
}

}  // namespace cairn::catalog
