// Simulates nodes that upload to an archive of unequal servers, and counts those that are taken for slow.
#include <gtest/gtest.h>

#include <random>

#include "archive/archive.hpp"
#include "commit/core/slow_nodes.hpp"
#include "commit/protocol/drain_share.hpp"
#include "node/common/transfer_window.hpp"
#include "node/pace/pace_record.hpp"

namespace cairn::node {
namespace {

/// Each server shares its rate equally among its uploads, and a pack's server is a matter of chance.
class UnevenArchive {
 public:
  static constexpr std::uint64_t sound_bytes_per_s = 100'000'000;

  UnevenArchive(std::uint64_t pack_bytes, std::uint64_t slowest_bytes_per_s, std::uint64_t seed)
      : pack_bytes_(pack_bytes), random_(seed) {
    servers_[0].bytes_per_s = slowest_bytes_per_s;
  }

  void deal(std::uint64_t share_bytes) {
    for (Sender& node : nodes_) node.queued += share_bytes / pack_bytes_;
  }
  void cap(NodeId node, std::uint64_t bytes_per_s) { nodes_.at(node).bytes_per_s = bytes_per_s; }

  /// The nodes that trickled at any moment.
  std::set<NodeId> run_for(Millis time) {
    std::set<NodeId> slow;
    for (; time > 0ms; time -= PaceRecord::period) {
      now_ += PaceRecord::period;
      commit::LiveFacts facts;
      for (Sender& node : nodes_) {
        send(node);
        facts.push_back(&node.facts);
      }
      for (const auto& [way, usual] : commit::usual_paces(facts)) {
        for (NodeId id = 0; id < nodes_.size(); ++id) {
          if (nodes_[id].record.trickles(usual)) slow.insert(id);
        }
      }
    }
    return slow;
  }

  std::uint64_t proxy_bytes = 0;  ///< It takes so many of each upload ahead of the server.

 private:
  struct Server {
    std::uint64_t bytes_per_s = sound_bytes_per_s;
    std::uint64_t uploads = 0;
  };
  struct Upload {
    Server* server = nullptr;
    std::uint64_t left = 0;
    TransferWindow::Running seen;
    std::uint64_t gauged = 0;
  };
  struct Sender {
    std::uint64_t bytes_per_s = UINT64_MAX;
    std::uint64_t queued = 0;
    std::vector<Upload> uploads;
    Gauge::Reading reading;
    PaceRecord record;
    commit::NodeFacts facts;
  };

  Upload next_upload() {
    Server& server = servers_.at(random_() % servers_.size());
    ++server.uploads;
    const std::uint64_t size = pack_bytes_ / 2 + random_() % pack_bytes_;
    return {&server, size, {size, now_}};
  }

  void send(Sender& node) {
    for (; node.queued > 0 && node.uploads.size() < commit::few_packs; --node.queued)
      node.uploads.push_back(next_upload());
    node.reading.transfers = node.uploads.size();
    if (!node.uploads.empty()) node.reading.busy_us += PaceRecord::period / 1us;
    std::uint64_t slowest = UINT64_MAX;
    for (Upload& upload : node.uploads) {
      Server& server = *upload.server;
      const auto rate = std::min(server.bytes_per_s / server.uploads, node.bytes_per_s / node.uploads.size());
      const std::uint64_t bytes = std::min(upload.left, rate / (1s / PaceRecord::period));
      upload.left -= bytes;
      const std::uint64_t sent = std::min(upload.seen.size, upload.seen.size - upload.left + proxy_bytes);
      upload.seen.reach(sent, now_);
      const std::uint64_t gauged = sent - std::min(sent, upload.left > 0 ? archive::unseen_bytes : 0);
      node.reading.bytes += gauged - std::exchange(upload.gauged, gauged);
      slowest = std::min(slowest, upload.seen.bytes_per_s(now_));
      if (upload.left == 0) --server.uploads;
    }
    std::erase_if(node.uploads, [](const Upload& upload) { return upload.left == 0; });
    node.facts.paces.clear();
    node.record.add(node.reading, 0, now_, slowest);
    if (const auto pace = node.record.archive_pace()) node.facts.paces[Way::archive_write] = *pace;
  }

  const std::uint64_t pack_bytes_;
  std::mt19937_64 random_;
  Instant now_;
  std::array<Server, 12> servers_;
  std::vector<Sender> nodes_{64};
};

constexpr std::array uneven_pack_sizes{1 * MiB, 4 * MiB, 16 * MiB, 64 * MiB};

TEST(UnevenArchive, OneSlowServerMakesNoNodeSlow) {
  for (const std::uint64_t pack_bytes : uneven_pack_sizes) {
    for (const std::uint64_t slower : {1, 2, 4, 10}) {
      for (const bool proxied : {false, true}) {
        UnevenArchive archive(pack_bytes, UnevenArchive::sound_bytes_per_s / slower, pack_bytes + slower);
        archive.proxy_bytes = proxied ? 4 * MiB : 0;
        archive.deal(100 * GiB);
        EXPECT_EQ(archive.run_for(40s).size(), 0)
            << pack_bytes << " bytes, " << slower << " times slower, proxied: " << proxied;
      }
    }
  }
}

TEST(UnevenArchive, ANodeWithASlowWayIsFoundAmongEqualServers) {
  for (const std::uint64_t pack_bytes : uneven_pack_sizes) {
    UnevenArchive archive(pack_bytes, UnevenArchive::sound_bytes_per_s, pack_bytes);
    archive.deal(100 * GiB);
    archive.run_for(5s);
    archive.cap(7, 1'800'000);  // A tenth of its share.
    EXPECT_EQ(archive.run_for(4s), std::set<NodeId>{7}) << pack_bytes;
  }
}

}  // namespace
}  // namespace cairn::node
