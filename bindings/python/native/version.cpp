#include <deque>
#include <span>

#include "base/text.hpp"
#include "classes.hpp"
#include "client/cells/cell_map.hpp"
#include "client/tree/saved_tree.hpp"
#include "device.hpp"
#include "view.hpp"

namespace cairn::python {
namespace {

using VersionHandle = Handle<Version>;

py::object stat(const VersionHandle& self, const py::iterable& given) {
  std::vector<std::string> keys;
  for (const py::handle key : given) keys.push_back(to_text(key, "a key"));
  return to_python(self.use([&](const Version& version) { return version.stat_many(keys); }));
}

/// A saved folder's symbolic links with their targets, and its folders with none.
py::object links_and_folders(const VersionHandle& self) {
  const auto tree = self.use([](const Version& version) {
    return files::holds_tree(version) ? files::load_tree(version) : files::SavedTree();
  });
  py::list found;
  for (const files::Entry& entry : tree.entries) {
    if (entry.kind == files::Kind::symbolic_link || entry.kind == files::Kind::folder)
      found.append(py::make_tuple(to_python(entry.path), to_python(entry.target)));
  }
  return found;
}

py::object list_page(const VersionHandle& self, py::handle start, py::handle last, std::size_t most) {
  const std::string prefix = to_text(start, "the prefix");
  const std::string after = to_text(last, "a key");
  return to_python(self.use([&](const Version& version) { return version.list_page(prefix, after, most); }));
}

std::uint64_t to_offset(py::handle offset) { return to_whole<std::uint64_t>(offset, "the offset"); }

py::bytes read(const VersionHandle& self, py::handle name, py::handle from, py::handle count) {
  const std::string key = to_text(name, "the key");
  const std::uint64_t offset = to_offset(from);
  const auto wanted = to_optional<std::uint64_t>(count, "the size");
  // A size that is too large is the library's to refuse, before any memory is taken for it.
  const std::uint64_t size = self.use([&](const Version& version) {
    const std::uint64_t whole = version.stat(key).value_or(BlockInfo{}).size;
    const std::uint64_t left = whole - std::min(offset, whole);
    if (wanted > left) version.stream(key, offset, wanted, {});
    return wanted.value_or(left);
  });
  const auto bytes = py::reinterpret_steal<py::bytes>(PyBytes_FromStringAndSize(nullptr, size));
  if (!bytes) throw py::error_already_set();
  self.use([&, into = PyBytes_AS_STRING(bytes.ptr())](const Version& version) {
    version.get(key, offset, into, size);
  });
  return bytes;
}

void read_into(const VersionHandle& self, const py::iterable& reads, py::handle device) {
  std::deque<View> views;
  std::vector<ReadRequest> requests;
  for (const py::handle given : reads) {
    const auto [key, offset, into] = given.cast<std::tuple<py::object, py::object, py::object>>();
    const View& view = views.emplace_back(into, View::write);
    view.require_plain_bytes();
    requests.push_back(
        {to_text(key, "a key"), to_offset(offset), view.data(), view.size(), view.wide_type()});
  }
  self.use([&](const Version& version, Unlocked& unlocked) {
    version.on_device(to_copy(device, unlocked)).get_many(requests);
  });
}

void read_blocks(const VersionHandle& self, const py::iterable& reads, py::handle device) {
  std::deque<View> views;
  std::vector<BlockRequest> requests;
  std::multimap<std::string, std::string> records;
  for (const py::handle given : reads) {
    const auto [key, out] = given.cast<std::pair<py::object, py::object>>();
    const View& view = views.emplace_back(out, View::write);
    auto [count, cells] = view.block();
    requests.push_back({to_text(key, "a key"), std::move(count), std::move(cells)});
    if (std::string fields = view.fields(); !fields.empty())
      records.emplace(requests.back().key, std::move(fields));
  }
  self.use([&](const Version& version, Unlocked& unlocked) {
    for (const auto& [key, fields] : records) {
      if (const auto block = version.stat(key); block && block->layout.fields != fields)
        fail(Errc::invalid, "the block {} does not have the fields of the place for it", quote(key));
    }
    version.on_device(to_copy(device, unlocked)).get_blocks(requests);
  });
}

// Fills equal parts of `into`, one from each offset.
void read_spans(const VersionHandle& self, py::handle name, py::handle starts, py::handle into) {
  const std::string key = to_text(name, "the key");
  const View offsets(starts, View::read);
  const View view(into, View::write);
  offsets.require_plain_bytes();
  view.require_plain_bytes();
  const std::span spans(static_cast<const std::uint64_t*>(offsets.data()), offsets.size() / 8);
  self.use([&](const Version& version) {
    std::vector<ReadRequest> requests;
    requests.reserve(spans.size());
    for (const std::uint64_t offset : spans) {
      const std::size_t size = view.size() / spans.size();
      requests.push_back({key, offset, static_cast<std::byte*>(view.data()) + requests.size() * size, size});
    }
    version.get_many(requests);
  });
}

// Fills `into`, which has any strides, from one range.
void read_strided(const VersionHandle& self, py::handle name, py::handle from, py::handle into) {
  const std::string key = to_text(name, "the key");
  const View view(into, View::write);
  self.use([&, offset = to_offset(from),
            map = std::apply(client::whole_in_c_order, view.block())](const Version& version) {
    std::uint64_t done = 0;
    version.stream(key, offset, map.end(), [&](const void* data, std::size_t size) {
      map.scatter(std::exchange(done, done + size), {static_cast<const std::byte*>(data), size});
    });
  });
}

Handle<Array> array(const VersionHandle& self, py::handle given) {
  const std::string name = to_text(given, "the array's name");
  return Handle(self.use([&](const Version& version) { return version.array(name); }));
}

py::object arrays(const VersionHandle& self, py::handle given) {
  return to_python(self.use([prefix = to_text(given, "the prefix")](const Version& version) {
    std::vector<ArrayInfo> infos;
    version.arrays(prefix, [&](const ArrayInfo& info) { infos.push_back(info); });
    return infos;
  }));
}

}  // namespace

void define_version(py::module_& module) {
  define_class<VersionHandle>(module, "Version")
      .def("info", getter<&Version::info, Version>)
      .def("stat", stat)
      .def("links_and_folders", links_and_folders)
      .def("list_page", list_page)
      .def("read", read)
      .def("read_into", read_into)
      .def("read_blocks", read_blocks)
      .def("read_spans", read_spans)
      .def("read_strided", read_strided)
      .def("array", array)
      .def("arrays", arrays);
}

}  // namespace cairn::python
