// Keepers asking each other for their reports.
#pragma once

#include <condition_variable>
#include <mutex>

#include "catalog/rules.hpp"
#include "net/rpc.hpp"

namespace cairn::catalog {

struct AskKeeper {
  static constexpr std::uint16_t type = 200;
  using Reply = Report;
  NodeId asker = 0;
  Incarnation incarnation = 0;  ///< Of the asker's roster.
  std::optional<NodeId> asked;  ///< A retired node's address may have gone to another, which must not answer.
};

/// `publish` is for any thread; the rest is for one.
class Survey {
 public:
  Survey(const AddressBook& book, NodeId self, net::Network& network, net::Router& router);

  /// Sets what this node answers from now on.
  void publish(const Report& report);
  /// Asks these nodes, waits briefly, and returns the latest from each node that was asked lately.
  /// Nodes that have asked this one with news of a later incarnation are asked too.
  View ask(std::set<NodeId> nodes);

 private:
  struct Contact {
    std::shared_ptr<net::Channel> channel;
    bool awaited = false;
    Instant asked;
    std::optional<Report> report;
    std::optional<Instant> silent_since;
  };
  struct Shared {
    std::mutex mutex;
    std::condition_variable answered;
    Report own;
    std::set<NodeId> with_news;
    std::map<NodeId, Contact> contacts;
  };

  void send(NodeId node);

  const AddressBook& book_;
  std::shared_ptr<const Membership> members_;
  View blank_;  ///< Of `members_`.
  NodeId self_;
  net::Network& network_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace cairn::catalog
