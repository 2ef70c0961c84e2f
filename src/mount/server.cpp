#include "mount/server.hpp"

#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>

#include <array>
#include <climits>
#include <csignal>
#include <deque>
#include <fstream>
#include <unordered_map>

#include "base/interrupt.hpp"
#include "base/result.hpp"
#include "base/text.hpp"

namespace cairn::mount {
namespace {

constexpr double final_seconds = 86400;
/// For so long, a run's name is kept. That of a version never is, as it may come to stand for other bytes.
constexpr double passing_seconds = 1;
/// Calls that wait for the store must not keep out those that do not.
constexpr unsigned most_calls = 256;

/// The kernel tells of every signal, and never repeats a call that has failed for one.
bool is_being_killed(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  std::uint64_t pending = 0;
  std::uint64_t harmless = 0;
  for (const int number : {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH})
    harmless |= 1U << (number - 1);
  for (std::string word; status >> word;) {
    std::uint64_t set = 0;
    if ((word == "SigPnd:" || word == "ShdPnd:") && status >> std::hex >> set) pending |= set;
    if ((word == "SigBlk:" || word == "SigIgn:" || word == "SigCgt:") && status >> std::hex >> set)
      harmless |= set;
  }
  return (pending & ~harmless) != 0;
}

/// The nodes that the kernel knows, and its open files and folders. Each is known by a number that is never
/// used again. What the kernel does not give back before an unmount ends with this.
template <class Item>
class Table {
 public:
  std::uint64_t add(std::shared_ptr<Item> item) {
    const std::lock_guard lock(mutex_);
    items_.emplace(++last_, std::move(item));
    return last_;
  }
  std::shared_ptr<Item> at(std::uint64_t number) {
    const std::lock_guard lock(mutex_);
    return items_.at(number);
  }
  std::shared_ptr<Item> take(std::uint64_t number) {
    const std::lock_guard lock(mutex_);
    return std::move(items_.extract(number).mapped());
  }

 private:
  std::mutex mutex_;
  std::unordered_map<std::uint64_t, std::shared_ptr<Item>> items_;
  std::uint64_t last_ = 0;
};

/// A folder being read. It keeps only the children that the kernel may ask for next.
class Listing {
 public:
  explicit Listing(std::shared_ptr<const Node> folder) : folder_(std::move(folder)) {}

  /// Drops those before that position.
  void seek(std::uint64_t position) {
    if (position == 0 || position < first_) {
      cursor_ = {};
      first_ = 0;
      children_ = {{"", "."}, {"", ".."}};
    }
    for (; first_ < position && at(0) != nullptr; ++first_) children_.pop_front();
  }
  /// From that position. Null after the last.
  const Node::Child* at(std::size_t index) {
    while (index >= children_.size() && !cursor_.done)
      std::ranges::move(folder_->list(cursor_), std::back_inserter(children_));
    return index < children_.size() ? &children_[index] : nullptr;
  }

  std::mutex mutex;

 private:
  const std::shared_ptr<const Node> folder_;
  Node::Cursor cursor_;
  std::uint64_t first_ = ~std::uint64_t{0};
  std::deque<Node::Child> children_;
};

class Server {
 public:
  Server(std::unique_ptr<Node> top, Report report) : report_(std::move(report)) {
    require(remember(std::move(top)) == FUSE_ROOT_ID, "the top is the first node");
  }

  /// Runs a call, which replies unless it throws.
  template <auto Call, class... Arguments>
  static void handle(fuse_req_t request, Arguments... arguments) {
    Server& server = *static_cast<Server*>(fuse_req_userdata(request));
    bool interrupted = false;
    const InterruptScope scope([&] {
      interrupted = fuse_req_interrupted(request) != 0 && is_being_killed(fuse_req_ctx(request)->pid);
      return interrupted || fuse_session_exited(server.session) != 0;
    });
    const auto outcome = attempt([&] { (server.*Call)(request, arguments...); });
    if (outcome.ok()) return;
    if (!interrupted && fuse_session_exited(server.session) == 0) server.tell(outcome.failure().message);
    // Even NotFound is no ENOENT here: it means that a prune has overtaken the reader.
    fuse_reply_err(request, interrupted ? EINTR : outcome.code() == Errc::refused ? EACCES : EIO);
  }

  void lookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
    const auto folder = nodes_.at(parent);
    std::unique_ptr<Node> found = folder->child(name);
    fuse_entry_param entry{.attr_timeout = final_seconds};
    entry.entry_timeout = folder->is_final()                ? final_seconds
                          : found && parent == FUSE_ROOT_ID ? passing_seconds
                                                            : 0;
    if (found) {
      entry.ino = remember(std::move(found));
      entry.attr = nodes_.at(entry.ino)->status();
    }
    if (fuse_reply_entry(request, &entry) != 0 && entry.ino != 0) drop(entry.ino, 1);
  }

  void forget(fuse_req_t request, fuse_ino_t node, std::uint64_t count) {
    drop(node, count);
    fuse_reply_none(request);
  }

  void getattr(fuse_req_t request, fuse_ino_t node, fuse_file_info*) {
    fuse_reply_attr(request, &nodes_.at(node)->status(), final_seconds);
  }

  void readlink(fuse_req_t request, fuse_ino_t node) {
    fuse_reply_readlink(request, nodes_.at(node)->link_text().c_str());
  }

