#include <cstdlib>

#include "base/interrupt.hpp"
#include "base/units.hpp"
#include "client/api/run_handle.hpp"
#include "client/protocol.hpp"
#include "commit/validate.hpp"

namespace cairn {
namespace {

void add_health(client::Context& context, ClusterStatus& status) {
  auto answer = attempt([&] { return context.session.ask(commit::query::Health{}, {1s}); });
  if (!answer.ok()) return status.problems.push_back(answer.failure().message);
  const commit::Health& health = answer.value().health;
  status.open_versions = health.open_versions;
  status.unpersisted_versions = health.unpersisted_versions;
  status.drain_backlog_bytes = health.drain_backlog_bytes;
  status.versions_awaiting_repair = health.versions_awaiting_repair;
  const auto map = context.session.links.map();
  status.coordinator = map->coordinator;
  for (const NodeStatus& node : status.nodes) {
    if (node.serving && !map->up(node.node))
      status.problems.push_back(fmt::format("node {} is not yet back", node.node));
  }
  if (health.versions_awaiting_repair > 0) {
    status.problems.push_back(fmt::format("{} versions await repair", health.versions_awaiting_repair));
  }
  status.healthy = status.problems.empty();
  status.problems.insert(status.problems.end(), health.problems.begin(), health.problems.end());
}

ClientConfig find_config(const StoreOptions& options) {
  if (!options.archive.empty()) return {.archive = find_archive(options.archive)};
  const char* variable = std::getenv("CAIRN_CONFIG");
  const std::string file = options.config.empty() && variable != nullptr ? variable : options.config;
  if (file.empty())
    fail(Errc::invalid, "no configuration: set CAIRN_CONFIG to the cluster's client.toml, or pass its path");
  return load_client_config(file);
}

}  // namespace

Store Store::connect(const StoreOptions& options) {
  if (options.memory_bytes < limits::min_client_memory_bytes) {
    fail(Errc::invalid, "the client's memory must be at least {}",
         format_size(limits::min_client_memory_bytes));
  }
  return Store(std::make_shared<client::Context>(find_config(options), options));
}

Run Store::run(const std::string& name) const {
  commit::check_run_name(name);
  return Run(std::make_shared<client::RunHandle>(context_, name));
}

std::vector<std::string> Store::runs() const {
  std::vector<std::string> names;
  for (;;) {
    const auto page = context_->ask(commit::query::Runs{names.empty() ? "" : names.back()}).runs;
    if (page.empty()) return names;
    names.insert(names.end(), page.begin(), page.end());
  }
}

namespace {

ClusterStatus survey(client::Context& context) {
  client::Links& links = context.session.links;
  NodeId next = 0;
  ClusterStatus status;
  bool any_in_touch = false;
  bool full_strength = true;
  for (auto& reply : links.ask_all(protocol::GetStatus{}, {2s, 1s})) {
    const NodeId number = next++;
    if (reply.code() == Errc::refused) raise(reply.failure());
    if (reply.code() == Errc::not_found) continue;
    NodeStatus node = reply.ok() ? reply.value().status : NodeStatus{.problem = reply.failure().message};
    node.node = number;
    node.address = to_string(links.address(node.node));
    node.reachable = reply.ok();
    if (!node.serving)
      status.problems.push_back(fmt::format("node {} is not serving: {}", node.node, node.problem));
    any_in_touch |= reply.ok() && reply.value().in_touch;
    full_strength &= !reply.ok() || reply.value().catalog_full_strength;
    status.nodes.push_back(std::move(node));
  }
  if (!any_in_touch) return status;
  if (!full_strength) status.problems.emplace_back("the catalog is not at full strength");
  add_health(context, status);
  return status;
}

}  // namespace

ClusterStatus Store::status() const {
  context_->session.require_cluster("a status");
  // The coordinator's answer may show that the nodes are not those that were asked.
  for (AddressBook& book = context_->session.links.book();;) {
    const std::vector<NodeId> asked = present_nodes(*book.read());
    ClusterStatus status = survey(*context_);
    if (asked == present_nodes(*book.read())) return status;
  }
}

RecoverReport Store::recover() const {
  context_->session.require_cluster("recovering");
  // Two recoveries at once would fight, so every client tries the nodes in the same order.
  client::Links& links = context_->session.links;
  client::Retry retry(context_->patience());
  for (NodeId node = 0;; node = (node + 1) % links.size()) {
    if (links.book().at(node).retired()) continue;
    auto reply = await(links.start(node, client::Lane::small, protocol::Recover{}, {.silence = 2s}));
    if (reply.ok()) return reply.value();
    retry.again(reply.failure());
  }
}

}  // namespace cairn
