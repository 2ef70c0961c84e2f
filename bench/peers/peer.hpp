// What main.cpp needs from each peer's file.
//
// A file that includes a peer's header is wrapped in __has_include, so that `make lint` passes on a host
// without that package. `run.sh --lint` checks them with the packages.
#pragma once

#include <filesystem>
#include <memory>

#include "part.hpp"

namespace cairn::peers {

struct Setting {
  std::uint32_t rank = 0;
  std::uint32_t ranks = 1;
  std::filesystem::path folder;  ///< Exists, and belongs to this run.
  std::string variant;           ///< Its meaning is the peer's.
};

/// One rank's client of a peer. All ranks make each call together. Failures throw.
class Peer {
 public:
  virtual ~Peer() = default;

  /// The timed part. Once it has returned on all ranks, the version is on disk.
  virtual void write(const Part& part) = 0;
  /// Reads one copy of what the part's rank wrote.
  virtual void read(Part& part, unsigned copy) = 0;

  virtual unsigned copies() const { return 1; }
  /// Whether it stores Part::packed rather than each block under its key.
  virtual bool packs() const { return true; }
};

/// Connects. This is not timed.
std::unique_ptr<Peer> make_peer(const Setting& setting);

/// Waits for all ranks, then syncs every file and folder in Setting::folder, each rank taking some.
void sync_together(const Setting& setting);

}  // namespace cairn::peers
