// The patterns of --exclude, --keep and --keep-link, in the spellings that tar, rsync and git have taught.
#pragma once

#include <set>

#include "client/tree/tree.hpp"
#include "files/folder.hpp"

namespace cairn::files {

class Patterns {
 public:
  /// `folder` is the tree's top, into which a pattern may lead that starts with / or ../. `others` match too.
  Patterns(const std::vector<std::string>& typed, const std::string& folder,
           std::vector<Pattern> others = {});

  /// Throws Invalid if none matches, but one may have been meant to.
  bool match(Folder& folder, const std::string& path) const;
  /// The same, and notes which patterns have matched.
  bool match_and_note(Folder& folder, const std::string& path);
  const std::vector<Pattern>& all() const { return patterns_; }
  /// The typed patterns without a wildcard of which no match has been noted.
  const std::set<std::string>& unmatched_names() const { return unmatched_names_; }

 private:
  void check_no_doubt(Folder& folder, const std::string& path) const;

  std::vector<Pattern> patterns_;
  std::vector<std::string> typed_as_;  ///< For each of the patterns.
  /// Typed patterns that may have been meant as paths from the working folder, each with that meaning.
  std::vector<std::pair<std::string, Pattern>> doubts_;
  std::set<std::string> unmatched_names_;
};

}  // namespace cairn::files
