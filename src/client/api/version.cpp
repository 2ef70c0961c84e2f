#include "client/read/version_reader.hpp"

namespace cairn {

const VersionInfo& Version::info() const { return reader_->info(); }

std::optional<BlockInfo> Version::stat(std::string_view key) const { return reader_->stat(key); }

void Version::list(std::string_view prefix, const std::function<void(const BlockInfo&)>& visit) const {
  reader_->list(prefix, {}, [&](const BlockInfo& block) {
    visit(block);
    return true;
  });
}

std::vector<BlockInfo> Version::list_page(std::string_view prefix, std::string_view after,
                                          std::size_t most) const {
  std::vector<BlockInfo> page;
  if (most == 0) return page;
  reader_->list(prefix, after, [&](BlockInfo block) {
    page.push_back(std::move(block));
    return page.size() < most;
  });
  return page;
}

void Version::get(std::string_view key, std::uint64_t offset, void* into, std::size_t size) const {
  const ReadRequest request{std::string(key), offset, into, size};
  reader_->read({&request, 1});
}

std::vector<std::byte> Version::get(std::string_view key) const {
  std::vector<std::byte> bytes(reader_->size_of(key));
  get(key, 0, bytes.data(), bytes.size());
  return bytes;
}

void Version::get_many(const std::vector<ReadRequest>& requests) const { reader_->read(requests); }

void Version::get_blocks(const std::vector<BlockRequest>& requests) const { reader_->read(requests); }

void Version::stream(std::string_view key, std::uint64_t offset, std::optional<std::uint64_t> size,
                     const std::function<void(const void*, std::size_t)>& sink) const {
  reader_->stream(key, offset, size, sink);
}

}  // namespace cairn
