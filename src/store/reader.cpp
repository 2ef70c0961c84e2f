#include "store/reader.hpp"

namespace cairn::store {
namespace {

Status not_held() { return failure(Errc::not_found, "this node does not hold the shard"); }

}  // namespace

void Reader::read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
                  Priority priority, Callback<Buffer> done) {
  Status refusal;
  {
    const Guard guard(state_);
    const Place* place = state_.holdings.locate(id);
    if (state_.stopping) {
      refusal = closing();
    } else if (place == nullptr) {
      refusal = state_.holdings.may_have(id)
                    ? failure(Errc::io, "a file in {} cannot be read", state_.options.folder.string())
                    : not_held();
    } else if (std::uint64_t{offset} + length > place->entry().length()) {
      refusal = failure(Errc::invalid, "{} bytes at {} pass the end of a shard of {}", length, offset,
                        place->entry().length());
    } else {
      if (priority == Priority::checkpoint) state_.checkpoint_seen = Clock::now();
      if (priority == Priority::small_read) state_.throttle.note_small_read(Clock::now());
      if (is_staged(id)) place->file->used = Clock::now();
      // One that was set aside is held again only when all of it has been read.
      verify |= place->file->unreadable > 0 && state_.holdings.find(id) == nullptr;
      const Request request{
          place->file->shared_from_this(), place->slot, place->entry(), offset, length, verify};
      WorkPool& pool = priority == Priority::small_read ? small_reads_ : state_.bulk;
      state_.post(pool, priority, [this, request, done = std::move(done)] { done(serve(request)); });
      return;
    }
  }
  done(std::move(refusal));
}

std::optional<format::ShardHeader> Reader::read_header(const format::ShardId& id) const {
  FileName name;
  std::uint64_t offset = 0;
  {
    const Guard guard(state_);
    const Place* place = state_.holdings.find(id);
    if (place == nullptr) return std::nullopt;
    name = place->file->name;
    offset = place->entry().offset();
  }
  auto header = attempt([&] {
    const Buffer page = Buffer::allocate(page_bytes);
    const std::size_t bytes = state_.disk->open(name.text(), Access::read)->read(page.span(), offset);
    toggle_header_mask(page.span(), name, offset);
    return format::read_shard_header(page.slice(0, bytes));
  });
  return header.ok() ? std::optional(header.value()) : std::nullopt;
}

Result<Buffer> Reader::serve(const Request& request) {
  Result<Buffer> read = Buffer();
  std::optional<DiskError> error;
  const auto tried = attempt([&] { error = error_of([&] { read = load(request); }); });
  if (!tried.ok()) return Status{Errc::unavailable, tried.failure().message};
  if (error && error->trouble() == Trouble::exhausted) return Status{Errc::unavailable, error->what()};

  File& file = *request.file;
  const Guard guard(state_);
  if (file.retired) return not_held();  // It may have been recycled under the read.
  if (error) {
    error->trouble() == Trouble::missing ? janitor_.note_vanished(file)
                                         : janitor_.note_unreadable(file, request.slot);
    return Status{Errc::io, error->what()};
  }
  if (!read.ok()) {
    janitor_.note_damage(file, request.slot);
    return failure(Errc::corrupt, "a shard in {} is damaged: {}", file.name.text(), read.failure().message);
  }
  if (request.verify) state_.holdings.restore(file, request.slot);
  return read;
}

Result<Buffer> Reader::load(const Request& request) const {
  const Entry& entry = request.entry;
  const FileName& name = request.file->name;
  const std::uint64_t wanted = entry.offset() + format::shard_header_bytes + request.offset;
  const std::uint64_t start = request.verify ? entry.offset() : wanted / page_bytes * page_bytes;
  const std::uint64_t end = request.verify ? entry.end() : round_up(wanted + request.length, page_bytes);

  const Buffer pages = Buffer::allocate(end - start);
  if (state_.disk->open(name.text(), Access::read)->read(pages.span(), start) != pages.size()) {
    return Status{Errc::corrupt, "the file is cut short"};
  }
  if (request.verify) {
    toggle_header_mask(pages.span(), name, start);
    auto header = attempt(
        [&] { return format::check_shard(pages.slice(0, format::shard_header_bytes + entry.length())); });
    if (!header.ok()) return header.failure();
    if (header.value().id != entry.id(name.txn))
      return Status{Errc::corrupt, "another shard lies in its place"};
  }
  // A short range must not keep a whole shard in memory.
  const Buffer range = pages.slice(wanted - start, request.length);
  return request.verify && range.size() < pages.size() / 2 ? Buffer::copy_of(range) : range;
}

}  // namespace cairn::store
