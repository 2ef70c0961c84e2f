// The archive that a recovery's own is a copy of. Unless it is taken over too, the old hosts would serve from
// it beside the new ones.
#pragma once

#include "archive/takeover.hpp"

namespace cairn::node {

/// A copy's counter names the original, but anybody may have written that. So the keys go only to the
/// endpoint of `own`, and there is no way to an original at another.
std::optional<ArchiveConfig> way_to_original(const archive::Counter& counter, const ArchiveConfig& own);

class Original {
 public:
  /// Claims it, if there is one and it answers. `reserved` is the recovery's number in its own archive.
  /// A `trial` claims nothing, and is refused unless its archive may be a copy.
  /// All methods throw as Takeover does.
  Original(archive::Archive& copy, const ArchiveConfig& config, Incarnation reserved, bool trial,
           const archive::Patience& patience);
  /// Makes a claim void that has not won.
  ~Original();
  Original(const Original&) = delete;
  Original& operator=(const Original&) = delete;

  /// As archive::Takeover's. The wait ends with demand_holder_is_gone.
  void wait(Millis least, const std::set<Address>& own, bool even_if_paused,
            const archive::Patience& patience) const;
  void win(const archive::Patience& patience);
  /// What the user must know of it, if there is one.
  const std::string& report() const { return report_; }
  /// Adds to a refusal what the user can do about it, if there is one.
  void explain(const std::function<void()>& step) const;

 private:
  std::string url_;  ///< As it may be shown.
  std::string report_;
  std::unique_ptr<archive::Archive> archive_;
  Incarnation claim_ = 0;
  std::optional<archive::Takeover> takeover_;
};

}  // namespace cairn::node
