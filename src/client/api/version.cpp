#include "client/cells/device_reads.hpp"
#include "client/read/key_order.hpp"
#include "client/read/version_reader.hpp"
#include "client/tree/named_files.hpp"
#include "client/tree/saved_tree.hpp"

namespace cairn {
namespace {

/// The saved file of that name, unless it is a block of its own. Only a key that the index lacks costs a look
/// at the version's list of files.
template <class IsBlock>
const files::Entry* named_file(files::NamedFiles* named, std::string_view key, const IsBlock& is_block) {
  return named == nullptr || (files::can_be_key(key) && is_block()) ? nullptr : named->find(key);
}

template <class Request>
void read(client::VersionReader& reader, files::NamedFiles* named, const std::vector<Request>& requests) {
  if (named == nullptr) return reader.read(requests);
  if (std::ranges::all_of(requests, files::can_be_key, &Request::key)) {
    try {
      return reader.read(requests);
    } catch (const NotFound&) {
      if (std::ranges::none_of(requests, [&](const Request& one) { return named->find(one.key); })) throw;
    }
  }
  named->read(requests);
}

/// Visits the keys above `after`, until `visit` returns false. Files take the place of lists and pieces.
void list_after(const client::VersionReader& reader, files::NamedFiles* named, std::string_view prefix,
                std::string_view after, const std::function<bool(BlockInfo)>& visit) {
  const files::NamedFiles::Files* all = named != nullptr ? named->all() : nullptr;
  if (all == nullptr) return reader.list(prefix, after, visit);
  auto file = after < prefix ? all->lower_bound(prefix) : all->upper_bound(after);
  bool going = true;
  const auto visit_files_below = [&](const std::string* key) {
    for (; going && file != all->end() && file->first.starts_with(prefix); ++file) {
      if (key != nullptr && file->first >= *key) break;
      going = visit({file->first, file->second.size});
    }
  };
  bool at_logs = false;
  const auto visit_block = [&](BlockInfo block) {
    visit_files_below(&block.key);
    at_logs = files::is_log(block.key);
    if (going && !files::is_reserved(block.key)) going = visit(std::move(block));
    return going && !at_logs;
  };
  reader.list(prefix, after, visit_block);
  if (going && at_logs) reader.list(prefix, files::after_logs, visit_block);
  visit_files_below(nullptr);
}

}  // namespace

Version::Version(std::shared_ptr<client::VersionReader> reader) : reader_(std::move(reader)) {
  files_ = std::make_shared<files::NamedFiles>(*this, reader_->chunks());
}

Version Version::stored() const {
  Version stored = *this;
  stored.files_.reset();
  return stored;
}

Version Version::on_device(DeviceCopy copy) const {
  Version same = *this;
  same.device_ = std::move(copy);
  return same;
}

const VersionInfo& Version::info() const { return reader_->info(); }

std::optional<BlockInfo> Version::stat(std::string_view key) const {
  std::optional<BlockInfo> block;
  if (const auto* file = named_file(files_.get(), key, [&] { return (block = reader_->stat(key)); }))
    return BlockInfo{std::string(key), file->size};
  return files::can_be_key(key) && files_ ? block : reader_->stat(key);
}

std::vector<std::optional<BlockInfo>> Version::stat_many(const std::vector<std::string>& keys) const {
  std::vector<std::optional<BlockInfo>> blocks(keys.size());
  const auto key_of = [&](std::size_t i) { return std::string_view(keys[i]); };
  client::visit_in_key_order(reader_->index(), client::in_key_order(keys.size(), key_of), key_of,
                             [&](std::size_t i) { blocks[i] = stat(keys[i]); });
  return blocks;
}

void Version::list(std::string_view prefix, const std::function<void(const BlockInfo&)>& visit) const {
  list_after(*reader_, files_.get(), prefix, {}, [&](const BlockInfo& block) {
    visit(block);
    return true;
  });
}

std::vector<BlockInfo> Version::list_page(std::string_view prefix, std::string_view after,
                                          std::size_t most) const {
  std::vector<BlockInfo> page;
  if (most == 0) return page;
  list_after(*reader_, files_.get(), prefix, after, [&](BlockInfo block) {
    page.push_back(std::move(block));
    return page.size() < most;
  });
  return page;
}

void Version::get(std::string_view key, std::uint64_t offset, Pointer<void> into, std::size_t size) const {
  get_many({{std::string(key), offset, into, size}});
}

std::vector<std::byte> Version::get(std::string_view key) const {
  if (device_) return on_device({}).get(key);
  std::vector<std::byte> bytes(stat(key).value_or(BlockInfo{}).size);
  get(key, 0, bytes.data(), bytes.size());
  return bytes;
}

void Version::get_many(const std::vector<ReadRequest>& requests) const {
  if (device_) return client::read_to_device(on_device({}), device_, requests);
  read(*reader_, files_.get(), requests);
}

void Version::get_blocks(const std::vector<BlockRequest>& requests) const {
  if (device_) return client::read_to_device(on_device({}), device_, requests);
  read(*reader_, files_.get(), requests);
}

void Version::stream(std::string_view key, std::uint64_t offset, std::optional<std::uint64_t> size,
                     const std::function<void(const void*, std::size_t)>& sink) const {
  const auto* file = named_file(files_.get(), key, [&] { return reader_->stat(key); });
  if (file == nullptr) return reader_->stream(key, offset, size, sink);
  const files::Range range{offset, size.value_or(file->size - std::min(offset, file->size))};
  const std::vector<std::byte> zeros(file->holes.empty() && !file->written ? 0 : limits::frame_bytes);
  const auto pass_hole = [&](std::uint64_t end) {
    for (std::size_t part = 0; offset < end; offset += part) {
      part = std::min<std::uint64_t>(zeros.size(), end - offset);
      sink(zeros.data(), part);
    }
  };
  files::stream_data(*this, *file, range, [&](std::uint64_t at, ByteView bytes) {
    pass_hole(at);
    sink(bytes.data(), bytes.size());
    offset += bytes.size();
  });
  pass_hole(range.end());
}

}  // namespace cairn
