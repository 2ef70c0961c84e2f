// The coordinator's one thread would need seconds for the requests of a large meeting. So each node gathers
// its ranks' for a moment, and passes on those that are alike as one. See journal/restart-meeting.md.
#pragma once

#include "commit/protocol/queries.hpp"

namespace cairn::commit {

/// Whether it is for a meeting so large that each of these nodes passes on many such requests.
bool is_from_crowd(const Ask& ask, std::size_t nodes);

class Crowd {
 public:
  /// The answer to it is the answer to each of its parts.
  struct Joint {
    Ask ask;
    std::vector<Callback<Answer>> replies;
  };

  bool empty() const { return joints_.empty(); }
  /// For a query::Meet. Throws Invalid, so that a wrong one fails alone.
  void add(Ask ask, Callback<Answer> reply);
  std::vector<Joint> take();

 private:
  /// By what their parts have in common. Until one is taken, all its ranks are among the `others`.
  std::map<std::string, Joint> joints_;
};

}  // namespace cairn::commit
