#include "client/version_reader.hpp"

#include "base/text.hpp"
#include "commit/validate.hpp"

namespace cairn::client {
namespace {

// Bounds the plan's own memory when a batch has millions of reads.
constexpr std::size_t most_planned = 1 << 16;

}  // namespace

VersionReader::VersionReader(std::shared_ptr<Context> context, const commit::Record& record, bool restart)
    : context_(std::move(context)),
      info_(commit::describe(record)),
      name_(commit::name_of(record)),
      restart_(restart),
      segments_(context_->session, context_->patience()),
      index_(open_index(segments_, record.root, &context_->pages)) {}

std::optional<BlockInfo> VersionReader::stat(std::string_view key) const {
  commit::check_key(key);
  const auto value = index_.find(format::block_key(key));
  if (!value) return std::nullopt;
  format::BlockEntry entry = format::parse_block(*value);
  return BlockInfo{std::string(key), entry.size, std::move(entry.layout)};
}

void VersionReader::list(std::string_view prefix, const std::function<void(const BlockInfo&)>& visit) const {
  const std::string from = format::block_key(prefix);
  for (const auto blocks = index_.scan(from, format::prefix_end(from)); blocks->next();) {
    format::BlockEntry entry = format::parse_block(blocks->value());
    visit({std::string(*format::block_named_by(blocks->key())), entry.size, std::move(entry.layout)});
  }
}

format::BlockEntry VersionReader::block(std::string_view key) const {
  commit::check_key(key);
  const auto value = index_.find(format::block_key(key));
  if (!value) fail(Errc::not_found, "{} has no key {}", name_, quote(key));
  return format::parse_block(*value);
}

void VersionReader::check_range(std::string_view key, std::uint64_t block_size, std::uint64_t offset,
                                std::uint64_t size) const {
  if (offset > block_size || size > block_size - offset) {
    fail(Errc::invalid, "{} bytes from offset {} pass the end of {} in {}, which has {} bytes", size, offset,
         quote(key), name_, block_size);
  }
}

void VersionReader::plan(const ReadRequest& request, FrameReads& reads) const {
  const format::BlockEntry entry = block(request.key);
  check_range(request.key, entry.size, request.offset, request.size);
  const std::uint64_t end = request.offset + request.size;
  std::uint64_t at = request.offset;
  const auto take = [&](const format::Extent& extent, std::uint64_t extent_end) {
    const std::uint64_t start = extent_end - extent.length;
    if (extent.length > extent_end || start > at) fail(Errc::corrupt, "the index of {} has a gap", name_);
    const std::uint64_t size = std::min(end, extent_end) - at;
    reads.add(extent, at - start, size, static_cast<std::byte*>(request.into) + (at - request.offset));
    at += size;
  };
  if (at < end && at < entry.first->length) take(*entry.first, entry.first->length);
  if (at == end) return;
  const auto extents =
      index_.scan(format::extent_key(request.key, at + 1), format::extent_key(request.key, entry.size + 1));
  while (at < end) {
    if (!extents->next())
      fail(Errc::corrupt, "the index of {} lacks the end of {}", name_, quote(request.key));
    take(format::parse_extent(extents->value()), format::extent_end(extents->key()));
  }
}

void VersionReader::read(std::span<const ReadRequest> requests) {
  const std::size_t window = std::min(context_->options.memory_bytes / 3, 32 * MiB);
  FrameReads reads;
  for (const ReadRequest& request : requests) {
    plan(request, reads);
    if (reads.size() >= most_planned) reads.run(segments_, restart_, window);
  }
  reads.run(segments_, restart_, window);
}

void VersionReader::stream(std::string_view key, std::uint64_t offset, std::optional<std::uint64_t> size,
                           const std::function<void(const void*, std::size_t)>& sink) {
  const std::uint64_t block_size = size_of(key);
  std::uint64_t left = size.value_or(block_size - std::min(offset, block_size));
  check_range(key, block_size, offset, left);
  const std::uint64_t most = std::min(context_->options.memory_bytes / 2, 32 * MiB);
  const Buffer part = Buffer::allocate(std::min(left, most));
  for (ReadRequest request{std::string(key), offset, part.data()}; left > 0; request.offset += request.size) {
    request.size = std::min(left, most);
    read({&request, 1});
    sink(part.data(), request.size);
    left -= request.size;
  }
}

}  // namespace cairn::client
