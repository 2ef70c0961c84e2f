// A store as a tree: runs, their committed versions, and those versions' files.
#pragma once

#include <sys/stat.h>

#include <cairn/cairn.hpp>

#include "mount/open_file.hpp"

namespace cairn::mount {

/// A file, link or folder. Safe on many threads. An empty answer is sure: what cannot be found out is thrown.
class Node {
 public:
  struct Child {
    std::string text;  ///< Of which its name is made.
    std::string name;
    mode_t type = S_IFDIR;
  };
  /// Where a listing has got to.
  struct Cursor {
    std::optional<std::string> at;
    bool done = false;
  };

  /// `identity` is a digest.
  Node(std::string identity, mode_t mode, std::uint64_t size, files::Time modified);
  virtual ~Node() = default;

  /// Two nodes with the same one are the same. So a lost version and the next of its ID share none.
  const std::string& identity() const { return identity_; }
  const struct stat& status() const { return status_; }
  /// Whether it will always have the children that it has now.
  virtual bool is_final() const { return true; }

  /// Null if there is none.
  virtual std::unique_ptr<Node> child(std::string_view name) const;
  /// Some more children, perhaps none.
  virtual std::vector<Child> list(Cursor& cursor) const;
  virtual std::unique_ptr<OpenFile> open() const;
  virtual std::string link_text() const;

 protected:
  virtual std::unique_ptr<Node> child_for(const std::string& text) const;
  std::string identity_below(std::string_view text) const;

 private:
  const std::string identity_;
  struct stat status_{};
};

/// The folder of all runs.
std::unique_ptr<Node> top_of(const Store& store);

}  // namespace cairn::mount
