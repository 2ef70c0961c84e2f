// An administrator's changes of the membership, made in the catalog and then in the configuration.
#pragma once

#include "cli/common/command.hpp"
#include "client/cluster/session.hpp"

namespace cairn::cli {

class Members {
 public:
  /// `file` is cluster.toml, or for retiring also a client's. `timeout` is for a store that does not answer.
  Members(std::filesystem::path file, std::optional<Millis> timeout);

  /// As the catalog has them now.
  Membership current();
  /// What each retirement or replacement that is under way waits for.
  std::vector<std::string> changes();
  /// Brings into cluster.toml what has happened to the nodes since. Returns whether there was anything.
  bool catch_up();
  /// Returns its number. If the file already ends with that address, its table stands.
  NodeId add(const NodeConfig& node, std::optional<NodeId> replaces);
  /// Returns when they have retired, telling meanwhile what that waits for. Throws Unavailable at `deadline`.
  void retire(const std::vector<NodeId>& nodes, Instant deadline);

 private:
  std::filesystem::path file_;
  client::Session session_;
  client::Patience patience_;
};

/// Tells the reasons for a wait as they change, but not those that pass in a moment.
class Commentary {
 public:
  void note(const std::vector<std::string>& reasons);

 private:
  Instant next_ = after(2s);
  std::vector<std::string> told_;
};

/// What `cairn add` and `cairn replace` share: their last parameters, and their work.
std::vector<Parameter> with_node_parameters(std::vector<Parameter> own);
NodeId add_described_node(const Arguments& arguments, std::optional<NodeId> replaces);

}  // namespace cairn::cli
