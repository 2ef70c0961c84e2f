#include "upgrade/etcd_data.hpp"

#include "upgrade/bolt.hpp"
#include "upgrade/protobuf.hpp"

namespace cairn::upgrade {
namespace {

namespace fs = std::filesystem;

// The fields of etcd's messages.
namespace stored {
enum { key = 1, value = 5 };
}
namespace request {
enum { version_2 = 2, transaction = 6 };
}
namespace transaction {
enum { conditions = 1, success, failure };
}
namespace condition {
enum { key = 3, value = 7 };
}
namespace operation {
enum { put = 2, erase };
}
namespace put {
enum { key = 1, value };
}
namespace erase {
enum { from = 1, to };
}

std::uint64_t applied_index(const BoltFile& database) {
  std::uint64_t index = 0;
  database.scan("meta", [&](std::string_view key, std::string_view big_endian) {
    if (key != "consistent_index") return;
    for (const char byte : big_endian) index = index << 8 | static_cast<std::uint8_t>(byte);
  });
  return index;
}

BoltFile open_database(const fs::path& file) {
  if (!exists(file)) fail(Errc::corrupt, "{} is missing", file.string());
  return BoltFile(file);
}

/// The database has each key's history, by revision. A final `t` marks a deletion.
KeyValues latest_values(const BoltFile& database) {
  constexpr std::size_t revision_bytes = 17;
  KeyValues keys;
  database.scan("key", [&](std::string_view revision, std::string_view value) {
    const Protobuf change(value);
    const std::string key(change.bytes(stored::key));
    if (revision.size() > revision_bytes) {
      keys.erase(key);
    } else {
      keys[key] = change.bytes(stored::value);
    }
  });
  return keys;
}

/// Cairn's conditions were that a key has a value, or else that it is absent.
bool holds(const Protobuf& wanted, const KeyValues& keys) {
  const auto found = keys.find(std::string(wanted.bytes(condition::key)));
  if (!wanted.has(condition::value)) return found == keys.end();
  return found != keys.end() && found->second == wanted.bytes(condition::value);
}

/// Only Cairn's transactions changed keys.
void replay(const Protobuf& entry, KeyValues& keys) {
  if (entry.has(request::version_2)) return;
  const Protobuf asked(entry.bytes(request::transaction));
  const bool success = std::ranges::all_of(asked.messages(transaction::conditions),
                                           [&](const Protobuf& wanted) { return holds(wanted, keys); });
  for (const Protobuf& step : asked.messages(success ? transaction::success : transaction::failure)) {
    for (const Protobuf& one : step.messages(operation::put))
      keys[std::string(one.bytes(put::key))] = one.bytes(put::value);
    for (const Protobuf& range : step.messages(operation::erase)) {
      const std::string from(range.bytes(erase::from)), to(range.bytes(erase::to));
      keys.erase(keys.lower_bound(from), to > from ? keys.lower_bound(to) : keys.upper_bound(from));
    }
  }
}

}  // namespace

EtcdData read_etcd_data(const fs::path& data_folder, std::uint64_t trusted_term) {
  const fs::path member = data_folder / "member";
  BoltFile database = open_database(member / "snap" / "db");
  const Wal wal = read_wal(member / "wal");
  // A leader's snapshot is logged before its database takes the place of the member's own.
  if (applied_index(database) < wal.snapshot.index)
    database = open_database(member / "snap" / fmt::format("{:016x}.snap.db", wal.snapshot.index));

  EtcdData data{wal.end(), applied_index(database), latest_values(database)};
  const std::uint64_t last =
      data.end.term >= trusted_term ? data.end.index : std::min(wal.committed, data.end.index);
  while (data.applied < last) {
    const auto next = wal.entries.find(++data.applied);
    if (next == wal.entries.end()) fail(Errc::corrupt, "etcd's log lacks entry {}", data.applied);
    replay(Protobuf(next->second.request), data.keys);
  }
  data.end.index = std::max(data.end.index, data.applied);
  return data;
}

}  // namespace cairn::upgrade
