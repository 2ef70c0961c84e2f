#include "catalog/folder.hpp"

#include <spdlog/spdlog.h>

#include <boost/crc.hpp>

#include "base/file.hpp"
#include "base/serial.hpp"

namespace cairn::catalog {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t memory_format = 1;
constexpr std::string_view member_prefix = "member-";

struct Envelope {
  std::uint32_t format = memory_format;
  std::uint32_t checksum = 0;
  std::string contents;
};

std::uint32_t checksum_of(const std::string& contents) {
  boost::crc_32_type crc;
  crc.process_bytes(contents.data(), contents.size());
  return crc.checksum();
}

}  // namespace

Memory Folder::load() const {
  const fs::path path = file("memory");
  if (!exists(path)) return {};
  const std::string bytes = read_file(path);
  auto envelope = attempt([&] { return serial::decode<Envelope>(bytes); });
  if (envelope.ok() && envelope.value().format > memory_format)
    fail(Errc::refused, "{} has format {}, which only a newer Cairn can read; upgrade it", path.string(),
         envelope.value().format);
  if (!envelope.ok() || envelope.value().checksum != checksum_of(envelope.value().contents)) {
    spdlog::warn("catalog: {} is damaged; this node starts as an empty one", path.string());
    return {};
  }
  return serial::decode<Memory>(envelope.value().contents);
}

void Folder::save(const Memory& memory) const {
  create_private_folder(root_);
  // etcd syncs the folders inside its data, but not the outermost.
  if (has_log(memory.disk.token)) sync_folder(member_data(memory.disk.token));
  const std::string contents = serial::encode(memory);
  write_file_durably(file("memory"),
                     serial::encode(Envelope{.checksum = checksum_of(contents), .contents = contents}));
}

fs::path Folder::member_data(Token token) const {
  return root_ / fmt::format("{}{:016x}", member_prefix, token);
}

bool Folder::has_log(Token token) const {
  std::error_code unreadable;
  return !fs::is_empty(member_data(token) / "member" / "wal", unreadable) && !unreadable;
}

void Folder::set_aside(const Disk& disk) const {
  fs::rename(member_data(disk.token),
             root_ / fmt::format("retired-{}-{:016x}", disk.roster.incarnation, disk.token));
}

void Folder::clear_members() const {
  if (!exists(root_)) return;
  for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(root_), {})) {
    if (entry.filename().string().starts_with(member_prefix)) remove_all(entry);
  }
}

}  // namespace cairn::catalog
