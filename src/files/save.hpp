// One rank's part in saving a tree of files as a version.
#pragma once

#include "client/tree/saved_tree.hpp"
#include "files/links.hpp"
#include "files/scan.hpp"
#include "files/shares.hpp"
#include "files/sharing.hpp"
#include "files/workers.hpp"

namespace cairn::files {

struct SaveOptions {
  std::vector<std::string> exclude;
  std::vector<std::string> keep_links;  ///< Patterns for links to save as they are, wherever they lead.
};

class Save {
 public:
  /// Scans the folder and picks this rank's share. Throws Invalid if the folder cannot be saved.
  Save(const std::string& folder, const SaveOptions& options, const Member& me,
       const std::optional<Version>& base);

  /// Throws Invalid if the version would lack data that a link leads to, or a name to exclude is not there.
  void check_request() const;

  /// For WriteOptions::agreed, so that ranks that divided different trees abort the version.
  Attributes agreed() const;
  /// The size of this rank's share, changed or not.
  std::uint64_t bytes() const { return bytes_in(entries_, tasks_); }

  /// Whether this rank has a folder, and no file in it has a byte.
  bool empty() const { return !me_.idle() && total_bytes(entries_) == 0; }
  /// Whether that version has bytes where this save has its folder.
  bool has_data_in(const Version& version) const;

  /// The base's blocks are then replaced even if they have not changed.
  void send_everything() { borrows_ = false; }
  /// Puts what the base lacks, and erases what the folder lacks. Call it once. Throws Aborted if the folder
  /// has changed since the scan, and the caller must then abort, as after any failure. `await_ranks` returns
  /// once every rank has called it or has finished.
  void write(Transaction& transaction, VersionId version, const OnBytes& on_bytes,
             const std::function<void()>& await_ranks);

 private:
  /// Tells the store that work goes on. Safe on any thread.
  using Pulse = std::function<void()>;

  std::string_view path_on_disk(const Entry& entry) const;
  void cut_as_in_base();
  /// Whether this rank has the entry, or its first piece.
  bool is_mine(std::size_t entry) const;
  void erase_vanished(Transaction& transaction) const;
  /// The digest of the base's block for this task, if that block could stay. Otherwise empty.
  std::string_view digest_in_base(const Task& task) const;
  void check_unchanged(const Folder& folder, const Task& task, const struct stat& now) const;
  struct stat check_stamp(Folder& folder, std::size_t entry) const;
  void check_folder_or_link(Folder& folder, std::size_t entry, const Pulse& pulse) const;
  /// Returns whether a later change would show in the stamp.
  bool read(Folder& folder, const Task& task, ByteSpan into) const;
  struct Recheck;
  /// Also checks that the rest of its range is zeros.
  void read_again(Folder& folder, const Recheck& recheck, const Pulse& pulse) const;
  bool divided() const { return me_.per == Per::job && me_.participant.ranks > 1; }
  void check_all_stamps(Workers& workers, const Pulse& pulse);
  void check_contents(Workers& workers, const Pulse& pulse);
  void put_small(Transaction& transaction, std::span<const Task> tasks, Workers& workers, const Pulse& pulse);
  void put_large(Transaction& transaction, const Task& task, const OnBytes& on_bytes);
  List take_list(VersionId version);

  Folder folder_;
  const Member me_;
  std::string top_;  ///< Where the folder is in the version's tree.
  Patterns exclude_;
  SavedTree base_;
  bool borrows_ = true;
  std::vector<std::string> base_arrays_;
  std::string fingerprint_;
  std::vector<Entry> entries_;
  std::vector<Stamp> stamps_;             ///< One for each entry.
  std::vector<std::size_t> name_counts_;  ///< Likewise.
  StampTick tick_;
  LinkSurvey links_;
  std::vector<Task> tasks_;

  /// Bytes that could change with no change to their file's stamp.
  struct Recheck {
    std::size_t entry = 0;
    Range range;
    std::vector<Range> data;
    std::string digest;
  };
  std::vector<Recheck> rechecks_;
};

}  // namespace cairn::files
