// What the base of an open version has, so that a writer erases or changes nothing by a wrong name.
#pragma once

#include <set>

#include "client/context/context.hpp"
#include "client/segments/segment_reader.hpp"
#include "client/write/key_list.hpp"

namespace cairn::client {

/// It reads nothing until it is asked.
class BaseIndex {
 public:
  BaseIndex(Context& context, std::string run, VersionId version, Patience patience)
      : context_(context),
        run_(std::move(run)),
        version_(version),
        patience_(std::move(patience)),
        segments_(context.session, patience_) {}

  /// These take keys of the index.
  bool has(std::string_view key) { return index().find(key, finger_).has_value(); }
  bool has_any_below(const std::string& prefix);

  /// If it is a saved tree, each further name of a file that no block has replaced, with the file's first
  /// name.
  const std::map<std::string, std::string, std::less<>>& hard_links();

  /// The paths at which its lists have a file, under any of its names.
  const std::set<std::string, std::less<>>& listed_files() { return hard_links(), files_; }

  /// Its symbolic links, but for those that take_listed has taken.
  const std::set<std::string, std::less<>>& symbolic_links() { return hard_links(), symbolic_links_; }

  bool lists_more_than_files() { return hard_links(), !listed_.empty(); }
  /// A listed link or folder, or a block, whose path starts so and which the new version inherits.
  std::optional<std::string> other_name_below(const std::string& start, const Erasures& erasures);

  /// Whether a list has a link or folder of that path, which shows unless it is hidden. True once for each
  /// path.
  bool take_listed(std::string_view path);
  /// The new version does not inherit the lists, so nothing in them needs hiding.
  void drop_lists() { lists_dropped_ = true; }

  /// Throws NotFound.
  [[noreturn]] void fail_lacks(std::string_view what) const;

 private:
  const format::IndexReader& index();

  Context& context_;
  const std::string run_;
  const VersionId version_;
  const Patience patience_;
  SegmentReader segments_;
  std::optional<commit::Record> record_;
  std::optional<std::map<std::string, std::string, std::less<>>> hard_links_;
  std::set<std::string, std::less<>> listed_;
  std::set<std::string, std::less<>> files_;
  std::set<std::string, std::less<>> symbolic_links_;
  bool lists_dropped_ = false;
  std::optional<format::IndexReader> index_;
  format::IndexReader::Finger finger_;
};

}  // namespace cairn::client
