// Symbolic links that do not stay within a tree. A link is saved as its text, and never followed.
#pragma once

#include "files/patterns.hpp"

namespace cairn::files {

struct LinkSurvey {
  /// The links to files or folders outside, whose data the tree lacks. Each is a line for a message.
  std::vector<std::string> outside;
  /// By their places among the entries, the links that lead into the tree by way of its own name. Each has a
  /// text that leads to the same thing wherever the tree is.
  std::map<std::size_t, std::string> relative;
};

/// Looks at the links among the entries, but for those that `kept` matches.
LinkSurvey survey_links(Folder& folder, const std::vector<Entry>& entries, const Patterns& kept);

}  // namespace cairn::files
