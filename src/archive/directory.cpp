// The archive as a directory.
#include <functional>
#include <mutex>

#include "archive/back_ends.hpp"
#include "archive/file_tree.hpp"
#include "archive/names.hpp"
#include "archive/retrier.hpp"
#include "base/lru.hpp"

namespace cairn::archive {
namespace {

/// An upload whose file has not changed for this long belongs to a dead writer.
constexpr auto abandoned_after = 1h;

class DirectoryArchive final : public Archive {
 public:
  explicit DirectoryArchive(std::filesystem::path root) : root_(std::move(root)) {}

  void put_stream(const std::string& name, const Content& content, const Patience& patience) override {
    check_name(name);
    Retrier effort(patience, &counters.bytes_sent);
    effort.persevere([&] {
      const FileTree tree = open_archive();
      sweep_when_due(tree);
      FileTree::Upload upload(tree, folder_of(name), last_put_in(folder_of(name)));
      read_through(effort.untimed(content), [&](ByteView part) {
        effort.check_stop();
        upload.write(part);
        effort.moved(part.size());
      });
      effort.delivered();  // A large pack's sync shows no progress for seconds, on any node.
      upload.publish(name);
    });
    counters.bytes_written += content.size;
    const std::lock_guard lock(mutex_);
    last_put_.insert(folder_of(name), name, 1);
  }

  void sync(const std::string& folder, const Patience& patience) override {
    check_prefix(folder);
    Retrier(patience).persevere([&] { open_archive().sync_folder(folder); });
  }

  std::string exposure(const Patience& patience) override {
    const bool exposed = Retrier(patience).persevere([&] {
      const FileTree tree = open_archive();
      return tree.open_to_all("") && (tree.open_to_all(packs_prefix) || tree.open_to_all(log_prefix));
    });
    if (!exposed) return {};
    return fmt::format("every user can read the archive; close it with `chmod -R go-rwx {}`", root_.string());
  }

  void check_server(const Patience& patience) override {
    Retrier(patience).persevere([&] {
      // One that is not mounted yet says nothing of the nodes' rights.
      const auto tree = FileTree::open(root_);
      if (!tree || !has_log(*tree)) fail(Errc::unavailable, "{} has no archive", root_.string());
      tree->demand_writable({packs_prefix, log_prefix, incarnations_prefix});
    });
  }

  std::string create(const std::string& name, const std::string& bytes, const Patience& patience) override {
    check_name(name);
    return Retrier(patience).persevere([&] {
      const FileTree tree = name == log_name(0) ? open_root() : open_archive();
      FileTree::Upload upload(tree);
      upload.write(bytes_of(bytes));
      if (upload.publish_if_new(name)) counters.bytes_written += bytes.size();
      const auto object = tree.find(name);
      if (!object) fail(Errc::unavailable, "{} cannot be read back", (root_ / name).string());
      return read_whole(*object);
    });
  }

  std::optional<std::string> get(const std::string& name, const Patience& patience) override {
    return with_object(name, patience, [&](const ObjectFile& object) { return read_whole(object); });
  }

  bool read_ranges(const std::string& name, std::span<const Range> ranges,
                   const Patience& patience) override {
    const auto read_it = [&, start = ranges.front().offset](const ObjectFile& object) {
      for (; !ranges.empty(); ranges = ranges.subspan(1)) {
        const Range& range = ranges.front();
        check_range(name, object.size, range.offset, range.length);
        read(object, range.offset, range.memory());
        if (patience.on_progress) patience.on_progress(range.offset + range.length - start);
        range.filled();
      }
      return true;
    };
    return with_object(name, patience, read_it).has_value();
  }

  std::optional<std::uint64_t> size_of(const std::string& name, const Patience& patience) override {
    return with_object(name, patience, [](const ObjectFile& object) { return object.size; });
  }

  std::vector<std::string> list(const std::string& prefix, const Patience& patience) override {
    check_prefix(prefix);
    auto names = Retrier(patience).persevere([&] { return open_archive().list(prefix); });
    std::erase_if(names, std::not_fn(is_name));
    return names;
  }

  std::vector<std::string> list_folders(const std::string& folder, const Patience& patience) override {
    check_prefix(folder);
    return folders_below(folder,
                         Retrier(patience).persevere([&] { return open_archive().list(folder, false); }));
  }

  void remove_all(const std::vector<std::string>& names, const Patience& patience) override {
    std::ranges::for_each(names, check_name);
    Retrier(patience).persevere([&] { open_archive().remove(names); });
  }

 private:
  std::string last_put_in(const std::string& folder) {
    const std::lock_guard lock(mutex_);
    return last_put_.find(folder).value_or("");
  }

  /// The root is opened for each try, so a file system that is mounted again is found again.
  FileTree open_root() const {
    auto tree = FileTree::open(root_);
    if (!tree) {
      fail(Errc::refused, "the archive's directory {} does not exist; mount or create it", root_.string());
    }
    return std::move(*tree);
  }

  // The cheapest first. A purge takes the log's first entry, and older releases wrote no heads.
  static bool has_log(const FileTree& tree) {
    return tree.find(log_name(0)) || !tree.list(incarnations_prefix).empty() ||
           !tree.list(log_prefix).empty();
  }

  void check_is_archive(const FileTree& tree) const {
    if (has_log(tree)) return;
    fail(Errc::refused, "{} is not an archive, as it has no log; mount its file system, or run `cairn init`",
         root_.string());
  }

  FileTree open_archive() const {
    FileTree tree = open_root();
    check_is_archive(tree);
    return tree;
  }

  template <class Use>
  auto with_object(const std::string& name, const Patience& patience, const Use& use)
      -> std::optional<std::invoke_result_t<Use, ObjectFile>> {
    check_name(name);
    return Retrier(patience).persevere([&]() -> std::optional<std::invoke_result_t<Use, ObjectFile>> {
      if (const auto object = ObjectFile::try_open(root_ / name)) return use(*object);
      // Only an absence or a failure needs the root, to tell what it means.
      const FileTree tree = open_root();
      if (const auto object = tree.find(name)) return use(*object);
      check_is_archive(tree);
      return std::nullopt;
    });
  }

  void read(const ObjectFile& object, std::uint64_t offset, ByteSpan into) {
    object.read(offset, into);
    counters.bytes_read += into.size();
    ++counters.reads;
  }

  std::string read_whole(const ObjectFile& object) {
    std::string bytes(object.size, '\0');
    read(object, 0, std::as_writable_bytes(std::span(bytes)));
    return bytes;
  }

  void sweep_when_due(const FileTree& tree) {
    Instant due = next_sweep_;
    if (Clock::now() >= due && next_sweep_.compare_exchange_strong(due, after(abandoned_after))) {
      tree.sweep_uploads(abandoned_after);
    }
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
