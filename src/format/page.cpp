#include "format/page.hpp"

#include "format/fixed.hpp"

namespace cairn::format {
namespace {

constexpr std::uint8_t page_version = 1;

/// A lookup walks this many entries at most, unless the keys are very long.
constexpr std::size_t entries_between_marks = 24;

void check_child(std::string_view value, std::uint8_t parent_height) {
  if (value.size() != child_bytes) fail(Errc::corrupt, "a link in an index page has the wrong length");
  const Child child = decode_child(value);
  if (!child.page.valid()) fail(Errc::corrupt, "a link in an index page names no valid frame");
  if (child.height >= parent_height) fail(Errc::corrupt, "a link in an index page does not lead down");
}

}  // namespace

std::string encode_child(const Child& child) {
  std::string value(child_bytes, '\0');
  auto* to = reinterpret_cast<std::byte*>(value.data());
  const SegmentRef& segment = child.page.segment;
  store_id(to, segment.id);
  store_fields(to + segment_id_bytes, segment.length, segment.placement.group, segment.placement.slots,
               child.page.offset, child.page.length, child.height);
  return value;
}

Child decode_child(std::string_view value) {
  const std::byte* from = bytes_of(value).data();
  Child child;
  SegmentRef& segment = child.page.segment;
  segment.id = load_id(from);
  load_fields(from + segment_id_bytes, segment.length, segment.placement.group, segment.placement.slots,
              child.page.offset, child.page.length, child.height);
  return child;
}

void PageWriter::add(std::string_view key, std::string_view value) {
  if (key.size() > index_key_bytes || value.size() > index_value_bytes) {
    fail(Errc::invalid, "an index entry with a key of {} bytes and a value of {} is too long", key.size(),
         value.size());
  }
  std::size_t shared = shared_prefix(last_key_, key);
  if (started_ && !rises(last_key_, shared, key.substr(shared))) {
    fail(Errc::invalid, "keys were added to an index twice or out of order");
  }
  started_ = true;
  if (entries_++ == 0) {
    first_key_ = key;
    shared = 0;
  }
  const std::string_view suffix = key.substr(shared);
  char* out = lengths_.write_from(lengths_.size(), 3 * serial::most_varint_bytes<std::uint64_t>);
  for (const std::size_t length : {shared, suffix.size(), value.size()})
    out = serial::write_varint(out, length);
  lengths_.end_at(out);
  suffixes_.replace_from(suffixes_.size(), suffix);
  values_.replace_from(values_.size(), value);
  last_key_.replace_from(shared, suffix);
}

PageLink PageWriter::flush(std::uint8_t height, const PageSink& sink) {
  page_ = {static_cast<char>(page_version), static_cast<char>(height)};
  for (GrowingText* part : {&lengths_, &suffixes_, &values_}) {
    serial::put_varint(page_, part->size());
    page_ += *part;
    part->clear();
  }
  entries_ = 0;
  return {first_key_, sink(bytes_of(page_)), height};
}

Page::Position::Step Page::Position::Rest::take() {
  Step step;
  step.shared = lengths.varint(index_key_bytes);
  step.suffix = suffixes.take(lengths.varint(index_key_bytes - step.shared));
  step.value = values.take(lengths.varint(index_value_bytes));
  return step;
}

bool Page::Position::next() {
  if (rest_.lengths.done()) return false;
  const Step step = rest_.take();
  advance_key(key_, step.shared, step.suffix);
  value_ = step.value;
  return true;
}

Page::Page(ByteView raw) : raw_(text_of(raw)) {
  serial::Reader in(raw_);
  check_version("an index page", in.take(1)[0], page_version);
  height_ = in.take(1)[0];
  Position at;
  for (serial::Reader* part : {&at.rest_.lengths, &at.rest_.suffixes, &at.rest_.values}) {
    *part = serial::Reader(in.take(in.varint()));
  }

  // A mark waits until the entries before it have paid for its key, which bounds the page's memory.
  std::size_t unmarked_entries = 0;
  std::size_t unmarked_bytes = 0;
  do {
    const Position::Step step = at.rest_.take();
    if (marks_.empty() ? step.shared != 0 : !rises(at.key_, step.shared, step.suffix)) {
      fail(Errc::corrupt, "the keys of an index page are out of order");
    }
    if (height_ > 0) check_child(step.value, height_);
    advance_key(at.key_, step.shared, step.suffix);
    at.value_ = step.value;
    unmarked_bytes += 3 + step.suffix.size() + step.value.size();
    if (marks_.empty() || (++unmarked_entries >= entries_between_marks && unmarked_bytes >= at.key_.size())) {
      marks_.push_back(at);
      unmarked_entries = unmarked_bytes = 0;
    }
  } while (!at.rest_.lengths.done());
  if (!in.done() || !at.rest_.suffixes.done() || !at.rest_.values.done()) {
    fail(Errc::corrupt, "an index page has bytes after its last entry");
  }
  marks_.shrink_to_fit();
  last_key_ = std::move(at.key_);
}

Page::Position Page::floor(std::string_view key) const {
  const auto above = std::ranges::upper_bound(marks_.begin() + 1, marks_.end(), key, {}, &Position::key);
  Position at = *(above - 1);
  if (at.key() > key) return at;
  // Only the bytes from the first difference on can decide, so most entries need no comparison.
  std::size_t matched = shared_prefix(at.key_, key);
  for (Position::Rest rest = at.rest_; !rest.lengths.done(); at.rest_ = rest) {
    const Position::Step step = rest.take();
    if (step.shared < matched) break;
    if (step.shared == matched) {
      if (step.suffix > key.substr(matched)) break;
      matched += shared_prefix(step.suffix, key.substr(matched));
    }
    advance_key(at.key_, step.shared, step.suffix);
    at.value_ = step.value;
  }
  return at;
}

std::size_t Page::memory() const {
  std::size_t bytes = sizeof(Page) + raw_.capacity() + last_key_.capacity();
  for (const Position& mark : marks_) bytes += sizeof mark + mark.key_.capacity();
  return bytes;
}

std::shared_ptr<const Page> parse_page(ByteView raw) { return std::make_shared<const Page>(raw); }

std::size_t memory_of(const Page& page) { return page.memory(); }

}  // namespace cairn::format
