#include "client/tree/tree.hpp"
#include "client/write/writer.hpp"
#include "commit/validate.hpp"
#include "format/array/box_key.hpp"

namespace cairn {
namespace {

client::Writer& usable(const std::shared_ptr<client::Writer>& writer) {
  if (!writer) fail(Errc::invalid, "this Transaction has been moved from");
  writer->owner.check();
  return *writer;
}

ByteView view(const void* data, std::size_t size) {
  if (data == nullptr && size > 0) fail(Errc::invalid, "a block's data is a null pointer");
  return {static_cast<const std::byte*>(data), size};
}

}  // namespace

WriteStats Commit::wait() const {
  if (const Status outcome = usable(writer_).outcome(); !outcome.ok()) raise(outcome);
  return writer_->stats();
}

bool Commit::ready(Millis limit) const { return usable(writer_).ready(limit); }

Transaction& Transaction::operator=(Transaction&& other) noexcept {
  const Transaction replaced(std::exchange(writer_, std::move(other.writer_)));
  return *this;
}

Transaction::~Transaction() {
  if (writer_ && writer_->owner.is_current() && !writer_->committing())
    writer_->abort("a rank dropped its transaction without committing");
}

VersionId Transaction::id() const { return usable(writer_).version(); }

void Transaction::put(std::string_view key, const void* data, std::size_t size, const Layout& layout) {
  usable(writer_).put(key, view(data, size), layout, false);
}

void Transaction::put_borrowed(std::string_view key, const void* data, std::size_t size,
                               const Layout& layout) {
  usable(writer_).put(key, view(data, size), layout, true);
}

void Transaction::put_stream(std::string_view key,
                             const std::function<std::size_t(void*, std::size_t)>& source,
                             const Layout& layout) {
  usable(writer_).put_stream(key, source, layout);
}

void Transaction::put_box(std::string_view array, const Box& box, const Source& cells) {
  usable(writer_).put_box(array, box, cells);
}

void Transaction::erase_box(std::string_view array, const Box& box) {
  commit::check_array_name(array);
  const format::Region region = format::region_of(box);
  if (!region.empty()) usable(writer_).erase_entry(format::box_key(array, region));
}

void Transaction::erase_array(std::string_view array) {
  commit::check_array_name(array);
  usable(writer_).erase_entry(format::prefix_erasure_key(format::array_prefix(array)));
}

void Transaction::erase(std::string_view key) {
  commit::check_key(key);
  usable(writer_).erase_entry(format::block_key(key));
  writer_->erase_entry(format::extent_key(key, 0));
  // It may be a saved file in pieces, which is gone without its first.
  if (!files::is_reserved(key)) erase(files::pieces_of(key) + '0');
}

void Transaction::advance() { usable(writer_).advance(); }

Commit Transaction::commit_async() {
  usable(writer_).commit();
  return Commit(writer_);
}

void Transaction::abort(std::string_view reason) {
  const Status outcome = usable(writer_).abort(reason);
  if (outcome.ok()) fail(Errc::refused, "the version has already committed; mark it unfit instead");
  if (outcome.code == Errc::outcome_unknown) raise(outcome);
}

WriteStats Transaction::stats() const { return usable(writer_).stats(); }

}  // namespace cairn
