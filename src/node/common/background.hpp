// What the drain and the repair have in common: a portion's segments, and bounded parallel work on them.
#pragma once

#include "client/segments/segment_reader.hpp"
#include "client/segments/survey.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

constexpr client::ReadMode background_read{Priority::background, false, client::ReadMode::Sharing::never};
/// A portion that meets a dead node or archive fails after this long, and the coordinator tries it again.
constexpr Millis background_patience = 2s;

/// A pack's segments come together and in order.
void visit_portion(const commit::Portion& portion, client::SegmentReader& reader,
                   const std::function<void(const format::SegmentRef&)>& visit);

/// Asks the nodes that are up what they hold of each.
void survey_segments(client::Links& links, const std::shared_ptr<const commit::ClusterMap>& map,
                     const std::vector<format::SegmentRef>& segments,
                     const std::function<void(const client::Survey::Finding&)>& visit,
                     std::span<const NodeId> copy_on = {});

/// Throws Lost if the frames are a remnant's, which must never pass for the segment. See
/// recovery/remnants.hpp.
void refuse_gaps(ByteView frames);

/// Runs jobs in the order given, within a memory budget. Different owners take turns.
class Background {
 public:
  struct Job {
    std::size_t memory_bytes = 0;
    std::function<void()> work;
  };

  Background(std::size_t memory_bytes, unsigned threads) : memory_(memory_bytes), pool_(threads) {}

  /// Returns when none is running. After a job throws, the rest are skipped and its failure is thrown.
  void run_all(const std::vector<Job>& jobs, const std::stop_token& stop, Owner owner = Owner::none);

 private:
  Budget memory_;
  Pool pool_;
};

}  // namespace cairn::node
