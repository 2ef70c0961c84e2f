#include "archive/file_tree.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "archive/call_thread.hpp"
#include "archive/names.hpp"
#include "base/crc32c.hpp"
#include "base/file_rights.hpp"
#include "base/ids.hpp"
#include "base/result.hpp"

namespace cairn::archive {
namespace {

/// The capital keeps these apart from every name in an archive.
constexpr std::string_view uploads_folder = ".Uploads/";
constexpr std::string_view upload_prefix = ".Upload-";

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
  CallThread::answered();
}

bool nothing_there() { return errno == ENOENT || errno == ENOTDIR; }

using Stream = std::unique_ptr<DIR, int (*)(DIR*)>;

/// Null, with errno set, if it fails.
Stream stream_of(const Descriptor& folder) {
  const int own = ::openat(folder.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  Stream stream(own < 0 ? nullptr : ::fdopendir(own), ::closedir);
  if (own >= 0 && !stream) ::close(own);
  return stream;
}

/// The names in a folder, and their types.
std::vector<std::pair<std::string, int>> entries_of(const Descriptor& opened,
                                                    const std::filesystem::path& root,
                                                    std::string_view folder, std::string_view prefix = "") {
  std::vector<std::pair<std::string, int>> entries;
  const Stream stream = stream_of(opened);
  if (!stream) return check(nothing_there(), "list", root, folder), entries;
  for (;; CallThread::answered()) {
    errno = 0;
    const dirent* entry = ::readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): no other thread has it.
    if (entry == nullptr) break;
    const std::string_view leaf = entry->d_name;
    if (leaf != "." && leaf != ".." && leaf.starts_with(prefix)) entries.emplace_back(leaf, entry->d_type);
  }
  check(errno == 0 || nothing_there(), "list", root, folder);
  CallThread::answered();
  return entries;
}

/// A copy of an archive has the uploads that were under way, without the links that lead to them. So they go
/// with their folder's last object. This reads no further than the first that is left.
void remove_lone_uploads(const Descriptor& folder) {
  const Stream stream = stream_of(folder);
  if (!stream) return;
  std::vector<std::string> uploads;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has the stream.
  while (const dirent* entry = ::readdir(stream.get())) {
    const std::string_view leaf = entry->d_name;
    if (!leaf.starts_with('.')) return;
    if (leaf.starts_with(upload_prefix)) uploads.emplace_back(leaf);
  }
  for (const std::string& leaf : uploads) ::unlinkat(folder.get(), leaf.c_str(), 0);
}

/// Release 0.2.0 left the mode to the umask, so one that lets everybody in shows no wish to share.
unsigned wished_mode(const struct stat& folder) {
  return folder.st_mode & ((folder.st_mode & S_IRWXO) != 0 ? S_IRWXU : S_IRWXU | S_IRWXG);
}

/// A purge of empty folders takes the one for uploads. The log's then shows whether the archive is shared.
unsigned first_uploads_mode(const std::filesystem::path& root) {
  const std::filesystem::path log = root / log_prefix;
  struct stat status{};
  return S_IRWXU | (::stat(log.c_str(), &status) == 0 ? plain_mode(log, wished_mode(status)).value_or(0) : 0);
}

/// GPFS is slow when many hosts change one folder.
const std::string& own_uploads_folder() {
  static const std::string folder = [] {
    utsname system{};
    ::uname(&system);
    return fmt::format("{}{:08x}/", uploads_folder, crc32c(bytes_of(std::string_view(system.nodename))));
  }();
  return folder;
}

}  // namespace

std::optional<ObjectFile> ObjectFile::try_open(std::filesystem::path path) {
  Descriptor file(::openat(AT_FDCWD, path.c_str(), O_RDONLY | O_CLOEXEC));
  CallThread::answered();
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return ObjectFile{std::move(file), static_cast<std::uint64_t>(status.st_size), std::move(path)};
}

void ObjectFile::read(std::uint64_t offset, ByteSpan into) const {
  while (!into.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(file.get(), into.data(), into.size(), offset));
    check(count >= 0, "read", path);
    if (count == 0) fail(Errc::unavailable, "{} shrank while it was being read", path.string());
    offset += count;
    into = into.subspan(count);
  }
}

