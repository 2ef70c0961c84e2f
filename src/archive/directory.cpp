// The archive as a directory.
#include <functional>
#include <mutex>

#include "archive/back_ends.hpp"
#include "archive/call_thread.hpp"
#include "archive/file_tree.hpp"
#include "archive/names.hpp"
#include "base/lru.hpp"

namespace cairn::archive {
namespace {

/// An upload whose file has not changed for this long belongs to a dead writer.
constexpr auto abandoned_after = 1h;
/// Bytes are copied to and from a CallThread in pieces of this size.
constexpr std::size_t piece_bytes = MiB;

using Path = std::filesystem::path;

/// The root is opened for each try, so a file system that is mounted again is found again.
FileTree open_root(const Path& root) {
  auto tree = FileTree::open(root);
  if (!tree)
    fail(Errc::refused, "the archive's directory {} does not exist; mount or create it", root.string());
  return std::move(*tree);
}

// The cheapest first. A purge takes the log's first entry, and older releases wrote no heads.
bool has_log(const FileTree& tree) {
  return tree.find(log_name(0)) || !tree.list(incarnations_prefix).empty() || !tree.list(log_prefix).empty();
}

void check_is_archive(const Path& root, const FileTree& tree) {
  if (has_log(tree)) return;
  fail(Errc::refused, "{} is not an archive, as it has no log; mount its file system, or run `cairn init`",
       root.string());
}

FileTree open_archive(const Path& root) {
  FileTree tree = open_root(root);
  check_is_archive(root, tree);
  return tree;
}

std::optional<ObjectFile> find_object(const Path& root, const std::string& name) {
  if (auto object = ObjectFile::try_open(root / name)) return object;
  // Only an absence or a failure needs the root, to tell what it means.
  const FileTree tree = open_root(root);
  if (auto object = tree.find(name)) return object;
  check_is_archive(root, tree);
  return std::nullopt;
}

/// For an operation that takes one step, which is given the root.
template <class Step>
auto reading(const Path& root, const Patience& patience, const Step& step, const std::string& pack = {}) {
  Retrier effort(patience);
  return effort.persevere(
      [&] { return CallThread(root, effort, pack).read([root, step] { return step(root); }); });
}

template <class Step>
auto writing(const Path& root, const Patience& patience, const Step& step) {
  Retrier effort(patience);
  return effort.persevere(
      [&] { return CallThread(root, effort).write([root, step] { return step(root); }); });
}

class DirectoryArchive final : public Archive {
 public:
  explicit DirectoryArchive(std::filesystem::path root) : root_(std::move(root)) {}

  void put_stream(const std::string& name, const Content& content, const Patience& patience) override {
    struct Sink {
      std::optional<FileTree> tree;
      std::optional<FileTree::Upload> upload;
    };
    check_name(name);
    Retrier effort(patience, &counters.bytes_sent);
    effort.persevere([&] {
      CallThread thread(root_, effort);
      Sink* const sink = thread.make<Sink>();
      thread.write(
          [sink, name, root = root_, sweeps = sweep_is_due(), sibling = last_put_in(folder_of(name))] {
            const FileTree& tree = sink->tree.emplace(open_archive(root));
            if (sweeps) tree.sweep_uploads(abandoned_after);
            sink->upload.emplace(tree, folder_of(name), sibling);
          });
      const Buffer room = Buffer::allocate(std::min<std::uint64_t>(content.size, piece_bytes));
      read_through(effort.untimed(content), [&](ByteView part) {
        while (!part.empty()) {
          effort.check_stop();
          const Buffer piece = room.slice(0, std::min(room.size(), part.size()));
          std::copy_n(part.data(), piece.size(), piece.data());
          thread.write([sink, piece] { sink->upload->write(piece); });
          effort.moved(piece.size());
          part = part.subspan(piece.size());
        }
      });
      effort.delivered();  // A large pack's sync shows no progress for seconds, on any node.
      thread.write([sink, name] { sink->upload->publish(name), sink->upload.reset(); }, content.size);
    });
    counters.bytes_written += content.size;
    const std::lock_guard lock(mutex_);
    last_put_.insert(folder_of(name), name, 1);
  }

  void sync(const std::string& folder, const Patience& patience) override {
    check_prefix(folder);
    writing(root_, patience, [folder](const Path& root) { open_archive(root).sync_folder(folder); });
  }

  std::string exposure(const Patience& patience) override {
    const bool exposed = reading(root_, patience, [](const Path& root) {
      const FileTree tree = open_archive(root);
      return tree.open_to_all("") && (tree.open_to_all(packs_prefix) || tree.open_to_all(log_prefix));
    });
    if (!exposed) return {};
    return fmt::format("every user can read the archive; close it with `chmod -R go-rwx {}`", root_.string());
  }

