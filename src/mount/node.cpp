#include "mount/node.hpp"

#include <unistd.h>

#include <cstring>

#include "base/result.hpp"
#include "client/tree/digest.hpp"
#include "mount/names.hpp"

namespace cairn::mount {

Node::Node(std::string identity, mode_t mode, std::uint64_t size, files::Time modified)
    : identity_(std::move(identity)) {
  std::memcpy(&status_.st_ino, identity_.data(), sizeof status_.st_ino);
  status_.st_mode = mode;
  status_.st_nlink = 1;
  status_.st_uid = getuid();
  status_.st_gid = getgid();
  status_.st_size = static_cast<off_t>(size);
  status_.st_blocks = static_cast<blkcnt_t>(divide_up(size, S_BLKSIZE));
  status_.st_atim = status_.st_ctim = status_.st_mtim = {modified.seconds, modified.nanoseconds};
}

std::unique_ptr<Node> Node::child(std::string_view name) const {
  if (const auto text = text_named(name)) return child_for(*text);
  for (Cursor cursor; is_shortened(name) && !cursor.done;) {
    for (const Child& child : list(cursor)) {
      if (child.name == name) return child_for(child.text);
    }
  }
  return nullptr;
}

std::string Node::identity_below(std::string_view text) const {
  return files::digest_of(bytes_of(identity_ + std::string(text)));
}

// The kernel knows each node's type, and so asks for none of these.
std::vector<Node::Child> Node::list(Cursor&) const { fail(Errc::invalid, "it is not a folder"); }
std::unique_ptr<Node> Node::child_for(const std::string&) const { fail(Errc::invalid, "it is not a folder"); }
std::unique_ptr<OpenFile> Node::open() const { fail(Errc::invalid, "it is not a file"); }
std::string Node::link_text() const { fail(Errc::invalid, "it is not a link"); }

}  // namespace cairn::mount
