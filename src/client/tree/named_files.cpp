#include "client/tree/named_files.hpp"

#include <algorithm>

#include "base/result.hpp"
#include "base/text.hpp"
#include "client/cells/cell_map.hpp"
#include "client/cells/expectation.hpp"
#include "client/tree/saved_tree.hpp"

namespace cairn::files {

const NamedFiles::Files* NamedFiles::all() {
  const std::lock_guard lock(loading_);
  if (!loaded_ && holds_tree(stored_)) {
    const SavedTree tree = load_tree(stored_);
    if (tree.ranks > 0) files_.emplace();
    for (const Entry& entry : tree.entries) {
      const Entry* file = file_behind(tree.entries, entry);
      if (file != nullptr && (file != &entry || !file->stored_under_path()))
        files_->emplace(entry.path, *file);
    }
  }
  loaded_ = true;
  return files_ ? &*files_ : nullptr;
}

const Entry* NamedFiles::find(std::string_view path) {
  const Files* files = all();
  if (files == nullptr) return nullptr;
  const auto found = files->find(path);
  return found == files->end() ? nullptr : &found->second;
}

void NamedFiles::read(const std::vector<ReadRequest>& requests) {
  std::vector<ReadRequest> of_blocks;
  std::vector<FileRead> of_files;
  for (const ReadRequest& request : requests) {
    const Entry* file = find(request.key);
    if (file == nullptr) {
      of_blocks.push_back(request);
      continue;
    }
    client::check_expectation(request, Type::bytes, file->size);
    if (request.into == nullptr && request.size > 0)
      fail(Errc::invalid, "the place for {} is a null pointer", quote(request.key));
    of_files.push_back({file, request.offset, {static_cast<std::byte*>(request.into), request.size}});
  }
  stored_.get_many(of_blocks);
  reader_.read(of_files);
}

void NamedFiles::read(const std::vector<BlockRequest>& requests) {
  std::vector<BlockRequest> of_blocks;
  std::vector<ReadRequest> of_files;
  std::vector<std::pair<client::CellMap, Buffer>> strided;
  for (const BlockRequest& request : requests) {
    const Entry* file = find(request.key);
    if (file == nullptr) {
      of_blocks.push_back(request);
      continue;
    }
    const std::uint64_t size = client::check_expectation(request, Layout{}, file->size);
    void* into = request.into.data;
    if (size > 0 && !request.into.strides.empty()) {
      strided.emplace_back(client::whole_in_c_order(request.shape, request.into), Buffer::allocate(size));
      into = strided.back().second.data();
    }
    of_files.push_back({request.key, request.offset, into, size});
  }
  stored_.get_blocks(of_blocks);
  read(of_files);
  for (const auto& [cells, bytes] : strided) cells.scatter(0, bytes);
}

}  // namespace cairn::files
