// The same map goes to a thousand nodes, and from each to its ranks. It is copied and encoded only once.
#pragma once

#include <memory>
#include <mutex>

#include "commit/protocol/cluster_map.hpp"

namespace cairn::commit {

/// On the wire it is a ClusterMap.
class SharedMap {
 public:
  SharedMap(ClusterMap map = {})  // NOLINT(google-explicit-constructor)
      : both_(std::make_shared<Both>()) {
    both_->map = std::move(map);
  }

  const ClusterMap& get() const { return both_->map; }
  /// One that has come over the wire is not copied.
  ClusterMap take() && { return both_.use_count() == 1 ? std::move(both_->map) : ClusterMap(get()); }

  const std::string& encoded() const {
    std::call_once(both_->encoding, [this] { both_->bytes = serial::encode(get()); });
    return both_->bytes;
  }
  void decode(serial::Reader& in) {
    both_ = std::make_shared<Both>();
    serial::get(in, both_->map);
  }

 private:
  struct Both {
    ClusterMap map;
    std::once_flag encoding;
    std::string bytes;
  };

  std::shared_ptr<Both> both_;
};

/// Keeps the results of ClusterMap::news_for until the map's stamp changes.
class MapNews {
 public:
  SharedMap operator()(const ClusterMap& map, const MapStamp& known) {
    std::optional<SharedMap>& kept = known.groups == map.stamp.groups ? short_ : whole_;
    if (!kept || kept->get().stamp != map.stamp) kept = map.news_for(known);
    return *kept;
  }

 private:
  std::optional<SharedMap> short_;
  std::optional<SharedMap> whole_;
};

}  // namespace cairn::commit