FileTree::Upload::Upload(const FileTree& tree, std::optional<std::string> folder, const std::string& sibling)
    : tree_(tree), folder_(std::move(folder)) {
  const int root = tree_.root_.get();
  const std::string token = random_token(16);
  entry_name_ = fmt::format("{}{}", folder_ ? own_uploads_folder() : uploads_folder, token);
  temporary_name_ = folder_ ? fmt::format("{}{}{}", *folder_, upload_prefix, token) : entry_name_;
  const auto make = [&](const std::string& made, unsigned mode) {
    check(::mkdirat(root, made.c_str(), mode) == 0 || errno == EEXIST, "create", tree_.path_, made);
  };
  const std::string target = "../../" + temporary_name_;
  const auto link = [&] { return ::symlinkat(target.c_str(), root, entry_name_.c_str()) == 0; };
  const auto create = [&] {
    file_ = Descriptor(::openat(root, temporary_name_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                tree_.shared_mode() & 0666));
    return bool(file_);
  };
  try {
    if (!folder_ || !link()) {
      make(std::string(uploads_folder), first_uploads_mode(tree_.path_));
      if (folder_) {
        make(own_uploads_folder(), tree_.shared_mode());
        check(link(), "create", tree_.path_, entry_name_);
      }
    }
    if (!create() && folder_ && nothing_there()) {
      tree_.make_folder(*folder_);
      create();
    }
    check(bool(file_), "create", tree_.path_, temporary_name_);
    // Nobody can remove the folder now. A sibling shows that it is still the one that was made durable.
    if (folder_ && (sibling.empty() || !tree_.find(sibling))) tree_.make_folder(*folder_);
  } catch (...) {
    discard();
    throw;
  }
}

FileTree::Upload::~Upload() { discard(); }

void FileTree::Upload::discard() {
  const int root = tree_.root_.get();
  if (folder_ && !renamed_ && ::unlinkat(root, temporary_name_.c_str(), 0) == 0)
    tree_.remove_if_empty(*folder_);
  ::unlinkat(root, entry_name_.c_str(), 0);
}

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
  if (folder_ != folder_of(name)) return tree_.make_folder(folder_of(name));
  Descriptor folder = tree_.open_folder(folder_of(name));
  if (!folder) fail_on("open", tree_.path_ / folder_of(name), ENOENT);
  return folder;
}

void FileTree::Upload::publish(const std::string& name) {
  const Descriptor folder = prepare(name);
  const char* leaf = name.c_str() + folder_of(name).size();
  check(::renameat(tree_.root_.get(), temporary_name_.c_str(), folder.get(), leaf) == 0, "store", tree_.path_,
        name);
  renamed_ = true;
  tree_.sync(folder, folder_of(name));
}

