#include "cluster.hpp"

#include <algorithm>

namespace cairn::catalog {

namespace fs = std::filesystem;

void await(const std::function<bool()>& condition, std::source_location where) {
  for (const Instant end = after(90s); !condition(); std::this_thread::sleep_for(2ms)) {
    if (Clock::now() > end) fail(Errc::io, "{}:{}: waited in vain", where.file_name(), where.line());
  }
}

Scratch::Scratch() : path(fs::temp_directory_path() / ("cairn-catalog-" + random_token(8))) {
  fs::create_directory(path);
}

struct Cluster::Node {
  Node(const ClusterConfig& config, NodeId self, AskArchive ask_archive)
      : book(membership_of(config.nodes)),
        server(config.secret, 2, config.tls),
        client(config.secret, 2, config.tls),
        catalog(config, book, self, client, router, std::move(ask_archive)) {
    server.listen(config.nodes[self].address, {.on_message = std::bind_front(&net::Router::route, &router)});
    catalog.start();
  }
  ~Node() { disconnect(); }

  void disconnect() {
    server.stop();
    client.stop();
  }

  AddressBook book;
  net::Router router;
  net::Network server;
  net::Network client;
  Catalog catalog;
};

Cluster::Cluster(std::uint32_t nodes) : ports_(nodes) {
  config.secret = random_token(16);
  for (NodeId node = 0; node < nodes; ++node) {
    config.nodes.push_back(
        {.address = {"127.0.0.1", ports_[node].number()}, .folder = root_.path / std::to_string(node)});
  }
}

Cluster::~Cluster() { stop_all(); }

void Cluster::start(std::initializer_list<NodeId> nodes) {
  for (const NodeId node : nodes) {
    nodes_[node] = std::make_unique<Node>(config, node, [this](const ArchiveQuestion&) {
      const std::lock_guard lock(mutex_);
      if (!archive_) fail(Errc::unavailable, "the archive is down");
      return *archive_;
    });
  }
}

void Cluster::start_all() {
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    if (!nodes_.contains(node)) start({node});
  }
}

void Cluster::stop(std::initializer_list<NodeId> nodes) {
  for (const NodeId node : nodes) nodes_.at(node)->disconnect();
  for (const NodeId node : nodes) nodes_.erase(node);
}

void Cluster::stop_all() {
  for (const auto& [id, node] : nodes_) node->disconnect();
  nodes_.clear();
}

void Cluster::found() {
  start_all();
  await_full_strength();
  set_archive(ArchiveState{.incarnation = 1});
}

void Cluster::wipe(NodeId node) const { fs::remove_all(config.nodes[node].folder); }

void Cluster::copy_disk(NodeId node) const {
  fs::copy(config.nodes[node].folder, root_.path / fmt::format("old-{}", node), fs::copy_options::recursive);
}

void Cluster::roll_back(NodeId node) const {
  wipe(node);
  fs::rename(root_.path / fmt::format("old-{}", node), config.nodes[node].folder);
}

Catalog& Cluster::at(NodeId node) { return nodes_.at(node)->catalog; }

void Cluster::await_full_strength(std::source_location where) {
  const auto strong = [](const auto& entry) {
    const CatalogStatus status = entry.second->catalog.status();
    return status.full_strength && status.proven;
  };
  await([&] { return std::ranges::all_of(nodes_, strong); }, where);
}

NodeId Cluster::leader(std::source_location where) {
  auto found = nodes_.end();
  const auto leads = [](const auto& entry) { return entry.second->catalog.await_claim(0ms, {}).has_value(); };
  await([&] { return (found = std::ranges::find_if(nodes_, leads)) != nodes_.end(); }, where);
  return found->first;
}

void Cluster::write(const std::vector<Change>& changes) {
  await([&] { return attempt([&] { at(leader()).write(changes, {}); }).ok(); });
}

Records Cluster::records() {
  Records records;
  await([&] { return attempt([&] { records = at(leader()).load({}); }).ok(); });
  return records;
}

void Cluster::set_archive(std::optional<ArchiveState> state) {
  const std::lock_guard lock(mutex_);
  archive_ = state;
}

}  // namespace cairn::catalog
