// What a node serves on its HTTP port: the status page, status.json and the metrics. Each needs a credential,
// and shows only the runs that the credential may read.
#pragma once

#include "client/cluster/session.hpp"
#include "monitor/http_server.hpp"
#include "monitor/metrics.hpp"

namespace cairn::monitor {

class Site {
 public:
  struct Hooks {
    /// Must not block.
    std::function<void(std::string_view secret, const Callback<commit::Grant>&)> authenticate;
    std::function<protocol::NodeReport()> report;
  };

  /// Serves until destroyed. Throws IoError if it cannot listen.
  Site(const ClusterConfig& config, NodeId self, client::Session& session, const Metrics& metrics,
       Hooks hooks);
  ~Site();

 private:
  class Desk;
  std::shared_ptr<Desk> desk_;
  HttpServer server_;
};

/// Where a browser finds the node's page. Empty if it has none.
std::string page_url(const ClusterConfig& config, NodeId node);

}  // namespace cairn::monitor
