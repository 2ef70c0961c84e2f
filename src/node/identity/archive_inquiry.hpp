// Asks the archive about a starting node's folders, again and again until it can tell.
#pragma once

#include "archive/archive.hpp"
#include "base/threads.hpp"
#include "commit/protocol/records.hpp"
#include "node/identity/cluster_name.hpp"
#include "node/identity/start_rule.hpp"

namespace cairn::node {

class ArchiveInquiry {
 public:
  struct Answer {
    ArchiveSays says = ArchiveSays::nothing;
    std::string detail;  ///< Why it says nothing, or the place that is a stranger's.
  };

  /// With no names, it asks about a blank folder. `ancestors` are those of the folder's catalog. Throws for a
  /// setting that can never work.
  ArchiveInquiry(const ClusterConfig& config, FolderNames names, commit::Ancestors ancestors);

  /// The latest. In its first moments, it waits for one.
  Answer answer(const std::stop_token& stop);
  /// A directory may hang, so this does not wait, though the destructor does.
  void end() { asker_.request_stop(); }

 private:
  void run(const std::stop_token& stop);
  Answer ask(const std::stop_token& stop);

  const std::string& line_;
  const FolderNames names_;
  const commit::Ancestors ancestors_;
  const std::unique_ptr<archive::Archive> archive_;
  const Instant lead_ends_;
  std::mutex mutex_;
  std::condition_variable_any answered_;
  std::optional<Answer> answer_;
  std::jthread asker_;
};

}  // namespace cairn::node
