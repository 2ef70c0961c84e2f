#include "archive/file_tree.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "archive/names.hpp"
#include "base/ids.hpp"
#include "base/result.hpp"

namespace cairn::archive {
namespace {

/// The capital keeps it apart from every name in an archive.
constexpr std::string_view uploads_folder = ".Uploads/";

[[noreturn]] void fail_on(std::string_view action, const std::filesystem::path& path, int number) {
  const bool lasting = number == EACCES || number == EPERM || number == EROFS || number == ENOTDIR ||
                       number == EISDIR || number == ENAMETOOLONG || number == ELOOP;
  fail(lasting ? Errc::refused : Errc::unavailable, "cannot {} {}: {}", action, path.string(),
       std::generic_category().message(number));
}

/// Throws for errno unless the call that was just made succeeded.
void check(bool succeeded, std::string_view action, const std::filesystem::path& root,
           std::string_view name = {}) {
  const int number = errno;
  if (!succeeded) fail_on(action, name.empty() ? root : root / name, number);
}

bool nothing_there() { return errno == ENOENT || errno == ENOTDIR; }

/// Up to and including the last slash.
std::string folder_of(const std::string& name) { return name.substr(0, name.rfind('/') + 1); }

}  // namespace

void ObjectFile::read(std::uint64_t offset, ByteSpan into) const {
  while (!into.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(file.get(), into.data(), into.size(), offset));
    check(count >= 0, "read", path);
    if (count == 0) fail(Errc::unavailable, "{} shrank while it was being read", path.string());
    offset += count;
    into = into.subspan(count);
  }
}

FileTree::Upload::Upload(const FileTree& tree)
    : tree_(tree), temporary_name_(std::string(uploads_folder) + random_token(16)) {
  const int root = tree_.root_.get();
  check(::mkdirat(root, folder_of(temporary_name_).c_str(), 0700) == 0 || errno == EEXIST, "create",
        tree_.path_, uploads_folder);
  file_ = Descriptor(::openat(root, temporary_name_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                              tree_.shared_mode() & 0666));
  check(bool(file_), "create", tree_.path_, temporary_name_);
}

FileTree::Upload::~Upload() { ::unlinkat(tree_.root_.get(), temporary_name_.c_str(), 0); }

void FileTree::Upload::write(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::write(file_.get(), bytes.data(), bytes.size()));
    check(count >= 0, "write", tree_.path_, temporary_name_);
    bytes = bytes.subspan(count);
  }
}

Descriptor FileTree::Upload::prepare(const std::string& name) {
  tree_.sync(file_, temporary_name_);
  file_ = Descriptor();  // NFS keeps a file that is unlinked while open under another name.
  return tree_.make_folder(folder_of(name));
}

void FileTree::Upload::publish(const std::string& name) {
  const Descriptor folder = prepare(name);
  const char* leaf = name.c_str() + folder_of(name).size();
  check(::renameat(tree_.root_.get(), temporary_name_.c_str(), folder.get(), leaf) == 0, "store", tree_.path_,
        name);
  tree_.sync(folder, folder_of(name));
}

bool FileTree::Upload::publish_if_new(const std::string& name) {
  const Descriptor folder = prepare(name);
  const char* leaf = name.c_str() + folder_of(name).size();
  // Parallel file systems have hard links, but seldom RENAME_NOREPLACE.
  const bool linked = ::linkat(tree_.root_.get(), temporary_name_.c_str(), folder.get(), leaf, 0) == 0;
  check(linked || errno == EEXIST, "store", tree_.path_, name);
  // Even if the name was taken: its writer may have died before syncing it.
  tree_.sync(folder, folder_of(name));
  return linked;
}

