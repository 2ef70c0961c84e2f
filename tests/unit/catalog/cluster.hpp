// Keepers with real etcd processes, on loopback.
#pragma once

#include <gtest/gtest.h>
#include <list>

#include <atomic>
#include <source_location>

#include "base/file.hpp"
#include "catalog/folder.hpp"
#include "catalog/keeper.hpp"
#include "unit/reserved_port.hpp"

namespace cairn::catalog {

using Records = std::map<std::string, std::string>;

/// Waits generously for the condition. Throws, naming the caller's line, if it never holds.
void await(const std::function<bool()>& condition,
           std::source_location where = std::source_location::current());

/// Repeats the work while it throws Unavailable.
void persevere(const std::function<void()>& work,
               std::source_location where = std::source_location::current());

/// A configuration with free ports and folders of its own, which last as long as it does.
class Site {
 public:
  explicit Site(std::uint32_t nodes);
  ~Site();

  void wipe(NodeId node) const;
  /// The node must be stopped for both.
  void copy_disk(NodeId node) const;
  void roll_back(NodeId node) const;

  /// Of the configuration as it is now. It lasts as long as the site.
  const AddressBook& book() const { return books_.emplace_back(membership_of(config.nodes)); }

  ClusterConfig config;

 private:
  std::uint16_t reserve_port() { return ports_.emplace_back().number(); }

  std::filesystem::path root_;
  mutable std::list<AddressBook> books_;
  std::vector<ReservedPort> ports_;
};

class Cluster : public Site {
 public:
  /// No node runs yet.
  explicit Cluster(std::uint32_t nodes);
  ~Cluster();

  void start(NodeId node);
  void start(std::initializer_list<NodeId> nodes);
  void start_all();
  /// Kills the node's member as a crash would.
  void stop(NodeId node);
  /// Kills all the members first, so that none sees the others go.
  void stop_all();
  /// Starts every node and waits for full strength. The archive then counts as used.
  void found();

  Keeper& keeper(NodeId node);
  KeeperStatus status(NodeId node) { return keeper(node).status(); }
  Memory memory(NodeId node) const { return Folder(config.nodes[node].folder).load(); }
  /// The process ID of the node's etcd, or 0.
  pid_t member_process(NodeId node) const;
  void signal_member(NodeId node, int signal) const;

  /// Waits until every running node reports it.
  void await_full_strength(std::source_location where = std::source_location::current());
  /// Takes the next term on this node. The handle must go before the node stops.
  std::pair<std::unique_ptr<Catalog>, Records> claim(NodeId node);
  void put(NodeId node, const std::string& key, const std::string& value);
  Records records(NodeId node) { return claim(node).second; }

  std::atomic<bool> archive_is_new = true;

 private:
  struct Node;
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
};

}  // namespace cairn::catalog
