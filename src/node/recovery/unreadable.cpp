#include "node/recovery/unreadable.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/parallel_for.hpp"
#include "client/segments/open_index.hpp"
#include "format/entry.hpp"
#include "node/common/background.hpp"
#include "node/identity/roll_call.hpp"
#include "node/recovery/remnants.hpp"

namespace cairn::node {
namespace {

namespace query = commit::query;
using client::Survey;

constexpr client::Wait wait{.silence = 2s};
constexpr unsigned archive_requests = 32;

/// If so, it adds the segments whose remnants the version needs to `needed`.
bool can_be_read(Resources& node, ReadabilityCheck& check, const commit::Record& record,
                 const std::function<bool(TxnId)>& is_lost, const client::Patience& patience,
                 Remnants& remnants, std::set<format::SegmentRef>& needed) {
  // The index's pages are judged like the rest, so a read that fails for a while does not count as a loss.
  client::SegmentReader reader(node.session, patience);
  const format::IndexReader index(record.root, [&](const format::FrameRef& page) {
    check.add(page.segment);
    check.settle();
    return client::decode_page(reader.read(page, background_read));
  });
  const auto visited = attempt([&] {
    format::visit_segments(index, std::bind_front(&ReadabilityCheck::add, &check));
    check.settle();
    if (!record.base) return;
    std::vector<format::SegmentRef> borrowed;
    format::visit_borrowed(index, [&](const format::SegmentRef& segment) {
      if (is_lost(segment.id.pack.txn)) borrowed.push_back(segment);
    });
    const ReadabilityCheck::Broken broken = check.find_broken(borrowed);
    if (broken.empty()) return;
    std::set<format::SegmentRef> used;
    for (const auto entries = index.scan({}, std::string(format::inherited_end)); entries->next();) {
      const auto frames = format::contents_of(entries->key(), entries->value()).frames;
      const auto left = frames ? broken.find(frames->segment) : broken.end();
      if (left == broken.end()) continue;
      if (!remnants.has(*frames, left->second)) fail(Errc::lost, "a frame is in neither tier");
      used.insert(frames->segment);
    }
    needed.merge(used);
  });
  if (!visited.ok() && visited.code() != Errc::lost) raise(visited.failure());
  return visited.ok();
}

std::vector<commit::Record> list_unpersisted(Resources& node, const client::Patience& patience) {
  std::vector<commit::Record> all;
  for (query::Unpersisted next;;) {
    std::vector<commit::Record> page = node.session.ask(next, patience).records;
    if (page.empty()) return all;
    next.after_order = page.back().order;
    std::ranges::move(page, std::back_inserter(all));
  }
}

}  // namespace

ReadabilityCheck::ReadabilityCheck(client::Links& links, InArchive in_archive, Relist relist,
                                   client::Patience patience, std::set<NodeId> stopped, bool disks_gone)
    : links_(links),
      in_archive_(std::move(in_archive)),
      relist_(std::move(relist)),
      patience_(std::move(patience)),
      stopped_(std::move(stopped)),
      disks_gone_(disks_gone),
      survey_(links, links.map(), std::bind_front(&client::Links::usable, &links), wait,
              [this](const Findings& findings) { judge(findings, nullptr); }) {
  note_nodes_up();
}

void ReadabilityCheck::note_nodes_up() {
  const auto map = links_.map();
  for (NodeId node = 0; node < map->nodes.size(); ++node) {
    if (map->up(node)) seen_up_.insert(node);
  }
}

ReadabilityCheck::Broken ReadabilityCheck::find_broken(const std::vector<format::SegmentRef>& segments) {
  Broken broken;
  Survey survey(links_, links_.map(), std::bind_front(&client::Links::usable, &links_), wait,
                [&](const Findings& findings) { judge(findings, &broken); });
  for (const format::SegmentRef& segment : segments) survey.add(segment);
  survey.settle();
  return broken;
}

void ReadabilityCheck::judge(Findings findings, Broken* broken) {
  check_stop(patience_.stop);
  note_nodes_up();
  std::erase_if(findings, std::mem_fn(&Survey::Finding::readable));
  for (client::Retry retry(patience_); !findings.empty();) {
    findings = ask_every_holder(findings);
    erase_archived(findings);
    note_nodes_up();
    Status doubt;
    for (const Survey::Finding& finding : findings) {
      const auto awaited = std::ranges::find_if(finding.unanswered, [this](const auto& entry) {
        return seen_up_.contains(entry.first) || !stopped_.contains(entry.first);
      });
      const std::uint32_t data_shards = finding.segment.placement.data_shards();
      // Any data shard may add to a remnant.
      const bool hopeful =
          std::cmp_greater_equal(std::popcount(finding.held | finding.doubtful), data_shards) ||
          (broken != nullptr && (finding.doubtful & ~finding.held) % (1U << data_shards) != 0);
      if (awaited != finding.unanswered.end()) {
        if (doubt.ok() && !seen_up_.contains(awaited->first))
          call_roll(links_, stopped_, "versions that they have shards of", patience_.stop);
        doubt = awaited->second;
      } else if (disks_gone_ || !hopeful) {
        if (find_unlisted(finding.segment)) break;
        if (broken == nullptr) fail(Errc::lost, "a segment is in neither tier");
        broken->emplace(finding.segment, finding);
      } else {
        doubt = failure(Errc::unavailable,
                        "a version needs shards that may be on a disk of node {} which has failed or cannot "
                        "be read; mend that disk and restart the node, or add --disks-gone to give them up",
                        *finding.doubting.begin());
      }
    }
    if (broken != nullptr)
      std::erase_if(findings,
                    [&](const Survey::Finding& finding) { return broken->contains(finding.segment); });
    if (!doubt.ok()) retry.again(doubt);
  }
}

// The first survey's map may be minutes old, and a node that is down by the map may answer all the same.
ReadabilityCheck::Findings ReadabilityCheck::ask_every_holder(const Findings& earlier) {
  const auto map = links_.map();
  if (map->groups.empty()) fail(Errc::unavailable, "the map of the cluster has not come");
  Findings short_of_shards;
  Survey survey(
      links_, map, [](NodeId) { return true; }, wait,
      [&](const Findings& found) {
        std::ranges::remove_copy_if(found, std::back_inserter(short_of_shards), &Survey::Finding::readable);
      });
  for (const Survey::Finding& finding : earlier) survey.add(finding.segment);
  survey.settle();
  return short_of_shards;
}

// Up to release 0.5.0 a slot could forget its holders, and a recovered map may be an old one.
bool ReadabilityCheck::find_unlisted(const format::SegmentRef& segment) {
  const auto map = links_.map();
  protocol::FindShards request;
  for (std::uint32_t index = 0; index < segment.placement.shards(); ++index)
    request.shards.push_back(segment.shard(index));
  query::Relist found{segment.placement.group_number()};
  auto replies = links_.ask_all(request, wait);
  const std::vector<NodeId> spares = map->spare_holders(segment);
  for (NodeId node = 0; node < replies.size(); ++node) {
    if (!replies[node].ok() || std::ranges::count(spares, node) > 0) continue;
    for (const std::uint32_t index : replies[node].value().held) {
      if (const auto listed = map->holders(segment, index);
          !listed.empty() && std::ranges::count(listed, node) == 0)
        found.holders.emplace_back(segment.slot_of(index), node);
    }
  }
  if (found.holders.empty()) return false;
  relist_(found);
  if (links_.map()->groups == map->groups)
    fail(Errc::unavailable, "the map does not show all nodes that have shards");
  return true;
}

void ReadabilityCheck::erase_archived(Findings& findings) {
  for (const bool loose : {false, true}) {
    const auto name_of = [&](const Survey::Finding& finding) {
      return loose ? client::loose_name(finding.segment.id) : object_name(finding.segment.id.pack);
    };
    std::set<std::string> distinct;
    for (const Survey::Finding& finding : findings) distinct.insert(name_of(finding));
    const std::vector names(distinct.begin(), distinct.end());
    std::vector<std::uint8_t> archived(names.size());
    ParallelFor(archive_requests).for_each(names.size(), [&](std::size_t name, unsigned) {
      archived[name] = in_archive_(names[name]) ? 1 : 0;
    });
    std::erase_if(findings, [&](const Survey::Finding& finding) {
      return archived[std::ranges::lower_bound(names, name_of(finding)) - names.begin()] != 0;
    });
  }
}

void lose_unreadable(Resources& node, const std::set<NodeId>& stopped, bool disks_gone,
                     const client::Patience& patience, std::map<std::string, std::set<VersionId>>& lost) {
  const std::vector<commit::Record> unpersisted = list_unpersisted(node, patience);
  const auto in_archive = [&](const std::string& name) {
    return node.archive->size_of(name, {.stop = patience.stop}).has_value();
  };
  const auto relist = [&](const query::Relist& found) { node.session.ask(found, patience); };
  ReadabilityCheck check(node.links(), in_archive, relist, patience, stopped, disks_gone);
  std::set<TxnId> unreadable;
  std::set<TxnId> spared;
  // Only its heirs can answer for what they borrow from a lost version, whenever that was given up.
  std::map<TxnId, bool> lost_before;
  const auto is_lost = [&](TxnId lender) {
    if (!lost_before.contains(lender)) {
      const auto records = node.session.ask(query::ByTxn{lender}, patience).records;
      lost_before[lender] = !records.empty() && records.front().state == State::lost;
    }
    return lost_before.at(lender) || unreadable.contains(lender);
  };
  Remnants remnants(node);
  std::set<format::SegmentRef> needed;
  for (const commit::Record& record : unpersisted) {
    if (!can_be_read(node, check, record, is_lost, patience, remnants, needed)) {
      unreadable.insert(record.txn);
    } else if (record.loss || (record.base && unreadable.contains(record.base->txn))) {
      spared.insert(record.txn);
    }
  }
  // An heir may be mended as soon as its base is given up.
  for (const format::SegmentRef& segment : needed) remnants.keep(segment);
  // One that is set aside goes first, as the loss of what has superseded it would make it count again.
  std::vector<commit::Record> in_turn = unpersisted;
  std::ranges::sort(in_turn, {},
                    [](const commit::Record& one) { return std::pair(one.is_aside(), one.order); });
  for (const commit::Record& record : std::views::reverse(in_turn)) {
    if (!unreadable.contains(record.txn)) continue;
    const query::Lose lose{
        record.txn, "more nodes failed than its parity covers before it, or what it inherits, was persisted",
        spared};
    for (const commit::Record& given_up : node.session.ask(lose, patience).records) {
      if (given_up.state == State::lost && lost[given_up.run].insert(given_up.version).second)
        spdlog::warn("{} is lost", commit::name_of(given_up));
    }
  }
  // Only now do the nodes keep them from eviction, and have the room of the lost versions.
  for (const format::SegmentRef& segment : needed) {
    for (client::Retry retry(patience); remnants.keep(segment) == 0;)
      retry.again({Errc::unavailable, "no node has taken what is left of a lost base"});
  }
}

}  // namespace cairn::node
