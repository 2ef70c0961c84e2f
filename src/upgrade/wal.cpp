#include "upgrade/wal.hpp"

#include <cstring>

#include "base/crc32c.hpp"
#include "base/file.hpp"
#include "upgrade/protobuf.hpp"

namespace cairn::upgrade {
namespace {

namespace fs = std::filesystem;

// The fields of etcd's messages.
namespace record {
enum { type = 1, checksum, data };
enum { entry_type = 2, state_type, seed_type, snapshot_type };
}  // namespace record
namespace entry {
enum { type = 1, term, index, data };
}
namespace state {
enum { commit = 3 };
}
namespace snapshot {
enum { index = 1, term };
}

class WalReader {
 public:
  /// Throws Corrupt at the first bad record, having taken those before it.
  void read(std::string_view file) {
    for (serial::Reader in(file); !in.done();) {
      // The top byte has a count of the padding. Files are made at their full size, with zeros.
      std::uint64_t length = 0;
      std::memcpy(&length, in.take(sizeof length).data(), sizeof length);
      if (length == 0) return;
      take(Protobuf(in.take(length << 8 >> 8)));
      in.take(length >> 56 & 7);
    }
  }

  Wal finish() && {
    if (!checksum_) fail(Errc::corrupt, "etcd's log has no valid record");
    // A crash can leave the mention of a leader's snapshot without the state that goes with it.
    for (const LogPosition& mentioned : snapshots_) {
      if (mentioned.index <= wal_.committed) wal_.snapshot = std::max(wal_.snapshot, mentioned);
    }
    std::erase_if(wal_.entries, [&](const auto& one) {
      return one.first <= wal_.snapshot.index || one.second.term < wal_.snapshot.term;
    });
    return std::move(wal_);
  }

 private:
  void take(const Protobuf& stored) {
    const std::uint64_t type = stored.number(record::type);
    // One checksum runs through all records, and each file starts with its value so far.
    if (type == record::seed_type && !checksum_) checksum_ = stored.number(record::checksum);
    if (!checksum_ ||
        crc32c(bytes_of(stored.bytes(record::data)), *checksum_) != stored.number(record::checksum))
      fail(Errc::corrupt, "a record fails its checksum");
    checksum_ = stored.number(record::checksum);

    const Protobuf data(stored.bytes(record::data));
    if (type == record::entry_type) {
      // It replaces what a deposed leader had sent.
      wal_.entries.erase(wal_.entries.lower_bound(data.number(entry::index)), wal_.entries.end());
      wal_.entries[data.number(entry::index)] = {
          data.number(entry::term),
          std::string(data.number(entry::type) == 0 ? data.bytes(entry::data) : "")};
    } else if (type == record::state_type) {
      wal_.committed = data.number(state::commit);
    } else if (type == record::snapshot_type) {
      snapshots_.push_back({data.number(snapshot::term), data.number(snapshot::index)});
    }
  }

  Wal wal_;
  std::vector<LogPosition> snapshots_;
  std::optional<std::uint32_t> checksum_;
};

}  // namespace

Wal read_wal(const fs::path& folder) {
  WalReader reader;
  for (const fs::path& file : std::set<fs::path>(fs::directory_iterator(folder), {})) {
    if (file.extension() != ".wal") continue;
    const std::string bytes = read_file(file);
    if (!attempt([&] { reader.read(bytes); }).ok()) break;
  }
  return std::move(reader).finish();
}

}  // namespace cairn::upgrade