std::optional<FileTree> FileTree::open(const std::filesystem::path& root) {
  Descriptor folder(::open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  check(folder || nothing_there(), "open", root);
  if (!folder) return std::nullopt;
  return FileTree(root, std::move(folder));
}

bool FileTree::can_hold(std::string_view name) {
  return is_plain_path(name) && !fmt::format("{}/", name).starts_with(uploads_folder);
}

std::optional<ObjectFile> FileTree::find(const std::string& name) const {
  Descriptor file = open_if_there(name, 0);
  if (!file) return std::nullopt;
  struct stat status{};
  check(::fstat(file.get(), &status) == 0, "examine", path_, name);
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  return ObjectFile{std::move(file), static_cast<std::uint64_t>(status.st_size), path_ / name};
}

std::vector<std::string> FileTree::list(const std::string& prefix, bool deep) const {
  std::vector<std::string> names;
  if (can_hold(prefix + "x")) walk(folder_of(prefix), prefix, deep, names);
  std::ranges::sort(names);
  return names;
}

void FileTree::remove(const std::string& name) const {
  std::string folder = folder_of(name);
  const Descriptor holder = open_folder(folder);
  if (!holder) return;
  refresh_folder(holder.get());
  check(::unlinkat(holder.get(), name.c_str() + folder.size(), 0) == 0 || errno == ENOENT || errno == EISDIR,
        "remove", path_, name);
  sync(holder, folder);
  // An upload that loses its folder to this fails, and is tried again.
  while (!folder.empty() && ::unlinkat(root_.get(), folder.c_str(), AT_REMOVEDIR) == 0) {
    folder = folder_of(folder.substr(0, folder.size() - 1));
  }
}

void FileTree::sweep_uploads(std::chrono::seconds older_than) const {
  std::vector<std::string> names;
  walk(std::string(uploads_folder), "", true, names);
  for (const std::string& name : names) {
    struct stat status{};
    if (::fstatat(root_.get(), name.c_str(), &status, 0) != 0) continue;
    const auto age =
        std::chrono::system_clock::now() - std::chrono::system_clock::from_time_t(status.st_mtime);
    if (age >= older_than) ::unlinkat(root_.get(), name.c_str(), 0);
  }
}

Descriptor FileTree::open_if_there(const std::string& name, int flags) const {
  const auto open = [&] {
    Descriptor opened(::openat(root_.get(), name.empty() ? "." : name.c_str(), flags | O_RDONLY | O_CLOEXEC));
    check(opened || nothing_there(), "open", path_, name);
    return opened;
  };
  if (Descriptor opened = open()) return opened;
  // Another host may have made it, or a folder above it, since this one last looked.
  refresh_folder(root_.get());
  for (auto slash = name.find('/'); slash != std::string::npos; slash = name.find('/', slash + 1))
    refresh_folder(root_.get(), name.substr(0, slash));
  return open();
}

Descriptor FileTree::open_folder(const std::string& folder) const {
  return open_if_there(folder, O_DIRECTORY);
}

unsigned FileTree::shared_mode() const {
  struct stat status{};
  check(::fstatat(root_.get(), std::string(uploads_folder).c_str(), &status, 0) == 0, "examine", path_,
        uploads_folder);
  return status.st_mode & 0777;
}

Descriptor FileTree::make_folder(const std::string& folder) const {
  Descriptor parent = open_folder("");
  if (!parent) fail_on("open", path_, ENOENT);
  const unsigned mode = shared_mode();
  for (std::string above; above != folder;) {
    const std::string next = folder.substr(0, folder.find('/', above.size()) + 1);
    const char* leaf = next.c_str() + above.size();
    check(::mkdirat(parent.get(), leaf, mode) == 0 || errno == EEXIST, "create", path_, next);
    // Even if it existed: whoever made it may not have synced it yet.
    sync(parent, above);
    Descriptor made(::openat(parent.get(), leaf, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    check(bool(made), "open", path_, next);
    parent = std::move(made);
    above = next;
  }
  return parent;
}

void FileTree::sync(const Descriptor& file, const std::string& name) const {
  check(::fsync(file.get()) == 0, "sync", path_, name);
}

void FileTree::walk(const std::string& folder, const std::string& prefix, bool deep,
                    std::vector<std::string>& names) const {
  const Descriptor opened = open_folder(folder);
  if (!opened) return;
  dirent** found = nullptr;
  const int count = ::scandirat(opened.get(), ".", &found, nullptr, nullptr);
  check(count >= 0 || nothing_there(), "list", path_, folder);
  std::vector<std::pair<std::string, int>> entries;
  for (int i = 0; i < count; ++i) {
    entries.emplace_back(found[i]->d_name, found[i]->d_type);
    std::free(found[i]);
  }
  std::free(static_cast<void*>(found));

  for (auto [leaf, type] : entries) {
    const std::string name = folder + leaf;
    if (leaf == "." || leaf == ".." || name + "/" == uploads_folder || !name.starts_with(prefix)) continue;
    struct stat status{};
    if ((type == DT_UNKNOWN || type == DT_LNK) && ::fstatat(opened.get(), leaf.c_str(), &status, 0) == 0) {
      type = IFTODT(status.st_mode);
    }
    if (type == DT_REG) names.push_back(name);
    if (type == DT_DIR) deep ? walk(name + "/", prefix, deep, names) : names.push_back(name + "/");
  }
}

}  // namespace cairn::archive
