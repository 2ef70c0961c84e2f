// Finds out which paths to a server work, by dialling them.
#pragma once

#include "net/paths.hpp"
#include "net/tcp.hpp"

namespace cairn::net {

struct Winner {
  Path path;
  std::unique_ptr<Stream> stream;
};

/// Dials one of `runners` after another, each with a head start, until one answers or all have failed. It
/// tells `paths` how each fares, even after `done`. The rules for threads and the result are those of `dial`.
[[nodiscard]] std::shared_ptr<void> race(Loop& loop, std::shared_ptr<Paths> paths, std::vector<Path> runners,
                                         std::uint16_t port, std::uint8_t point, Callback<Winner> done);

}  // namespace cairn::net
