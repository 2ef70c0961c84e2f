// What a cluster that has just started waits for before it takes versions or names the newest.
#pragma once

#include <cstdint>
#include <string_view>

namespace cairn::commit {

enum class Holdup : std::uint8_t {
  none,
  archive,  ///< The disks are current, but another cluster may have taken over.
  // In these the disks are in doubt, so it tells nothing of any run.
  archive_on_disks,
  owner_on_disks,
  older_disks,
};

constexpr std::string_view explain(Holdup holdup) {
  switch (holdup) {
    case Holdup::none:
      break;
    case Holdup::archive:
      return "most nodes have restarted, and the cluster waits for the archive to show that no other has "
             "taken "
             "its place; bring the archive back, or go on with `cairn recover --without-archive`";
    case Holdup::archive_on_disks:
      return "most hosts have rebooted, and the cluster waits for the archive to show that their disks are "
             "not "
             "out of date; bring the archive back, or if no disk was put back to an earlier state, go on "
             "with "
             "`cairn recover --without-archive`";
    case Holdup::owner_on_disks:
      return "most hosts have rebooted, and the archive lacks the cluster's last moments, so it cannot show "
             "that their disks are not out of date; run `cairn recover --disks older` if any may have been "
             "put "
             "back to an earlier state, and otherwise `cairn recover --disks current`";
    case Holdup::older_disks:
      return "the nodes' disks are older than their hosts or the archive remember, so later commits may be "
             "missing; put the "
             "newer disks back, or accept the loss with `cairn recover --disks older`";
  }
  return {};
}

}  // namespace cairn::commit
