#include "upgrade/old_catalog.hpp"

#include <spdlog/spdlog.h>

#include <boost/crc.hpp>

#include "base/file.hpp"
#include "commit/ledger/ledger.hpp"

namespace cairn::upgrade {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t old_format = 1, upgraded_format = 2;
constexpr std::string_view record_prefix = "r/";

// The old releases' structs, up to the last field that is needed.
struct Envelope {
  std::uint32_t format = old_format;
  std::uint32_t checksum = 0;
  std::string contents;
};
struct NodeSessions {
  Incarnation incarnation = 0;
  bool established = false;
  std::uint32_t attempt = 0;
  std::uint64_t catalog = 0;
  std::uint64_t index = 0;
  std::vector<OldSeat> seats;
};
struct Disk {
  std::uint64_t token = 0;
  NodeSessions roster;
};
struct Memory {
  NodeSessions roster;
  std::uint64_t floor = 0;
  Disk disk;
};
struct Head {
  std::uint32_t format = old_format;
  Term term = 0;
  NodeId node = 0;
  std::uint64_t claimant = 0;
  std::uint64_t sequence = 0;
};

fs::path memory_file(const fs::path& node_folder) { return node_folder / "catalog" / "memory"; }

/// One that cannot be decoded has no contents.
Envelope read_envelope(const fs::path& file) {
  const std::string bytes = read_file(file);
  auto envelope = attempt([&] { return serial::decode<Envelope>(bytes); });
  return envelope.ok() ? envelope.value() : Envelope{};
}

Memory read_memory(const fs::path& file) {
  const Envelope envelope = read_envelope(file);
  boost::crc_32_type crc;
  crc.process_bytes(envelope.contents.data(), envelope.contents.size());
  if (crc.checksum() != envelope.checksum) fail(Errc::corrupt, "{} fails its checksum", file.string());
  return serial::decode<Memory>(envelope.contents);
}

std::optional<OldMember> read_member(const fs::path& node_folder, std::uint64_t trusted_term) {
  if (!exists(memory_file(node_folder))) return std::nullopt;
  const Memory memory = read_memory(memory_file(node_folder));
  const fs::path data_folder = node_folder / "catalog" / fmt::format("member-{:016x}", memory.disk.token);
  // A recovery may have replaced the catalog that the data belongs to.
  if (memory.disk.roster.catalog != memory.roster.catalog || !exists(data_folder / "member" / "wal"))
    return std::nullopt;

  EtcdData data = read_etcd_data(data_folder, trusted_term);
  if (!data.keys.contains("head")) return std::nullopt;
  const auto head = serial::decode<Head>(data.keys["head"]);
  OldMember member{memory.roster.incarnation,
                   memory.roster.seats,
                   data.end,
                   data.applied,
                   {head.term, head.sequence},
                   head.node};
  while (!data.keys.empty()) {
    auto entry = data.keys.extract(data.keys.begin());
    if (!entry.key().starts_with(record_prefix)) continue;
    entry.key().erase(0, record_prefix.size());
    member.records.insert(member.records.end(), std::move(entry));
  }
  // etcd keeps no checksums of what it has applied.
  const commit::Ledger decodable(member.records);
  return member;
}

}  // namespace

bool is_old(const fs::path& node_folder) {
  const fs::path file = memory_file(node_folder);
  if (!exists(file)) return false;
  const std::uint32_t format = read_envelope(file).format;
  if (format > upgraded_format)
    fail(Errc::refused, "{} has format {}, which only a newer Cairn can read; upgrade it", file.string(),
         format);
  return format != upgraded_format;
}

void mark_upgraded(const fs::path& node_folder) {
  Envelope envelope = read_envelope(memory_file(node_folder));
  envelope.format = upgraded_format;
  write_file_durably(memory_file(node_folder), serial::encode(envelope));
}

std::optional<OldMember> read_old_member(const fs::path& node_folder, std::uint64_t trusted_term) {
  auto member = attempt([&] { return read_member(node_folder, trusted_term); });
  if (member.code() != Errc::corrupt) return std::move(member.value());
  spdlog::error("the old catalog member in {} is damaged, and counts as empty: {}", node_folder.string(),
                member.failure().message);
  return std::nullopt;
}

}  // namespace cairn::upgrade
