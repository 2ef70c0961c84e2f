#include "upgrade/bolt.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/result.hpp"

namespace cairn::upgrade {
namespace {

// bbolt stores these as they lie in memory.
struct PageHeader {
  std::uint64_t id;
  std::uint16_t flags;
  std::uint16_t count;
  std::uint32_t further_pages;
};
struct BucketHeader {
  std::uint64_t root;  ///< 0 if the bucket's only page follows.
  std::uint64_t sequence;
};
struct Meta {
  std::uint32_t magic, version, page_bytes, flags;
  BucketHeader buckets;
  std::uint64_t freelist, pages, transaction, checksum;
};
struct BranchElement {
  std::uint32_t offset, key_bytes;
  std::uint64_t child;
};
struct LeafElement {
  std::uint32_t flags, offset, key_bytes, value_bytes;
};

constexpr std::uint32_t magic = 0xed0cdaed, version = 2;
constexpr std::uint16_t branch_page = 1, leaf_page = 2;
constexpr int most_depth = 32;

std::string_view part(std::string_view bytes, std::size_t offset, std::size_t size) {
  if (offset + size > bytes.size()) fail(Errc::corrupt, "a page of etcd's database is cut short");
  return bytes.substr(offset, size);
}

template <class T>
T load(std::string_view bytes, std::size_t offset = 0) {
  T value;
  part(bytes, offset, sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

std::uint64_t fnv1a(std::string_view bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : bytes) hash = (hash ^ static_cast<std::uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

}  // namespace

BoltFile::BoltFile(const std::filesystem::path& path) : file_(open_file(path, O_RDONLY)) {
  if (flock(file_.get(), LOCK_SH) != 0) fail_errno(path.string());
  size_ = file_size(path);
  // Transactions write the first two pages in turn, so one of them may be torn.
  std::uint64_t latest = 0;
  for (const bool second : {false, true}) {
    const std::uint64_t page_bytes = page_bytes_ != 0 ? page_bytes_ : sysconf(_SC_PAGESIZE);
    const std::string bytes = read((second ? page_bytes : 0) + sizeof(PageHeader), sizeof(Meta));
    const auto meta = load<Meta>(bytes);
    if (meta.magic != magic || meta.version != version || meta.transaction < latest ||
        meta.checksum != fnv1a(part(bytes, 0, offsetof(Meta, checksum))))
      continue;
    latest = meta.transaction;
    page_bytes_ = meta.page_bytes;
    root_ = meta.buckets.root;
  }
  if (page_bytes_ == 0) fail(Errc::corrupt, "etcd's database has no valid header");
}

void BoltFile::scan(std::string_view bucket, const Visit& visit) const {
  const auto visit_bucket = [&](std::string_view name, std::string_view value) {
    if (name != bucket) return;
    const std::uint64_t root = load<BucketHeader>(value).root;
    scan_page(root == 0 ? std::string(value.substr(sizeof(BucketHeader))) : read_page(root), visit, 0);
  };
  scan_page(read_page(root_), visit_bucket, 0);
}

std::string BoltFile::read(std::uint64_t offset, std::uint64_t size) const {
  if (offset > size_ || size > size_ - offset) fail(Errc::corrupt, "etcd's database is cut short");
  std::string bytes(size, '\0');
  bytes.resize(read_at(file_, std::as_writable_bytes(std::span(bytes)), offset));
  return bytes;
}

std::string BoltFile::read_page(std::uint64_t id) const {
  const auto header = load<PageHeader>(read(id * page_bytes_, sizeof(PageHeader)));
  if (header.id != id) fail(Errc::corrupt, "page {} of etcd's database is damaged", id);
  return read(id * page_bytes_, (header.further_pages + std::uint64_t{1}) * page_bytes_);
}

void BoltFile::scan_page(std::string_view page, const Visit& visit, int depth) const {
  const auto header = load<PageHeader>(page);
  if ((header.flags != branch_page && header.flags != leaf_page) || depth > most_depth)
    fail(Errc::corrupt, "page {} of etcd's database is no part of a tree", header.id);
  static_assert(sizeof(BranchElement) == sizeof(LeafElement));
  for (std::size_t i = 0, at = sizeof header; i < header.count; ++i, at += sizeof(LeafElement)) {
    if (header.flags == branch_page) {
      scan_page(read_page(load<BranchElement>(page, at).child), visit, depth + 1);
    } else {
      const auto leaf = load<LeafElement>(page, at);
      visit(part(page, at + leaf.offset, leaf.key_bytes),
            part(page, at + leaf.offset + leaf.key_bytes, leaf.value_bytes));
    }
  }
}

}  // namespace cairn::upgrade