bool FileTree::Upload::publish_if_new(const std::string& name) {
  const Descriptor folder = prepare(name);
  const char* leaf = name.c_str() + folder_of(name).size();
  // Parallel file systems have hard links, but seldom RENAME_NOREPLACE.
  const bool linked = ::linkat(tree_.root_.get(), temporary_name_.c_str(), folder.get(), leaf, 0) == 0;
  check(linked || errno == EEXIST, "make a hard link from another folder as", tree_.path_, name);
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
  return is_plain_path(name) && !fmt::format("{}/", name).starts_with(uploads_folder) &&
         !name.substr(name.rfind('/') + 1).starts_with(upload_prefix);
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

void FileTree::sync_folder(const std::string& folder) const {
  if (const Descriptor opened = open_folder(folder)) sync(opened, folder);
}

bool FileTree::open_to_all(const std::string& folder) const {
  const Descriptor opened = open_folder(folder);
  struct stat status{};
  check(!opened || ::fstat(opened.get(), &status) == 0, "examine", path_, folder);
  return (status.st_mode & S_IXOTH) != 0;
}

void FileTree::demand_writable(std::vector<std::string> top_folders) const {
  const auto writable = [&](const char* folder) {
    return ::faccessat(root_.get(), folder, W_OK | X_OK, AT_EACCESS) == 0;
  };
  top_folders.emplace_back(uploads_folder);
  for (const std::string& folder : top_folders)
    check(writable(folder.c_str()) || (nothing_there() && writable(".")), "write in", path_, folder);
}

void FileTree::remove(const std::vector<std::string>& names) const {
  std::map<std::string, std::vector<std::string>> by_folder;
  for (const std::string& name : names) by_folder[folder_of(name)].push_back(name);
  for (const auto& [folder, held] : by_folder) {
    const Descriptor holder = open_folder(folder);
    if (!holder) continue;
    refresh_folder(holder.get());
    for (const std::string& name : held) {
      check(::unlinkat(holder.get(), name.c_str() + folder.size(), 0) == 0 || errno == ENOENT ||
                errno == EISDIR,
            "remove", path_, name);
    }
    if (folder.starts_with(packs_prefix)) remove_lone_uploads(holder);
    sync(holder, folder);
    remove_if_empty(folder);
  }
}

// An upload that loses its folder to this fails, and is tried again. The packs' folder may have a striping.
void FileTree::remove_if_empty(std::string folder) const {
  while (!folder.empty() && folder != packs_prefix &&
         ::unlinkat(root_.get(), folder.c_str(), AT_REMOVEDIR) == 0)
    folder = folder_of(folder.substr(0, folder.size() - 1));
}

void FileTree::sweep_uploads(std::chrono::seconds older_than) const {
  sweep_uploads(std::string(uploads_folder), "../", older_than);
}

void FileTree::sweep_uploads(const std::string& folder, const std::string& up,
                             std::chrono::seconds older_than) const {
  const Descriptor uploads = open_folder(folder);
  if (!uploads) return;
  for (const auto& [leaf, type] : entries_of(uploads, path_, folder)) {
    struct stat status{};
    if (::fstatat(uploads.get(), leaf.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) continue;
    if (S_ISDIR(status.st_mode)) {
      sweep_uploads(folder + leaf + "/", up + "../", older_than);
      continue;
    }
    // A link whose file is gone has an age of its own.
    if (struct stat file{}; ::fstatat(uploads.get(), leaf.c_str(), &file, 0) == 0) status = file;
    const auto changed = std::chrono::system_clock::from_time_t(status.st_mtime);
    if (std::chrono::system_clock::now() - changed < older_than) continue;
    std::string target(PATH_MAX, '\0');
    target.resize(
        std::max<ssize_t>(0, ::readlinkat(uploads.get(), leaf.c_str(), target.data(), target.size())));
    const std::string name = target.starts_with(up) ? target.substr(up.size()) : "";
    if (is_plain_path(name) && name == fmt::format("{}{}{}", folder_of(name), upload_prefix, leaf)) {
      ::unlinkat(root_.get(), name.c_str(), 0);
      remove_if_empty(folder_of(name));
    }
    ::unlinkat(uploads.get(), leaf.c_str(), 0);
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
  for (auto slash = name.find('/'); slash != std::string::npos; slash = name.find('/', slash + 1)) {
    CallThread::answered();
    refresh_folder(root_.get(), name.substr(0, slash));
  }
  CallThread::answered();
  return open();
}

Descriptor FileTree::open_folder(const std::string& folder) const {
  return open_if_there(folder, O_DIRECTORY);
}

unsigned FileTree::shared_mode() const {
  struct stat status{};
  check(::fstatat(root_.get(), std::string(uploads_folder).c_str(), &status, 0) == 0, "examine", path_,
        uploads_folder);
  const auto mode = mode_within(path_ / uploads_folder, wished_mode(status));
  check(mode.has_value(), "examine", path_, uploads_folder);
  return *mode;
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
  const std::string start = prefix.substr(std::min(folder.size(), prefix.size()));
  for (auto [leaf, type] : entries_of(opened, path_, folder, start)) {
    const std::string name = folder + leaf;
    if (name + "/" == uploads_folder || leaf.starts_with(upload_prefix)) continue;
    struct stat status{};
    if ((type == DT_UNKNOWN || type == DT_LNK) && ::fstatat(opened.get(), leaf.c_str(), &status, 0) == 0) {
      type = IFTODT(status.st_mode);
    }
    CallThread::answered();
    if (type == DT_REG) names.push_back(name);
    if (type == DT_DIR) deep ? walk(name + "/", prefix, deep, names) : names.push_back(name + "/");
  }
}

}  // namespace cairn::archive
