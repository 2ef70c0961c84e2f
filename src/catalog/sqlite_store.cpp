#include "catalog/sqlite_store.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>
#include <xxhash.h>

#include "base/file.hpp"
#include "base/serial.hpp"
#include "catalog/sqlite.hpp"

namespace cairn::catalog {
namespace {

namespace fs = std::filesystem;

/// It rises whenever the records gain fields, which an older release would drop.
constexpr std::uint32_t store_format = 2;

/// The one row of the table `state`, with its hash as the key. SQLite has no checksums of its own.
struct Summary {
  std::uint32_t format = store_format;
  Durable state;
  std::uint64_t digest = 0;  ///< The sum of the records' hashes.
};

std::uint64_t hash_of(std::string_view key, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

std::string key_of(std::string_view summary) { return fmt::format("{:016x}", hash_of("", summary)); }

constexpr std::array file_suffixes{"", "-wal"};

/// Pages whose write-back has failed stay in the kernel's cache as clean, and would hide what the disk lacks.
/// Closing a descriptor ends SQLite's locks, so the database must not be open.
fs::path uncached(const fs::path& file) {
  for (const char* suffix : file_suffixes) {
    const fs::path part = fs::path(file) += suffix;
    if (!exists(part)) continue;
    const Descriptor opened = open_file(part, O_RDONLY);
    if (::fdatasync(opened.get()) != 0) fail_errno("cannot sync " + part.string());
    ::posix_fadvise(opened.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return file;
}

class SqliteStore final : public Store {
 public:
  explicit SqliteStore(const fs::path& file) : file_(file), database_(uncached(file)) {
    database_.run("PRAGMA locking_mode = EXCLUSIVE");
    database_.run("PRAGMA journal_mode = WAL");
    database_.run("PRAGMA synchronous = FULL");
    database_.run("PRAGMA secure_delete = OFF");
    database_.run("PRAGMA temp_store = MEMORY");
    create("state");
    database_.run("SELECT key, value FROM state", {}, [this](std::string_view key, std::string_view value) {
      if (key != key_of(value)) fail(Errc::corrupt, "{} fails its checksum", file_.string());
      summary_ = serial::decode<Summary>(value);
      return true;
    });
    if (summary_.format > store_format) {
      fail(Errc::refused, "{} has format {}, which only a newer Cairn can read; upgrade it", file_.string(),
           summary_.format);
    }
    summary_.format = store_format;
    create("records");
    verify();
    // The kernel may keep such pages all the same. A crash would end the log at the first, so nothing is
    // added to it.
    database_.run("PRAGMA wal_checkpoint(TRUNCATE)", {}, [this](std::string_view blocked, std::string_view) {
      if (blocked != "0") fail(Errc::io, "{} is in use", file_.string());
      return true;
    });
  }

  const Durable& state() const override { return summary_.state; }

  Page read(const std::string& from, std::size_t bytes) override {
    if (from.empty()) verify();
    Page page;
    std::size_t taken = 0;
    database_.run("SELECT key, value FROM records WHERE key >= ? ORDER BY key", {from},
                  [&](std::string_view key, std::string_view value) {
                    Change record{std::string(key), std::string(value)};
                    taken += record.bytes();
                    if (taken > bytes && !page.records.empty())
                      page.next = key;
                    else
                      page.records.push_back(std::move(record));
                    return !page.next;
                  });
    return page;
  }

  void save(const Durable& state, std::span<const Change> changes) override {
    database_.run("BEGIN");
    apply("records", changes, summary_.digest);
    commit(state);
  }

  void stage(bool anew, std::span<const Change> changes) override {
    database_.run("BEGIN");
    if (anew) {
      database_.run("DROP TABLE IF EXISTS staged");
      create("staged");
      staged_digest_ = 0;
    }
    apply("staged", changes, staged_digest_);
    database_.run("COMMIT");
  }

  void install(const Durable& state) override {
    if (const Head& old = summary_.state.head; old.exists() && old.incarnation() < state.head.incarnation()) {
      const fs::path kept =
          fs::absolute(file_).parent_path() / fmt::format("retired-{}.db", old.incarnation());
      fs::remove(kept);
      database_.run("VACUUM INTO CAST(? AS TEXT)", {kept.native()});
    }
    database_.run("BEGIN");
    database_.run("DROP TABLE records");
    database_.run("ALTER TABLE staged RENAME TO records");
    summary_.digest = staged_digest_;
    commit(state);
  }

 private:
  void create(const std::string& table) {
    database_.run("CREATE TABLE IF NOT EXISTS " + table +
                  " (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID");
  }

  void verify() {
    std::uint64_t digest = 0;
    database_.run("SELECT key, value FROM records", {}, [&](std::string_view key, std::string_view value) {
      digest += hash_of(key, value);
      return true;
    });
    if (digest != summary_.digest)
      fail(Errc::corrupt, "the records in {} fail their checksum", file_.string());
  }

  void apply(const std::string& table, std::span<const Change> changes, std::uint64_t& digest) {
    const std::string find = "SELECT key, value FROM " + table + " WHERE key = ?";
    const std::string put = "REPLACE INTO " + table + " VALUES (?, ?)";
    const std::string erase = "DELETE FROM " + table + " WHERE key = ?";
    for (const Change& change : changes) {
      database_.run(find, {change.key}, [&](std::string_view key, std::string_view value) {
        digest -= hash_of(key, value);
        return true;
      });
      if (change.value) {
        database_.run(put, {change.key, *change.value});
        digest += hash_of(change.key, *change.value);
      } else {
        database_.run(erase, {change.key});
      }
    }
  }

  void commit(const Durable& state) {
    summary_.state = state;
    const std::string summary = serial::encode(summary_);
    database_.run("DELETE FROM state");
    database_.run("INSERT INTO state VALUES (?, ?)", {key_of(summary), summary});
    database_.run("COMMIT");
  }

  const fs::path file_;
  Sqlite database_;
  Summary summary_;
  std::uint64_t staged_digest_ = 0;
};

}  // namespace

fs::path store_file(const fs::path& node_folder) { return node_folder / "catalog" / "records.db"; }

std::unique_ptr<Store> open_store(const fs::path& node_folder) {
  const fs::path file = store_file(node_folder);
  create_private_folder(file.parent_path());
  const auto open = [&] { return attempt([&] { return std::make_unique<SqliteStore>(file); }); };
  auto store = open();
  // One read may come back short or wrong.
  if (store.code() == Errc::corrupt) store = open();
  if (store.code() != Errc::corrupt) return std::move(store.value());
  spdlog::warn("catalog: {}; this node starts with an empty copy", store.failure().message);
  set_store_aside(node_folder);
  return std::make_unique<SqliteStore>(file);
}

void set_store_aside(const fs::path& node_folder) {
  const fs::path file = store_file(node_folder);
  // SQLite discards a log that it finds beside an empty database, so a crash between the two is harmless.
  for (const char* suffix : file_suffixes) {
    const fs::path part = fs::path(file) += suffix;
    if (exists(part)) fs::rename(part, fs::path(file).replace_filename("damaged.db") += suffix);
  }
  sync_folder(file.parent_path());
}

void import_state(const fs::path& node_folder, const Head& head, const Records& records) {
  std::vector<Change> changes;
  changes.reserve(records.size());
  for (const auto& [key, value] : records) changes.push_back({key, value});
  const auto store = open_store(node_folder);
  store->stage(true, changes);
  store->install({.promised = head.stamp.ballot, .head = head});
}

}  // namespace cairn::catalog