  void check_server(const Patience& patience) override {
    reading(root_, patience, [](const Path& root) {
      // One that is not mounted yet says nothing of the nodes' rights.
      const auto tree = FileTree::open(root);
      if (!tree || !has_log(*tree)) fail(Errc::unavailable, "{} has no archive", root.string());
      tree->demand_writable({packs_prefix, log_prefix, incarnations_prefix});
    });
  }

  std::string create(const std::string& name, const std::string& bytes, const Patience& patience) override {
    check_name(name);
    const auto [is_new, held] = writing(root_, patience, [name, bytes](const Path& root) {
      const FileTree tree = name == log_name(0) ? open_root(root) : open_archive(root);
      FileTree::Upload upload(tree);
      upload.write(bytes_of(bytes));
      const bool published = upload.publish_if_new(name);
      const auto object = tree.find(name);
      if (!object) fail(Errc::unavailable, "{} cannot be read back", (root / name).string());
      return std::pair(published, read_whole(*object));
    });
    if (is_new) counters.bytes_written += bytes.size();
    count_read(held.size());
    return held;
  }

  std::optional<std::string> get(const std::string& name, const Patience& patience) override {
    check_name(name);
    auto bytes = reading(root_, patience, [name](const Path& root) {
      const auto object = find_object(root, name);
      return object ? std::optional(read_whole(*object)) : std::nullopt;
    });
    if (bytes) count_read(bytes->size());
    return bytes;
  }

  bool read_ranges(const std::string& name, std::span<const Range> ranges,
                   const Patience& patience) override {
    check_name(name);
    Retrier effort(telling_failures(name, ranges, patience));
    return effort.persevere([&] {
      CallThread thread(root_, effort, name);
      auto* const object = thread.make<std::optional<ObjectFile>>();
      if (!thread.read(
              [object, name, root = root_] { return (*object = find_object(root, name)).has_value(); }))
        return false;
      for (; !ranges.empty(); ranges = ranges.subspan(1)) {
        const Range& range = ranges.front();
        check_range(name, (*object)->size, range.offset, range.length);
        const ByteSpan into = range.memory();
        const Buffer room = Buffer::allocate(std::min(into.size(), piece_bytes));
        for (std::size_t at = 0; at < into.size(); at += room.size()) {
          const Buffer piece = room.slice(0, std::min(room.size(), into.size() - at));
          thread.read([object, piece, offset = range.offset + at] { (*object)->read(offset, piece.span()); });
          std::copy_n(piece.data(), piece.size(), &into[at]);
          effort.moved(piece.size());
        }
        count_read(into.size());
        range.filled();
      }
      return true;
    });
  }

  std::optional<std::uint64_t> size_of(const std::string& name, const Patience& patience) override {
    check_name(name);
    const auto look = [name](const Path& root) {
      const auto object = find_object(root, name);
      return object ? std::optional(object->size) : std::nullopt;
    };
    return reading(root_, patience, look, name.starts_with(packs_prefix) ? name : "");
  }

  std::vector<std::string> list(const std::string& prefix, const Patience& patience) override {
    check_prefix(prefix);
    auto names =
        reading(root_, patience, [prefix](const Path& root) { return open_archive(root).list(prefix); });
    std::erase_if(names, std::not_fn(is_name));
    return names;
  }

  std::vector<std::string> list_folders(const std::string& folder, const Patience& patience) override {
    check_prefix(folder);
    const auto list = [folder](const Path& root) { return open_archive(root).list(folder, false); };
    return folders_below(folder, reading(root_, patience, list));
  }

  void remove_all(const std::vector<std::string>& names, const Patience& patience) override {
    std::ranges::for_each(names, check_name);
    writing(root_, patience, [names](const Path& root) { open_archive(root).remove(names); });
  }

 private:
  std::string last_put_in(const std::string& folder) {
    const std::lock_guard lock(mutex_);
    return last_put_.find(folder).value_or("");
  }

  void count_read(std::size_t bytes) {
    counters.bytes_read += bytes;
    ++counters.reads;
  }

  static std::string read_whole(const ObjectFile& object) {
    std::string bytes(object.size, '\0');
    object.read(0, std::as_writable_bytes(std::span(bytes)));
    return bytes;
  }

  bool sweep_is_due() {
    Instant due = next_sweep_;
    return Clock::now() >= due && next_sweep_.compare_exchange_strong(due, after(abandoned_after));
  }

  const std::filesystem::path root_;
  std::atomic<Instant> next_sweep_ = Clock::now();
  std::mutex mutex_;
  Lru<std::string, std::string> last_put_{1024};  ///< By folder.
};

}  // namespace

std::unique_ptr<Archive> open_directory(const std::filesystem::path& root) {
  return std::make_unique<DirectoryArchive>(root);
}

}  // namespace cairn::archive
