// A buffer that lives as long as one job.
#pragma once

#include "cli/job/claim.hpp"
#include "cli/job/crew.hpp"
#include "cli/job/layout.hpp"
#include "cli/job/scratch.hpp"
#include "cli/job/signals.hpp"
#include "client/cluster/session.hpp"

namespace cairn::cli::job {

struct Request {
  ClusterConfig fresh;  ///< Without its nodes.
  Allocation allocation;
  Terms terms;
  Wishes wishes;
  std::string folder;  ///< These two are as in an Invitation.
  std::string interface;
};

/// Use it on the thread that made it, but for `session`.
class JobBuffer {
 public:
  /// Returns when it serves. Until `close` has succeeded, its end is like a killed job's. With no `crew`, it
  /// launches one.
  JobBuffer(Request request, const Signals& signals, std::unique_ptr<Crew> crew = {});

  std::filesystem::path client_file() const;
  client::Session& session() { return *session_; }
  Crew& crew() { return *crew_; }
  /// Says which hosts and nodes have died since the last call.
  Crew::Roll call_roll();

  /// Returns once the archive has everything. It throws Unavailable if that can no longer happen, or at the
  /// user's second Ctrl-C, and then names what is lost. `is_late` says whether time has become short.
  void close(const std::function<bool()>& is_late);

 private:
  /// Deletes the folder when it ends.
  struct SharedFolder {
    SharedFolder(const ArchiveConfig& archive, Incarnation incarnation, bool brief);
    SharedFolder(const SharedFolder&) = delete;
    ~SharedFolder();
    std::optional<Scratch> local;
    std::filesystem::path path;
  };

  ClusterConfig configure(const Layout& layout);
  void launch_crew();
  void await_service(std::size_t nodes);
  void await_nodes(std::size_t count);
  void await_archive(const std::function<bool()>& is_late);

  const Request request_;
  const Signals& signals_;
  Claim claim_;
  SharedFolder shared_;
  std::unique_ptr<Crew> crew_;
  std::optional<client::Session> session_;
  std::set<std::string> told_dead_;
  std::set<NodeId> told_ended_;
};

}  // namespace cairn::cli::job
