// The patterns of --exclude and --keep, in the spellings that tar, rsync and git have taught.
#pragma once

#include "client/tree/tree.hpp"
#include "files/folder.hpp"

namespace cairn::files {

class Patterns {
 public:
  /// `folder` is the tree's top, with which a typed pattern may start. `others` match too.
  Patterns(const std::vector<std::string>& typed, const std::string& folder,
           std::vector<Pattern> others = {});

  bool match(Folder& folder, const std::string& path);
  const std::vector<Pattern>& all() const { return patterns_; }
  /// The typed patterns that have matched nothing so far.
  std::vector<std::string> unused() const;

 private:
  std::vector<Pattern> patterns_;
  std::vector<std::string> typed_as_;  ///< For each of the patterns. One spelling may have several.
  std::map<std::string, bool> used_;
};

}  // namespace cairn::files
