#include "cluster.hpp"

#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

namespace cairn::catalog {

namespace fs = std::filesystem;

void await(const std::function<bool()>& condition, std::source_location where) {
  const Instant deadline = after(90s);
  while (!condition()) {
    if (Clock::now() > deadline)
      fail(Errc::io, "the wait at {}:{} never ended", where.file_name(), where.line());
    std::this_thread::sleep_for(5ms);
  }
}

void persevere(const std::function<void()>& work, std::source_location where) {
  await(
      [&] {
        try {
          work();
          return true;
        } catch (const Unavailable&) {
          return false;
        }
      },
      where);
}

Site::Site(std::uint32_t nodes) : root_(fs::temp_directory_path() / ("cairn-catalog-" + random_token(6))) {
  config.secret = random_token(16);
  config.replace_after = 1h;
  for (NodeId node = 0; node < nodes; ++node) {
    config.nodes.push_back(
        {{"127.0.0.1", reserve_port()}, reserve_port(), reserve_port(), root_ / std::to_string(node)});
    fs::create_directories(config.nodes.back().folder);
  }
}

Site::~Site() { fs::remove_all(root_); }

void Site::wipe(NodeId node) const { fs::remove_all(config.nodes[node].folder / "catalog"); }

void Site::copy_disk(NodeId node) const {
  const fs::path& folder = config.nodes[node].folder;
  fs::remove_all(folder / "copy");
  fs::copy(folder / "catalog", folder / "copy", fs::copy_options::recursive);
}

void Site::roll_back(NodeId node) const {
  wipe(node);
  fs::rename(config.nodes[node].folder / "copy", config.nodes[node].folder / "catalog");
}

struct Cluster::Node {
  Node(Cluster& cluster, NodeId self)
      : network(cluster.config.secret, 1),
        keeper(cluster.config, cluster.book(), self, network, router,
               [&cluster] { return cluster.archive_is_new.load(); }) {
    const auto route = [this](const auto& peer, net::Incoming in, net::Respond respond) {
      router.route(peer, std::move(in), std::move(respond));
    };
    network.listen(cluster.config.nodes[self].address, {.on_message = route});
    keeper.start();
  }
  ~Node() { network.stop(); }

  net::Network network;
  net::Router router;
  Keeper keeper;
};

Cluster::Cluster(std::uint32_t nodes) : Site(nodes) {}
Cluster::~Cluster() { stop_all(); }

void Cluster::start(NodeId node) { nodes_[node] = std::make_unique<Node>(*this, node); }

void Cluster::start(std::initializer_list<NodeId> nodes) {
  for (const NodeId node : nodes) start(node);
}

void Cluster::start_all() {
  for (NodeId node = 0; node < config.nodes.size(); ++node) start(node);
}

void Cluster::stop(NodeId node) { nodes_.erase(node); }

void Cluster::stop_all() {
  for (const auto& [id, node] : nodes_) signal_member(id, SIGSTOP);
  std::vector<std::jthread> stoppers;
  stoppers.reserve(nodes_.size());
  for (auto& [id, node] : nodes_) stoppers.emplace_back([&node] { node.reset(); });
  stoppers.clear();
  nodes_.clear();
}

void Cluster::found() {
  start_all();
  await_full_strength();
  archive_is_new = false;
}

Keeper& Cluster::keeper(NodeId node) { return nodes_.at(node)->keeper; }

pid_t Cluster::member_process(NodeId node) const {
  const std::string flag = "--data-dir=" + (config.nodes[node].folder / "").string();
  for (const auto& thread : fs::directory_iterator("/proc/self/task")) {
    std::ifstream children(thread.path() / "children");
    for (pid_t child = 0; children >> child;) {
      std::string command;
      std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", child)), command);
      if (command.find(flag) != std::string::npos) return child;
    }
  }
  return 0;
}

void Cluster::signal_member(NodeId node, int signal) const {
  if (const pid_t process = member_process(node)) kill(process, signal);
}

void Cluster::await_full_strength(std::source_location where) {
  await(
      [&] {
        return std::ranges::all_of(
            nodes_, [](const auto& entry) { return entry.second->keeper.status().full_strength; });
      },
      where);
}

std::pair<std::unique_ptr<Catalog>, Records> Cluster::claim(NodeId node) {
  auto catalog = keeper(node).open();
  Office seen;
  Records records;
  persevere([&] { seen = catalog->office({}); });
  persevere([&] { records = catalog->claim(seen, {}).second; });
  return {std::move(catalog), std::move(records)};
}

void Cluster::put(NodeId node, const std::string& key, const std::string& value) {
  const auto catalog = claim(node).first;
  persevere([&] { catalog->write({{key, value}}, {}); });
}

}  // namespace cairn::catalog
