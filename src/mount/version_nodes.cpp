#include "mount/version_nodes.hpp"

#include "base/result.hpp"
#include "base/turns.hpp"
#include "mount/array_nodes.hpp"
#include "mount/names.hpp"

namespace cairn::mount {
namespace {

using files::Entry;
using files::Kind;

constexpr std::size_t paths_in_step = 128;

class Source {
 public:
  Source(Version version, std::string identity, std::shared_ptr<Shared> common)
      : shared(std::move(common)), version_(std::move(version)), identity_(std::move(identity)) {}

  std::shared_ptr<const Contents> contents() {
    const std::lock_guard turn(loading_);
    auto contents = contents_.lock();
    if (!contents) contents_ = contents = std::make_shared<const Contents>(version_, shared->chunks);
    const std::lock_guard lock(shared->mutex);
    shared->contents.insert(identity_, contents,
                            std::min(contents->memory_bytes(), Shared::contents_bytes / 2));
    return contents;
  }

  /// Null if the version has no array.
  std::unique_ptr<Node> arrays(std::string identity) const {
    return arrays_of(version_, std::move(identity), shared);
  }

  files::Time time_of(const std::optional<files::Properties>& properties) const {
    return properties ? properties->modified : files::time_at(version_.info().times.decided);
  }

  const std::shared_ptr<Shared> shared;

 private:
  const Version version_;
  const std::string identity_;
  Turns loading_{"a version's list of files was asked for while it was being loaded"};
  std::weak_ptr<const Contents> contents_;
};

mode_t type_of(const Entry& entry) {
  return entry.kind == Kind::folder ? S_IFDIR : entry.kind == Kind::symbolic_link ? S_IFLNK : S_IFREG;
}

mode_t mode_of(const Entry& entry) {
  const mode_t usual = entry.kind == Kind::file ? 0644 : 0755;
  return type_of(entry) | (entry.properties ? entry.properties->mode & ACCESSPERMS : usual);
}

class Leaf : public Node {
 public:
  Leaf(std::string identity, std::shared_ptr<Source> source, Entry entry)
      : Node(std::move(identity), mode_of(entry), entry.kind == Kind::file ? entry.size : entry.target.size(),
             source->time_of(entry.properties)),
        source_(std::move(source)),
        entry_(std::move(entry)) {}

  std::unique_ptr<OpenFile> open() const override {
    const auto read = [contents = source_->contents(), entry = entry_](std::uint64_t offset, ByteSpan out) {
      contents->reader().read(entry, offset, out);
    };
    return std::make_unique<OpenFile>(entry_.size, read, source_->shared->read_ahead);
  }
  std::string link_text() const override { return entry_.target; }

 private:
  const std::shared_ptr<Source> source_;
  const Entry entry_;
};

/// The paths that start with a prefix, which is empty or ends in a slash.
class PathFolder : public Node {
 public:
  PathFolder(std::string identity, std::shared_ptr<Source> source, std::string prefix, const Entry& entry)
      : Node(std::move(identity), mode_of(entry), 0, source->time_of(entry.properties)),
        source_(std::move(source)),
        prefix_(std::move(prefix)) {}

  std::unique_ptr<Node> child(std::string_view name) const override {
    if (name == arrays_name && prefix_.empty()) return source_->arrays(identity_below("/"));
    if (name != own_bytes_name) return Node::child(name);
    auto own = own_entry(*source_->contents());
    return own ? std::make_unique<Leaf>(identity_below("/"), source_, std::move(*own)) : nullptr;
  }

  std::vector<Child> list(Cursor& cursor) const override {
    const auto contents = source_->contents();
    std::vector<Child> children;
    if (const auto own = cursor.at ? std::nullopt : own_entry(*contents))
      children.push_back({"", std::string(own_bytes_name), type_of(*own)});
    if (!cursor.at && child(arrays_name)) children.push_back({"", std::string(arrays_name)});
    std::string from = cursor.at.value_or(prefix_);
    for (std::size_t seen = 0; seen < paths_in_step; ++seen) {
      const auto next = contents->first_path(prefix_, from);
      cursor.done = !next;
      if (!next) break;
      const std::string path = next->substr(0, next->find('/', prefix_.size()));
      const std::string text = path.substr(prefix_.size());
      const bool is_below = path != *next;
      // Other paths may sort between a path and those below it. Whichever comes first has it listed.
      const auto entry = entry_at(*contents, path);
      if (is_below != entry.has_value()) {
        const bool folder = is_below || has_children(*contents, path);
        children.push_back({text, file_name_of(text), folder ? S_IFDIR : type_of(*entry)});
      }
      // No path has a zero byte.
      from = path + static_cast<char>(is_below ? '/' + 1 : 1);
    }
    cursor.at = from;
    return children;
  }

 protected:
  std::unique_ptr<Node> child_for(const std::string& text) const override {
    if (text.find('/') != std::string::npos) return nullptr;
    const auto contents = source_->contents();
    const std::string path = prefix_ + text;
    auto entry = entry_at(*contents, path);
    const bool is_folder = entry && entry->kind == Kind::folder;
    if (is_folder || has_children(*contents, path)) {
      return std::make_unique<PathFolder>(identity_below(text), source_, path + '/',
                                          is_folder ? *entry : Entry{.kind = Kind::folder});
    }
    return entry ? std::make_unique<Leaf>(identity_below(text), source_, std::move(*entry)) : nullptr;
  }

 private:
  /// The empty path is the top, and not its child.
  static std::optional<Entry> entry_at(const Contents& contents, const std::string& path) {
    return path.empty() ? std::nullopt : contents.find(path);
  }
  static bool has_children(const Contents& contents, const std::string& path) {
    return contents.first_path(path + '/', path + '/').has_value();
  }
  /// The file or link whose place this folder has taken.
  std::optional<Entry> own_entry(const Contents& contents) const {
    auto entry = prefix_.empty() ? std::nullopt : entry_at(contents, prefix_.substr(0, prefix_.size() - 1));
    return entry && entry->kind != Kind::folder ? entry : std::nullopt;
  }

  const std::shared_ptr<Source> source_;
  const std::string prefix_;
};

}  // namespace

std::unique_ptr<Node> folder_of(const Version& version, const std::string& identity,
                                std::shared_ptr<Shared> shared) {
  return std::make_unique<PathFolder>(identity,
                                      std::make_shared<Source>(version, identity, std::move(shared)), "",
                                      Entry{.kind = Kind::folder});
}

}  // namespace cairn::mount
