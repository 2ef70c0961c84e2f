// The coordinator's records, in etcd. Nothing is returned or confirmed here until so many members have
// it on disk that no one disk going back in time can undo it.
#pragma once

#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace cairn::catalog {

/// Who coordinates. Before anyone has, the term is the incarnation << 32, with no node.
struct Office {
  Term term = 0;
  std::optional<NodeId> node;
  Incarnation incarnation = 0;
};

struct Change {
  std::string key;
  std::optional<std::string> value;  ///< Empty to delete.
};

/// Blocking, and for one thread at a time. Methods throw Refused when a later term exists, and
/// Unavailable when the catalog cannot answer for a couple of seconds or `stop` is requested.
class Catalog {
 public:
  virtual ~Catalog() = default;

  /// The office as it stands now. It is a hint for claim, and may not yet be on enough disks.
  virtual Office office(std::stop_token stop) = 0;
  /// Every record, without a claim. They need not be guarded, nor of one moment. Throws Refused if the
  /// catalog has a newer format.
  virtual std::map<std::string, std::string> peek(std::stop_token stop) = 0;
  /// Takes the term after `seen.term` for this node, unless another has. Returns it with every record.
  virtual std::pair<Office, std::map<std::string, std::string>> claim(const Office& seen,
                                                                      std::stop_token stop) = 0;

  /// Applies the changes, in order, if this node still holds the term that it claimed. Up to
  /// atomic_changes are applied all or nothing; a longer list may be cut after any of them. After
  /// Unavailable the changes may have landed, and the only write allowed is the same one again.
  virtual void write(const std::vector<Change>& changes, std::stop_token stop) = 0;
  /// Returns only if this node held its term at some moment after the call began.
  virtual void confirm(std::stop_token stop) = 0;
};

constexpr std::size_t atomic_changes = 100;
/// The keys and values of that many changes together. More is Invalid.
constexpr std::size_t atomic_bytes = std::size_t{8} << 20;

}  // namespace cairn::catalog
