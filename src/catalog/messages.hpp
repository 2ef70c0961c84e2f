// What a proposer asks of a replica, and the one kind of answer. docs/internals/catalog.md has the protocol.
#pragma once

#include <variant>
#include <vector>

#include "base/liveness.hpp"
#include "catalog/head.hpp"
#include "catalog/records.hpp"

namespace cairn::catalog {

/// Random for each opening of a node's store. A node remembers all that it has stored in one life.
using Life = std::pair<std::uint64_t, std::uint64_t>;

struct Write {
  Stamp previous;
  Head head;
  std::vector<Change> changes;
};

/// An unfinished copy holds the records of that state whose keys are below `key`.
struct CopyPosition {
  Stamp stamp;
  std::string key;

  bool operator==(const CopyPosition&) const = default;
};

struct Page {
  std::vector<Change> records;
  std::optional<std::string> next;  ///< The first key that is left out.
};

/// Refused by a node that has just heard from another coordinator. Any life may answer it.
struct Poll {};

struct Promise {
  Ballot ballot;
  Ballot polled;  ///< Refused unless the node's promise is still this one.
  bool send_history = false;
};

/// Every write from the node's exact stamp to the latest.
struct Append {
  Ballot ballot;
  std::vector<Write> writes;
};

/// Takes a copy from one position to the next, which is in the state `head`.
struct Copy {
  Ballot ballot;
  std::optional<CopyPosition> from;  ///< Empty to begin anew.
  Head head;
  Page page;
};

/// Asks whether the ballot still stands. It is also the coordinator's heartbeat.
struct Check {
  Ballot ballot;
  Head note;
  bool full_strength = false;
};

/// The coordinator has resigned.
struct Release {
  std::optional<NodeId> successor;  ///< The others let it stand first.
};

struct Found {
  Head first;
};

struct Read {
  std::string from;
};

/// The coordinator or candidate that a node heard from last.
struct Heard {
  NodeId node = 0;
  Millis silence{0};
  bool full_strength = false;
  Signs signs;
};

struct Reply {
  bool granted = false;
  Life life;
  Durable state;
  bool steady = false;  ///< It has stored a write in this life.
  bool proven = false;  ///< It has stored a write or a note in this life, so an old disk no longer matters.
  std::optional<Heard> heard;
  std::optional<CopyPosition> copied;
  Page page;                        ///< For Read. It is of the state `state.head`.
  std::vector<Write> history;       ///< For a Promise that asked.
  std::optional<Stamp> remembered;  ///< See Remembered::stored.
};

struct Request {
  static constexpr std::uint16_t type = 210;
  using Reply = catalog::Reply;
  using Body = std::variant<Poll, Promise, Append, Copy, Check, Release, Found, Read>;
  NodeId from = 0;
  NodeId to = 0;
  Life life;  ///< Any other life refuses it.
  Body body;
};

}  // namespace cairn::catalog
