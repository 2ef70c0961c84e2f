#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.hpp"
#include "client/c/handles.hpp"
#include "client/c/section.hpp"

using namespace cairn;
using namespace cairn::c;

namespace {

cairn_layout view(const Layout& layout) {
  cairn_layout theirs{static_cast<cairn_type>(layout.type), static_cast<uint32_t>(layout.shape.size())};
  check_dimensions(theirs.dimensions);
  std::ranges::copy(layout.shape, theirs.shape);
  return theirs;
}

template <class Extents>
std::vector<std::uint64_t> extents_above_one(const Extents& extents) {
  std::vector<std::uint64_t> kept;
  std::ranges::copy_if(extents, std::back_inserter(kept), [](auto extent) { return extent != 1; });
  return kept;
}

/// A whole block may be read flat or folded, but not along other extents of as many dimensions.
void check_shape(const cairn_section_request& request, const BlockInfo& block) {
  const auto wanted = extents_above_one(std::span(request.into.shape, request.into.dimensions));
  if (wanted.size() < 2) return;
  auto saved = extents_above_one(block.layout.shape);
  const Type type = memory_type_from(request.into.type).value_or(Type::bytes);
  const bool pairs =
      is_complex(type) && block.layout.type == parts_of(type) && !saved.empty() && saved.back() == 2;
  if (pairs) saved.pop_back();
  const bool same_elements = pairs || size_of(block.layout.type) == size_of(type);
  if (block.size > 0 && same_elements && saved.size() == wanted.size() && saved != wanted) {
    fail(Errc::invalid, "the block {} has the shape {}, but the memory for it has {}, both in C's order",
         quote(request.key), saved, wanted);
  }
}

void check_shapes(const Version& version, std::span<const cairn_section_request> requests) {
  std::vector<const cairn_section_request*> shaped;
  std::vector<std::string> keys;
  for (const cairn_section_request& request : requests) {
    if (!request.whole || request.offset != 0 || request.into.dimensions < 2) continue;
    shaped.push_back(&request);
    keys.emplace_back(request.key);
  }
  const auto blocks = version.stat_many(keys);
  for (std::size_t i = 0; i < keys.size(); ++i) check_shape(*shaped[i], blocks[i].value_or(BlockInfo{}));
}

}  // namespace

cairn_code cairn_restart(const cairn_run* run, const cairn_participant* me, cairn_version** version) {
  return guarded([&] {
    auto& result = cleared(version);
    if (auto saved = of(run).restart(participant_from(me))) result = new cairn_version(std::move(*saved));
  });
}

cairn_code cairn_peek(const cairn_run* run, const cairn_participant* me, cairn_version** version) {
  return guarded([&] {
    auto& result = cleared(version);
    if (auto saved = of(run).peek(participant_from(me))) result = new cairn_version(std::move(*saved));
  });
}

cairn_code cairn_open_version(const cairn_run* run, uint64_t id, cairn_version** version) {
  return guarded([&] {
    auto& result = cleared(version);
    result = new cairn_version(of(run).open(id));
  });
}

cairn_code cairn_on_device(const cairn_version* version, cairn_device_copy* copy, void* user,
                           cairn_version** on_device) {
  return guarded([&] {
    auto& result = cleared(on_device);
    result = new cairn_version(of(version).on_device(copy_from(copy, user)));
  });
}

void cairn_close_version(cairn_version* version) { delete version; }

const cairn_version_info* cairn_describe_version(const cairn_version* version) {
  return version != nullptr ? version->info : nullptr;
}

cairn_code cairn_stat(const cairn_version* version, const char* key, uint64_t* size, cairn_layout* layout,
                      bool* found) {
  return guarded([&] {
    const auto block = of(version).stat(text(key, "the key"));
    if (!tell(found, block.has_value()))
      fail(Errc::not_found, "version {} has no key {}", of(version).id(), quote(key));
    if (block && size != nullptr) *size = block->size;
    if (block && layout != nullptr) *layout = view(block->layout);
  });
}

cairn_code cairn_list_blocks(const cairn_version* version, const char* prefix, cairn_block_visitor* visit,
                             void* user) {
  return guarded([&] {
    given(visit, "the visitor");
    of(version).list(or_empty(prefix), [&](const BlockInfo& block) {
      const cairn_layout layout = view(block.layout);
      go_on_if_zero(visit(block.key.c_str(), block.size, &layout, user));
    });
  });
}

cairn_code cairn_get_many_as(const cairn_version* version, cairn_type type,
                             const cairn_read_request* requests, size_t count) {
  return guarded([&] {
    std::vector<ReadRequest> ours;
    ours.reserve(count);
    for (const auto& [key, offset, into, size] : given(requests, count, "the list of requests"))
      ours.push_back({std::string(text(key, "the key")), offset, {into, memory_type_from(type)}, size});
    of(version).get_many(ours);
  });
}

cairn_code cairn_get_many(const cairn_version* version, const cairn_read_request* requests, size_t count) {
  return cairn_get_many_as(version, CAIRN_OTHER, requests, count);
}

cairn_code cairn_get_as(const cairn_version* version, const char* key, uint64_t offset, cairn_type type,
                        void* into, size_t size) {
  const cairn_read_request request{key, offset, into, size};
  return cairn_get_many_as(version, type, &request, 1);
}

cairn_code(cairn_get)(const cairn_version* version, const char* key, uint64_t offset, void* into,
                      size_t size) {
  return cairn_get(version, key, offset, into, size);
}

cairn_code cairn_get_sections(const cairn_version* version, const cairn_section_request* requests,
                              size_t count) {
  return guarded([&] {
    std::vector<ReadRequest> dense;
    std::vector<BlockRequest> strided;
    dense.reserve(count);
    for (const auto& [key, offset, into, whole] : given(requests, count, "the list of requests")) {
      Section section(into, text(key, "a key"));
      if (section.dense()) {
        dense.push_back({key, offset, section.cells.data, section.size, section.cells.type, whole});
      } else {
        strided.push_back({key, std::move(section.shape), std::move(section.cells),
                           whole ? BlockRequest::Match::size : BlockRequest::Match::part, offset});
      }
    }
    if (!strided.empty()) of(version).get_blocks(strided);
    of(version).get_many(dense);
    check_shapes(of(version), {requests, count});
  });
}

cairn_code cairn_open_queue(const cairn_version* version, cairn_queue** queue) {
  return guarded([&] {
    auto& result = cleared(queue);
    result = new cairn_queue{of(version).queue()};
  });
}

cairn_code cairn_queue_get_as(cairn_queue* queue, const char* key, uint64_t offset, cairn_type type,
                              void* into, size_t size) {
  return guarded([&] { of(queue).get(text(key, "the key"), offset, {into, memory_type_from(type)}, size); });
}

cairn_code cairn_queue_wait(cairn_queue* queue) {
  return guarded([&] { of(queue).wait(); });
}

void cairn_close_queue(cairn_queue* queue) { delete queue; }

cairn_code cairn_stream(const cairn_version* version, const char* key, uint64_t offset, const uint64_t* size,
                        cairn_sink* sink, void* user) {
  return guarded([&] {
    given(sink, "the sink");
    of(version).stream(text(key, "the key"), offset, optional_from(size),
                       [&](const void* data, size_t bytes) { go_on_if_zero(sink(data, bytes, user)); });
  });
}
