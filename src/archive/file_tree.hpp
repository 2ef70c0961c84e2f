// Objects as plain files under one folder, for the directory back end and the object service.
// Everything here throws Refused for what an operator must mend, and Unavailable for other failures.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file.hpp"

namespace cairn::archive {

struct ObjectFile {
  Descriptor file;
  std::uint64_t size = 0;
  std::filesystem::path path;  ///< For messages.

  /// Empty after any failure, so that proves nothing.
  static std::optional<ObjectFile> try_open(std::filesystem::path path);
  void read(std::uint64_t offset, ByteSpan into) const;
};

/// Holds its root open, so all that is done through one tree happens on one file system, whatever is
/// mounted or moved meanwhile. Safe on many threads and across processes.
class FileTree {
 public:
  /// An object on its way in. It has no name until it is published, and is deleted if it never is.
  class Upload {
   public:
    /// It is written in the folder for uploads.
    explicit Upload(const FileTree& tree) : Upload(tree, std::nullopt, "") {}
    /// It is written in `folder`, where it is to be published. It then has that folder's striping, and needs
    /// no rename across folders, for which Lustre locks the whole file system. `sibling`, unless it is empty,
    /// was published there before.
    Upload(const FileTree& tree, std::optional<std::string> folder, const std::string& sibling);
    ~Upload();
    Upload(const Upload&) = delete;
    Upload& operator=(const Upload&) = delete;

    void write(ByteView bytes);
    /// After either of these the name is durable. The second returns false if it was taken.
    void publish(const std::string& name);
    bool publish_if_new(const std::string& name);

   private:
    /// Syncs the bytes, and returns the folder that is to hold the name.
    Descriptor prepare(const std::string& name);
    void discard();

    const FileTree& tree_;
    const std::optional<std::string> folder_;
    std::string
        entry_name_;  ///< In the folder for uploads: the file, or a symbolic link by which a sweep finds it.
    std::string temporary_name_;
    Descriptor file_;
    bool renamed_ = false;
  };

  /// Empty if there is no such folder. It is never created.
  static std::optional<FileTree> open(const std::filesystem::path& root);
  /// Whether an object can have this name. The methods below take no others.
  static bool can_hold(std::string_view name);

  std::optional<ObjectFile> find(const std::string& name) const;
  /// In order. Unless it is `deep`, a folder's name and a slash stand for all that it holds.
  std::vector<std::string> list(const std::string& prefix, bool deep = true) const;
  /// A name may be seen before it is durable, but its bytes and the folders above it are synced by then.
  void sync_folder(const std::string& folder) const;
  /// Whether its mode lets every user in.
  bool open_to_all(const std::string& folder) const;
  /// Throws unless this user may write in the folder for uploads and in these, or may make them.
  void demand_writable(std::vector<std::string> top_folders) const;
  /// Also removes the folders that this leaves empty.
  void remove(const std::vector<std::string>& names) const;
  /// Deletes what crashed writers left. A live upload that it hits fails, and can be tried again.
  void sweep_uploads(std::chrono::seconds older_than) const;

 private:
  FileTree(std::filesystem::path path, Descriptor root) : path_(std::move(path)), root_(std::move(root)) {}

  /// The result is empty only if the file system's server has just said that there is no such name.
  Descriptor open_if_there(const std::string& name, int flags) const;
  /// `folder` is empty or ends in a slash, here and below. The result is empty if it does not exist.
  Descriptor open_folder(const std::string& folder) const;
  /// That of the folder for uploads, which is private until the administrator opens it to a group.
  unsigned shared_mode() const;
  Descriptor make_folder(const std::string& folder) const;
  /// `up` leads from that folder to the root.
  void sweep_uploads(const std::string& folder, const std::string& up, std::chrono::seconds older_than) const;
  void remove_if_empty(std::string folder) const;
  void sync(const Descriptor& file, const std::string& name) const;
  void walk(const std::string& folder, const std::string& prefix, bool deep,
            std::vector<std::string>& names) const;

  std::filesystem::path path_;
  Descriptor root_;
};

}  // namespace cairn::archive
