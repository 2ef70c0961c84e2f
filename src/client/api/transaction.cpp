#include "base/text.hpp"
#include "client/cells/expectation.hpp"
#include "client/context/at_exit.hpp"
#include "client/tree/tree.hpp"
#include "client/write/writer.hpp"
#include "commit/protocol/validate.hpp"
#include "format/array/box_key.hpp"

namespace cairn {
namespace {

client::Writer& usable(const std::shared_ptr<client::Writer>& writer) {
  if (!writer) fail(Errc::invalid, "this Transaction has been moved from");
  writer->owner.check();
  return *writer;
}

client::Writer& awaited(const std::shared_ptr<client::Writer>& writer) {
  client::resume_loans_up_to(usable(writer));
  return *writer;
}

ByteView view(const void* data, std::size_t size) {
  if (data == nullptr && size > 0) fail(Errc::invalid, "a block's data is a null pointer");
  return {static_cast<const std::byte*>(data), size};
}

/// A layout that states no type gets the memory's, or that of its elements' parts if the shape counts those.
Type type_of_block(Pointer<const void> data, std::uint64_t size, const Layout& layout) {
  const Type held = data.type().value_or(Type::bytes);
  std::uint64_t shaped = size_of(held);
  for (const std::uint64_t extent : layout.shape) shaped *= extent;
  const bool whole = layout.shape.empty() ? size % size_of(held) == 0 : size == shaped;
  return layout.type == Type::bytes && whole ? held : client::memory_type(data, layout.type);
}

/// It is a copy, in `spare`, only if its type changes.
const Layout& typed(Pointer<const void> data, std::uint64_t size, const Layout& layout, Layout& spare) {
  const Type type = type_of_block(data, size, layout);
  return type == layout.type ? layout : spare = {type, layout.shape, layout.fields};
}

}  // namespace

WriteStats Commit::wait() const {
  if (const Status outcome = awaited(writer_).outcome(); !outcome.ok()) raise(outcome);
  return writer_->stats();
}

std::optional<std::string> Commit::failure() const {
  Status outcome = awaited(writer_).outcome();
  return outcome.ok() ? std::nullopt : std::optional(std::move(outcome.message));
}

bool Commit::ready(Millis limit) const { return awaited(writer_).ready(limit); }

Transaction& Transaction::operator=(Transaction&& other) noexcept {
  const Transaction replaced(std::exchange(writer_, std::move(other.writer_)));
  return *this;
}

Transaction::~Transaction() {
  if (writer_ && writer_->owner.is_current() && !writer_->committing())
    writer_->abort("a rank dropped its transaction without committing");
}

VersionId Transaction::id() const { return usable(writer_).version(); }

void Transaction::put(std::string_view key, Pointer<const void> data, std::size_t size,
                      const Layout& layout) {
  Layout spare;
  usable(writer_).put(key, view(data, size), typed(data, size, layout, spare), false);
}

void Transaction::put_borrowed(std::string_view key, Pointer<const void> data, std::size_t size,
                               const Layout& layout) {
  Layout spare;
  usable(writer_).put(key, view(data, size), typed(data, size, layout, spare), true);
}

void Transaction::put_stream(std::string_view key,
                             const std::function<std::size_t(void*, std::size_t)>& source,
                             const Layout& layout) {
  usable(writer_).put_stream(key, source, layout);
}

void Transaction::put_cells(std::string_view key, const Point& count, const Source& cells,
                            const Layout& layout) {
  const Pointer<const void> data(cells.data, client::memory_type(cells.data, cells.type));
  std::uint64_t size = size_of(cells.type);
  for (const std::int64_t extent : count) size *= static_cast<std::uint64_t>(extent);
  Layout spare;
  usable(writer_).put_cells(key, count, cells, typed(data, size, layout, spare));
}

DeviceCopy Transaction::set_device(DeviceCopy copy) { return usable(writer_).set_device(std::move(copy)); }

void Transaction::put_box(std::string_view array, const Box& box, const Source& cells) {
  usable(writer_).put_box(array, box, cells);
}

void Transaction::erase_box(std::string_view array, const Box& box) {
  commit::check_array_name(array);
  const format::Region region = format::region_of(box);
  if (region.empty()) return;
  std::string key = format::box_key(array, region);
  if (client::BaseIndex* base = usable(writer_).base(); base != nullptr && !base->has(key))
    base->fail_lacks(fmt::format("box {} of the array {}", describe(region), quote(array)));
  writer_->erase_entry(std::move(key));
}

void Transaction::erase_array(std::string_view array) {
  commit::check_array_name(array);
  const std::string prefix = format::array_prefix(array);
  if (client::BaseIndex* base = usable(writer_).base(); base != nullptr && !base->has_any_below(prefix))
    base->fail_lacks("array " + quote(array));
  writer_->erase_entry(format::prefix_erasure_key(prefix));
}

void Transaction::erase(std::string_view key) {
  commit::check_key(key);
  std::vector<std::string> blocks{std::string(key)};
  // It may be a saved file in pieces, which is gone without its first.
  if (!files::is_reserved(key)) blocks.push_back(files::pieces_of(key) + '0');
  client::BaseIndex* base = usable(writer_).base();
  const auto in_base = [&](const std::string& block) { return base->has(format::block_key(block)); };
  if (base != nullptr && std::ranges::none_of(blocks, in_base) && !base->hard_links().contains(key))
    base->fail_lacks("block " + quote(key));
  for (const std::string& block : blocks) {
    writer_->erase_entry(format::block_key(block));
    writer_->erase_entry(format::extent_key(block, 0));
  }
  if (base == nullptr) return;
  if (key == files::list_key(0)) base->drop_lists();
  // Several ranks may erase a key, but no two may put the same.
  if (base->take_listed(key))
    writer_->put(files::erased_key(key) + std::to_string(writer_->rank()), {}, {}, false);
}

void Transaction::advance() { usable(writer_).advance(); }

Commit Transaction::start_commit(bool in_background) {
  usable(writer_).commit(in_background);
  return Commit(writer_);
}

void Transaction::abort(std::string_view reason) {
  const Status outcome = usable(writer_).abort(reason);
  if (outcome.ok()) fail(Errc::refused, "the version has already committed; mark it unfit instead");
  if (outcome.code == Errc::outcome_unknown) raise(outcome);
}

WriteStats Transaction::stats() const { return usable(writer_).stats(); }

}  // namespace cairn
