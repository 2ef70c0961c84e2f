// Catalogs with real stores and connections, on loopback.
#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <source_location>

#include "catalog/catalog.hpp"
#include "unit/reserved_port.hpp"

namespace cairn::catalog {

/// Waits generously for the condition. Throws, naming the caller's line, if it never holds.
void await(const std::function<bool()>& condition,
           std::source_location where = std::source_location::current());

/// A folder that lasts as long as this does.
struct Scratch {
  Scratch();
  ~Scratch() { std::filesystem::remove_all(path); }

  std::filesystem::path path;
};

class Cluster {
 public:
  /// No node runs yet.
  explicit Cluster(std::uint32_t nodes);
  ~Cluster();

  void start(std::initializer_list<NodeId> nodes);
  void start_all();
  /// It tells no one, as in a crash.
  void stop(std::initializer_list<NodeId> nodes);
  void stop_all();
  /// Starts every node and waits for full strength. The archive then counts as used.
  void found();

  /// The node must be stopped for these.
  void wipe(NodeId node) const;
  void copy_disk(NodeId node) const;
  void roll_back(NodeId node) const;

  Catalog& at(NodeId node);
  CatalogStatus status(NodeId node) { return at(node).status(); }
  /// Waits until every running node reports it, and is proven.
  void await_full_strength(std::source_location where = std::source_location::current());
  /// Waits for a node to hold a term.
  NodeId leader(std::source_location where = std::source_location::current());
  /// These go on through changes of the leader.
  void write(const std::vector<Change>& changes);
  Records records();

  void set_archive(std::optional<ArchiveState> state);

  ClusterConfig config;

 private:
  struct Node;
  Scratch root_;
  std::vector<ReservedPort> ports_;
  std::mutex mutex_;
  std::optional<ArchiveState> archive_ = ArchiveState{.unused = true};  ///< Empty while it is down.
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
};

}  // namespace cairn::catalog