  void open(fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    const std::uint64_t number = file->fh = files_.add(nodes_.at(node)->open());
    file->keep_cache = 1;
    if (fuse_reply_open(request, file) != 0) files_.take(number);
  }

  void read(fuse_req_t request, fuse_ino_t, std::size_t size, off_t offset, fuse_file_info* file) {
    const Buffer bytes = files_.at(file->fh)->read(offset, size);
    fuse_reply_buf(request, reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }

  void release(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    files_.take(file->fh);
    fuse_reply_err(request, 0);
  }

  void opendir(fuse_req_t request, fuse_ino_t node, fuse_file_info* folder) {
    const std::uint64_t number = folder->fh = listings_.add(std::make_shared<Listing>(nodes_.at(node)));
    if (fuse_reply_open(request, folder) != 0) listings_.take(number);
  }

  void readdir(fuse_req_t request, fuse_ino_t, std::size_t size, off_t position, fuse_file_info* folder) {
    constexpr ino_t unknown_inode = 0xffffffff;
    const auto listing = listings_.at(folder->fh);
    const std::lock_guard lock(listing->mutex);
    listing->seek(position);
    std::string reply(size, '\0');
    std::size_t used = 0;
    for (std::size_t index = 0; const Node::Child* child = listing->at(index); ++index) {
      struct stat status{};
      status.st_ino = unknown_inode;
      status.st_mode = child->type;
      const std::size_t needed =
          fuse_add_direntry(request, &reply[used], size - used, child->name.c_str(), &status, ++position);
      if (needed > size - used) break;
      used += needed;
    }
    fuse_reply_buf(request, reply.data(), used);
  }

  void releasedir(fuse_req_t request, fuse_ino_t, fuse_file_info* folder) {
    listings_.take(folder->fh);
    fuse_reply_err(request, 0);
  }

  fuse_session* session = nullptr;

 private:
  struct Known {
    fuse_ino_t number = 0;
    std::uint64_t lookups = 0;
  };

  fuse_ino_t remember(std::unique_ptr<Node> node) {
    const std::lock_guard lock(mutex_);
    Known& known = known_[node->identity()];
    if (known.lookups++ == 0) known.number = nodes_.add(std::move(node));
    return known.number;
  }

  void drop(fuse_ino_t number, std::uint64_t lookups) {
    if (number == FUSE_ROOT_ID) return;
    const auto node = nodes_.at(number);
    const std::lock_guard lock(mutex_);
    Known& known = known_.at(node->identity());
    known.lookups -= lookups;
    if (known.lookups > 0) return;
    known_.erase(node->identity());
    nodes_.take(number);
  }

  /// The kernel repeats a call that fails, and so do programs.
  void tell(const std::string& message) {
    const std::lock_guard lock(telling_);
    if (message == told_ && Clock::now() < told_at_ + 10s) return;
    told_ = message;
    told_at_ = Clock::now();
    report_(message);
  }

  Table<const Node> nodes_;
  Table<OpenFile> files_;
  Table<Listing> listings_;
  std::mutex mutex_;
  std::unordered_map<std::string, Known> known_;  ///< By identity.

  const Report report_;
  std::mutex telling_;
  std::string told_;
  Instant told_at_;
};

constexpr fuse_lowlevel_ops operations{
    .init = [](void*, fuse_conn_info* connection) { connection->max_background = most_calls / 2; },
    .lookup = Server::handle<&Server::lookup>,
    .forget = Server::handle<&Server::forget>,
    .getattr = Server::handle<&Server::getattr>,
    .readlink = Server::handle<&Server::readlink>,
    .open = Server::handle<&Server::open>,
    .read = Server::handle<&Server::read>,
    .release = Server::handle<&Server::release>,
    .opendir = Server::handle<&Server::opendir>,
    .readdir = Server::handle<&Server::readdir>,
    .releasedir = Server::handle<&Server::releasedir>};

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

}  // namespace

void serve(std::unique_ptr<Node> top, const std::string& folder, const Report& report) {
  Server server(std::move(top), report);
  std::string program = "cairn";
  std::string options = "-oro,fsname=cairn,subtype=cairn";
  std::array words{program.data(), options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(words.size(), words.data());
  const Owned<fuse_args> parsed(&arguments, fuse_opt_free_args);
  const Owned<fuse_session> session(fuse_session_new(&arguments, &operations, sizeof operations, &server),
                                    fuse_session_destroy);
  server.session = session.get();
  if (!session || fuse_set_signal_handlers(session.get()) != 0) fail(Errc::io, "cannot start libfuse");
  const Owned<fuse_session> handlers(session.get(), fuse_remove_signal_handlers);
  if (fuse_session_mount(session.get(), folder.c_str()) != 0) {
    fail(
        Errc::io,
        "cannot mount {}: that takes a folder of your own, access to /dev/fuse, and the program fusermount3. "
        "Without FUSE, use cairn get, cairn restore, or Version.open in Python",
        quote(folder));
  }
  const Owned<fuse_session> mounted(session.get(), fuse_session_unmount);
  const Owned<fuse_loop_config> threads(fuse_loop_cfg_create(), fuse_loop_cfg_destroy);
  fuse_loop_cfg_set_max_threads(threads.get(), most_calls);
  if (const int result = fuse_session_loop_mt(session.get(), threads.get()); result < 0) {
    errno = -result;
    fail_errno("cannot serve " + quote(folder));
  }
}

}  // namespace cairn::mount
