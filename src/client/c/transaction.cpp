#include "client/c/handles.hpp"
#include "client/c/section.hpp"

using namespace cairn;
using namespace cairn::c;

namespace {

Attributes attributes_from(std::span<const cairn_attribute> theirs) {
  Attributes ours;
  for (const auto& [name, value] : theirs)
    ours[std::string(text(name, "an attribute's name"))] = text(value, "an attribute's value");
  return ours;
}

WriteOptions options_from(const cairn_write_options* options) {
  const auto theirs = read_sized(options, "cairn_write_options");
  WriteOptions ours;
  set_duration(ours.deadline, theirs.deadline_ms, "deadline_ms");
  set_duration(ours.room_wait, theirs.room_wait_ms, "room_wait_ms");
  if (theirs.refuse_when_full != 0) ours.when_full = WhenFull::refuse;
  ours.attributes =
      attributes_from(given(theirs.attributes, theirs.attribute_count, "the list of attributes"));
  ours.agreed = attributes_from(given(theirs.agreed, theirs.agreed_count, "the list of agreed facts"));
  ours.step = optional_from(theirs.step);
  ours.time = optional_from(theirs.time);
  ours.base = optional_from(theirs.base);
  ours.from = optional_from(theirs.from);
  if (theirs.history < CAIRN_HISTORY_CHECK || theirs.history > CAIRN_HISTORY_AFRESH)
    fail(Errc::invalid, "history is {}, which is none of the CAIRN_HISTORY_ values", theirs.history);
  ours.history = static_cast<History>(theirs.history);
  ours.allow_empty = theirs.allow_empty != 0;
  ours.reuse = static_cast<std::uint32_t>(std::min<std::uint64_t>(theirs.reuse, UINT32_MAX));
  return ours;
}

Layout layout_from(const cairn_layout* layout) {
  if (layout == nullptr) return {};
  check_dimensions(layout->dimensions);
  return {type_from(layout->type), {layout->shape, layout->shape + layout->dimensions}};
}

const Commit& start_commit(cairn_transaction* handle, bool in_background) {
  Transaction& transaction = of(handle);
  if (!handle->commit) handle->commit = transaction.start_commit(in_background);
  return *handle->commit;
}

}  // namespace

cairn_code cairn_begin(const cairn_run* run, uint64_t version, const cairn_participant* me,
                       const cairn_write_options* options, cairn_transaction** transaction) {
  return guarded([&] {
    auto& result = cleared(transaction);
    result = new cairn_transaction{of(run).begin(version, participant_from(me), options_from(options))};
  });
}

cairn_code cairn_begin_next(const cairn_run* run, const cairn_participant* me,
                            const cairn_write_options* options, cairn_transaction** transaction) {
  return guarded([&] {
    auto& result = cleared(transaction);
    result = new cairn_transaction{of(run).begin_next(participant_from(me), options_from(options))};
  });
}

cairn_code cairn_transaction_id(cairn_transaction* transaction, uint64_t* id) {
  return guarded([&] { given(id, "the place for the ID") = of(transaction).id(); });
}

void cairn_close_transaction(cairn_transaction* transaction) { delete transaction; }

cairn_code cairn_put_as(cairn_transaction* transaction, const char* key, cairn_type type, const void* data,
                        size_t size, const cairn_layout* layout, bool borrow) {
  return guarded([&] {
    Transaction& ours = of(transaction);
    const std::string_view name = text(key, "the key");
    const Pointer<const void> memory(data, memory_type_from(type));
    borrow ? ours.put_borrowed(name, memory, size, layout_from(layout))
           : ours.put(name, memory, size, layout_from(layout));
  });
}

cairn_code(cairn_put)(cairn_transaction* transaction, const char* key, const void* data, size_t size,
                      const cairn_layout* layout) {
  return cairn_put(transaction, key, data, size, layout);
}

cairn_code(cairn_put_borrowed)(cairn_transaction* transaction, const char* key, const void* data, size_t size,
                               const cairn_layout* layout) {
  return cairn_put_borrowed(transaction, key, data, size, layout);
}

cairn_code cairn_put_section(cairn_transaction* transaction, const char* key, const cairn_section* section,
                             bool borrow) {
  return guarded([&] {
    const std::string_view name = text(key, "the key");
    const Section elements(given(section, "the section"), name);
    Layout layout{elements.cells.type};
    if (section->dimensions <= CAIRN_DIMENSIONS)
      layout.shape.assign(section->shape, section->shape + section->dimensions);
    if (!elements.dense()) {
      const auto& [data, type, strides] = elements.cells;
      of(transaction).put_cells(name, elements.shape, {data, type, strides}, layout);
    } else if (borrow) {
      of(transaction).put_borrowed(name, section->data, elements.size, layout);
    } else {
      of(transaction).put(name, section->data, elements.size, layout);
    }
  });
}

cairn_code cairn_put_stream(cairn_transaction* transaction, const char* key, cairn_source* source, void* user,
                            const cairn_layout* layout) {
  return guarded([&] {
    given(source, "the source");
    const auto pull = [&](void* into, size_t capacity) {
      size_t filled = 0;
      go_on_if_zero(source(into, capacity, &filled, user));
      return filled;
    };
    of(transaction).put_stream(text(key, "the key"), pull, layout_from(layout));
  });
}

cairn_code cairn_set_device(cairn_transaction* transaction, cairn_device_copy* copy, void* user) {
  return guarded([&] { of(transaction).set_device(copy_from(copy, user)); });
}

cairn_code cairn_erase(cairn_transaction* transaction, const char* key) {
  return guarded([&] { of(transaction).erase(text(key, "the key")); });
}

cairn_code cairn_advance(cairn_transaction* transaction) {
  return guarded([&] { of(transaction).advance(); });
}

cairn_code cairn_commit_async(cairn_transaction* transaction) {
  return guarded([&] { start_commit(transaction, true); });
}

cairn_code cairn_commit_ready(const cairn_transaction* transaction, int64_t limit_ms, bool* ready) {
  return guarded([&] {
    auto& result = given(ready, "the place for the answer");
    const auto& commit = opened(transaction, "transaction").commit;
    if (!commit) fail(Errc::invalid, "no commit has been started: call cairn_commit_async first");
    result = commit->ready(limit_from(limit_ms));
  });
}

cairn_code cairn_commit(cairn_transaction* transaction) {
  return guarded([&] { start_commit(transaction, false).wait(); });
}

cairn_code cairn_abort(cairn_transaction* transaction, const char* reason) {
  return guarded(
      [&] { *or_empty(reason) != '\0' ? of(transaction).abort(reason) : of(transaction).abort(); });
}

cairn_code cairn_stats(const cairn_transaction* transaction, cairn_write_stats* stats) {
  return guarded([&] {
    const WriteStats ours = opened(transaction, "transaction").transaction.stats();
    const std::chrono::nanoseconds finished = ours.finished.time_since_epoch();
    cairn_write_stats theirs{0,
                             ours.bytes,
                             ours.stored_bytes,
                             ours.room_wait.count(),
                             finished.count(),
                             ours.spooled_bytes,
                             ours.blocked.count(),
                             {},
                             ours.reused_bytes};
    ours.blocked_by.copy(theirs.blocked_by, sizeof theirs.blocked_by - 1);
    write_sized(theirs, stats, "cairn_write_stats");
  });
}
