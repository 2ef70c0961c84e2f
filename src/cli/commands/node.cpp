#include "node/node.hpp"

#include <netdb.h>
#include <semaphore.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/file.hpp"
#include "cli/common/command.hpp"
#include "monitor/log.hpp"

namespace cairn::cli {
namespace {

/// Whether the name stands for an address that this host can listen on.
bool is_this_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &found) != 0) return false;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  for (const addrinfo* address = found; address != nullptr; address = address->ai_next) {
    const Descriptor probe(socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (probe && bind(probe.get(), address->ai_addr, address->ai_addrlen) == 0) return true;
  }
  return false;
}

NodeId node_of_this_host(const ClusterConfig& config) {
  std::optional<NodeId> match;
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    if (config.nodes[node].retired || std::ranges::none_of(config.nodes[node].address.hosts(), is_this_host))
      continue;
    if (match) fail(Errc::invalid, "nodes {} and {} are both on this host; choose with --node", *match, node);
    match = node;
  }
  if (!match) {
    fail(Errc::invalid,
         "no node in the configuration has an address of this host; if the host is new, copy the file that "
         "`cairn add` or `cairn replace` changed, and otherwise check what its name resolves to here");
  }
  return *match;
}

/// Posted by the first SIGTERM or SIGINT. A handler is used because children would inherit a blocked mask.
sem_t stop_signalled;

void catch_stop_signals() {
  sem_init(&stop_signalled, 0, 0);
  struct sigaction action{};
  action.sa_handler = [](int) { sem_post(&stop_signalled); };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (const int signal : {SIGTERM, SIGINT}) sigaction(signal, &action, nullptr);
}

void run_node(const Arguments& arguments) {
  const auto chosen = arguments.small_number("--node");
  const ClusterConfig config = load_cluster_config(arguments.config_file());
  const NodeId self = chosen ? *chosen : node_of_this_host(config);
  if (self >= config.nodes.size()) {
    fail(Errc::invalid, "there is no node {}; the nodes are 0 to {}", self, config.nodes.size() - 1);
  }
  if (config.nodes[self].retired)
    fail(Errc::refused, "node {} has retired; `cairn add` gives its host a new number", self);

  monitor::start_log(self);
  catch_stop_signals();
  std::stop_source stop;
  const std::jthread listener([&](const std::stop_token& finished) {
    const std::stop_callback wake(finished, [] { sem_post(&stop_signalled); });
    TEMP_FAILURE_RETRY(sem_wait(&stop_signalled));
    stop.request_stop();
  });
  node::serve(config, self, stop.get_token());
}

}  // namespace

Command node_command() {
  return {"node",
          "Run one buffer node until SIGTERM or SIGINT",
          {{"--node I", "Its number in cluster.toml [the one with this host's address]"}},
          {"cairn node --config /etc/cairn/cluster.toml"},
          run_node};
}

}  // namespace cairn::cli
