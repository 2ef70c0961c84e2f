#include "sim/tasks.hpp"

#include "commit/protocol/drain_share.hpp"
#include "commit/protocol/holding_set.hpp"
#include "commit/protocol/segment_share.hpp"
#include "format/slot_table.hpp"
#include "sim/flight.hpp"
#include "sim/node.hpp"

namespace cairn::sim {
namespace {

using commit::TaskResult;
using Finding = client::Survey::Finding;
using Stage = commit::SweepTask::Stage;
/// Empty to take another step.
using Step = std::optional<TaskResult>;

TaskResult failed(Errc code, std::string why) { return {.status = {code, std::move(why)}}; }

// Every segment is a pack here, so a stretch may be any of them.
bool in_stretch(const commit::Portion& portion, SegmentNumber number) {
  return number % portion.stretch.count == portion.stretch.number;
}

class Work : public std::enable_shared_from_this<Work> {
 public:
  Work(World& world, Node& node, commit::Task task, std::shared_ptr<const bool> cancelled,
       std::function<void(TaskResult)> done)
      : world_(world),
        node_(node),
        task_(std::move(task)),
        cancelled_(std::move(cancelled)),
        done_(std::move(done)) {}

  void go_on() {
    const auto* drain = std::get_if<commit::DrainTask>(&task_);
    const Millis longest =
        drain != nullptr && drain->portion.stretch.count == 1 ? world_.plan.drain_time : 30ms;
    world_.schedule.after(node_.process, world_.random.between(1ms, longest), [self = shared_from_this()] {
      if (*self->cancelled_ && self->world_.random.percent(50)) return;
      const commit::SlowParts slow = self->node_.slow;
      const bool crawls = slow.link || (slow.archive && commit::needs_archive(self->task_));
      if (crawls && self->world_.random.percent(90)) return self->go_on();
      Step step = std::visit([&](const auto& task) { return self->step(task); }, self->task_);
      step ? self->done_(std::move(*step)) : self->go_on();
    });
  }

 private:
  const commit::ClusterMap& map() const { return node_.relay().map(); }
  bool answers(NodeId other) { return world_.schedule.answers(node_.process, world_.node(other).process); }
  Finding survey(SegmentNumber number) { return world_.tiers.survey(node_.process, map(), number); }
  Errc read(SegmentNumber number) { return world_.tiers.read(node_.process, map(), number); }

  Status take_in(const commit::BuildTask& task, commit::PartyId party, const Keys& keys) {
    demand(keys.txn == task.txn, "P2: an index takes in the keys of another transaction");
    if (keys.flaw == Flaw::repeated_key) return {Errc::invalid, reason_for(Flaw::repeated_key)};
    overlap_ |= keys.flaw == Flaw::overlap;
    demand(index_.authors.emplace(keys.rank, party).second, "an index takes in a rank's keys twice");
    std::ranges::copy(keys.segments, std::back_inserter(index_.segments));
    return {};
  }

  Status gather(const commit::BuildTask& task) {
    if (task.round > 0) {
      const auto earlier = node_.gathered().find({task.series, task.round});
      if (earlier == node_.gathered().end())
        return {Errc::unavailable, "the earlier rounds are unknown here"};
      std::tie(index_, holdings_, overlap_) = earlier->second;
      if (task.foreseen_entries == 0) ++world_.counts["builds after rounds"];
    }
    std::vector<std::string> carried = task.keys;
    holdings_.add(task.holdings);
    for (const commit::KeySource& source : task.sources) {
      if (source.writers.empty()) continue;
      if (!answers(source.home)) return {Errc::unavailable, "a home does not answer"};
      const Node& home = world_.node(source.home);
      auto receipts = attempt([&] { return home.relay().receipts_of(source.writers, source.revised); });
      if (!receipts.ok()) return receipts.failure();
      holdings_.add(receipts.value().holdings);
      for (const auto& [party, chunk] : receipts.value().keys) carried.push_back(chunk);
      for (const commit::PartyId party : source.writers) {
        if (receipts.value().keys.contains(party)) continue;
        const auto keys = home.shelf().find(party);
        if (keys == home.shelf().end() || keys->second.revised != source.revised.contains(party))
          return {Errc::unavailable, "a home lacks a writer's keys"};
        if (Status flaw = take_in(task, party, keys->second); !flaw.ok()) return flaw;
      }
    }
    for (const std::string& chunk : carried) {
      const auto [party, keys] = serial::decode<std::pair<commit::PartyId, Keys>>(chunk);
      if (Status flaw = take_in(task, party, keys); !flaw.ok()) return flaw;
    }
    if (!task.base || task.foreseen_entries > 0) return {};
    const Index& base = world_.tiers.index(*task.base);
    if (const Errc code = read(base.segments.back()); code != Errc::ok)
      return {code, "the base has no index"};
    for (const SegmentNumber number : base.needed()) {
      if (number != base.segments.back() && world_.random.percent(75)) index_.borrowed.push_back(number);
    }
    return {};
  }

  Step step(const commit::BuildTask& task) {
    Tiers& tiers = world_.tiers;
    if (!flight_) {
      if (Status trouble = gather(task); !trouble.ok()) return TaskResult{std::move(trouble)};
      if (task.foreseen_entries > 0) {
        node_.gathered()[{task.series, task.round + 1}] = {index_, holdings_, overlap_};
        return TaskResult{};
      }
      client::Placer placer(map(), [](NodeId) { return false; }, world_.random.next() >> 1);
      const auto own = tiers.place(placer, map(), task.txn, 4 * KiB);
      if (!own) return failed(Errc::unavailable, "fewer than three nodes are up");
      index_.segments.push_back(*own);
      flight_ = std::make_shared<Flight>(world_, node_.process, map(), *own, [] {});
    }
    if (const auto holding = flight_->advance()) {
      if (overlap_) return failed(Errc::invalid, reason_for(Flaw::overlap));
      // With a false count, segments that were placed anew would pass for the padding of tiny ones.
      const bool claims_huge_table = world_.random.percent(3) && !tiers.outweighs_copies(index_);
      const commit::Totals totals{.stored_bytes = 4 * KiB,
                                  .footprint = tiers.footprint(index_.segments.back()),
                                  .segments = claims_huge_table ? format::small_table_segments + 1 : 0};
      holdings_.add(*holding);
      tiers.segment(index_.segments.back()).settled = true;
      return TaskResult{.holdings = holdings_.joined(), .root = tiers.add_index(index_), .totals = totals};
    }
    return flight_->stalled() > 2s ? Step(failed(Errc::unavailable, "too few nodes took the index")) : Step();
  }

  /// The readable segments of an open version, of which this node has the first shard that is left.
  std::vector<SegmentNumber> led_segments(TxnId txn) {
    std::vector<SegmentNumber> led;
    const auto& txns = world_.tiers.disks[node_.id].txns;
    if (!txns.contains(txn)) return led;
    for (const Shard& own : txns.at(txn).shards) {
      const Finding finding = survey(own.first);
      if (finding.readable() && finding.segment.slot_of(std::countr_zero(finding.held)) == own.second)
        led.push_back(own.first);
    }
    return led;
  }

  // The first step surveys and the second reports, so the report can be out of date.
  Step step(const commit::RepairTask& task) {
    if (result_) return result_;
    Tiers& tiers = world_.tiers;
    const bool open = task.open != TxnId::none;
    std::vector<SegmentNumber> segments =
        open ? led_segments(task.open) : tiers.index(task.portion.root).segments;
    const bool names_nodes = task.awaited && !open;
    const auto unread = [&](Errc code, SegmentNumber number) {
      return TaskResult{
          .status = {code, "a segment cannot be read"},
          .unread_without = names_nodes ? survey(number).unreadable_without(map()) : std::vector<NodeId>()};
    };
    if (const Errc code = open ? Errc::ok : read(segments.back()); code != Errc::ok)
      return unread(code, segments.back());
    if (!open) {
      std::ranges::copy_if(
          tiers.index(task.portion.root).borrowed, std::back_inserter(segments),
          [&](SegmentNumber number) { return task.lenders.contains(tiers.segment(number).ref.id.pack.txn); });
    }
    if (map().groups.empty()) return failed(Errc::unavailable, "no map");
    result_.emplace();
    for (commit::SegmentShare share(task.portion, task.lost_slots); const SegmentNumber number : segments) {
      const Segment& segment = tiers.segment(number);
      if (!in_stretch(task.portion, number) || !share.takes(segment.ref)) continue;
      const Finding finding = survey(number);
      if (names_nodes && !task.lenders.contains(segment.ref.id.pack.txn) &&
          !finding.unreadable_without(map()).empty())
        return unread(Errc::unavailable, number);
      commit::Holding& holding = result_->holdings.emplace_back(finding.holding(map()));
      for (const commit::Gap& gap : finding.gaps(map(), commit::extent_of(task))) {
        if (const Errc code = read(number); code != Errc::ok) return unread(code, number);
        if (!answers(gap.node) || tiers.put(gap.node, {number, segment.ref.slot_of(gap.index)}) != Errc::ok)
          continue;
        commit::fill_gap(holding, gap, world_.node(gap.node).boot());
        ++world_.counts[open ? "shards of open versions repaired" : "shards repaired"];
        if (gap.slot != segment.ref.slot_of(gap.index)) ++world_.counts["shards repaired onto spares"];
      }
      if (finding.unanswered.empty()) continue;
      if (!commit::has_margin(holding)) return TaskResult{finding.unanswered.begin()->second};
      ++world_.counts["segments repaired without an answer"];
    }
    return {};
  }

  Step step(const commit::DrainTask& task) {
    world_.oracle.uploading(task.portion.root.segment.id.pack.txn);
    const auto& records = world_.oracle.records();
    if (const auto own = records.find(task.portion.root.segment.id.pack.txn);
        own != records.end() && own->second.run == world_.undrained_run)
      return {};
    Tiers& tiers = world_.tiers;
    const Index& index = tiers.index(task.portion.root);
    const auto unread = [&](Errc code) {
      world_.oracle.unread(task.portion.root.segment.id.pack.txn);
      return TaskResult{.status = {code, "a segment cannot be read"}, .unread_without = map().down_nodes()};
    };
    if (const Errc code = read(index.segments.back()); code != Errc::ok) return unread(code);
    commit::DrainShare share(task);
    for (const SegmentNumber number : index.segments) {
      if (in_stretch(task.portion, number)) share.add(tiers.segment(number).ref);
    }
    for (const commit::Pack& pack : share.finish()) {
      const SegmentNumber number = pack.front().id.pack.number;  // Here each segment is a pack.
      if (!archive_answers()) return failed(Errc::unavailable, "the archive does not answer");
      if (const Errc code = read(number); code != Errc::ok) return unread(code);
      if (!world_.calm && !world_.plan.single_failure && world_.random.percent(3)) return land_late(number);
      if (!std::exchange(tiers.segment(number).archived, true))
        node_.sent_bytes += tiers.segment(number).ref.length;
    }
    return TaskResult{};
  }

  // The upload no longer depends on its sender, who may die meanwhile.
  TaskResult land_late(SegmentNumber number) {
    ++world_.tiers.late_uploads;
    world_.schedule.after(world_.outside, world_.random.between(1ms, 15s), [&world = world_, number] {
      --world.tiers.late_uploads;
      if (!std::exchange(world.tiers.segment(number).archived, true)) ++world.counts["uploads landed late"];
    });
    return failed(Errc::unavailable, "an upload is not answered");
  }

  Step step(const commit::PublishTask& task) {
    if (!archive_answers()) return failed(Errc::unavailable, "the archive does not answer");
    if (!result_) result_ = {.position = task.position};
    std::vector<LogEntry>& log = world_.tiers.log;
    const LogEntry own{task.incarnation, commit::encode_stored(task.payload)};
    demand(result_->position <= log.size(), "a publication would leave a gap in the log");
    if (result_->position == log.size()) {
      if (!task.appends ||
          (task.payload.records.empty() && task.payload.fences.empty() && task.payload.lasting.empty()))
        return result_;
      world_.oracle.published(task.incarnation, task.payload);
      log.push_back(own);
      return {};  // Reading it back may fail.
    }
    const LogEntry& there = log[result_->position];
    if (task.appends && there == own) return ++result_->position, result_;
    commit::LogPayload payload = commit::parse_log_payload(there.payload);
    result_->superseded = payload.founding != task.payload.founding;
    if (result_->superseded) return result_;
    std::ranges::move(payload.records, std::back_inserter(result_->met));
    result_->fences.merge(payload.fences);
    std::ranges::move(payload.lasting, std::back_inserter(result_->lasting));
    ++result_->position;
    return {};
  }

  Step step(const commit::BulletinTask& task) {
    if (!archive_answers()) return failed(Errc::unavailable, "the archive does not answer");
    world_.oracle.announced(task.incarnation, task.payload);
    return TaskResult{};
  }

  // Nothing purges the simulated log.
  static Step step(const commit::AuditTask&) { return TaskResult{}; }

  // Nothing purges the simulated packs either, so a check that finds one lacking came before its upload or
  // after its sweep.
  Step step(const commit::CheckTask& task) {
    using Scope = commit::CheckTask::Scope;
    if (!archive_answers()) return failed(Errc::unavailable, "the archive does not answer");
    if (task.portion.stretch.count == 0) return TaskResult{};  // A probe.
    const Index& index = world_.tiers.index(task.portion.root);
    const Errc code = read(index.segments.back());
    if (code != Errc::ok && (code != Errc::lost || task.scope == Scope::borrowed))
      return failed(code, "no index");
    demand(!task.mends, "a version is drained again, though the archive has lost nothing");
    ++world_.counts["checks of packs"];
    TaskResult result;
    for (const SegmentNumber number : task.scope == Scope::borrowed ? index.borrowed : index.needed()) {
      const Segment& segment = world_.tiers.segment(number);
      if (!in_stretch(task.portion, number) || !task.portion.covers(segment.ref.id.pack)) continue;
      ++result.packs.requests;
      if (!segment.archived) result.packs.lacking.push_back(segment.ref.id.pack);
    }
    return result;
  }

  // Like a repair's, its report can be out of date.
  Step step(const commit::LoanTask& task) {
    if (result_) return result_;
    const Index& index = world_.tiers.index(task.portion.root);
    if (const Errc code = read(index.segments.back()); code != Errc::ok) return failed(code, "no index");
    result_.emplace();
    for (const SegmentNumber number : task.own ? index.needed() : index.borrowed) {
      const Segment& segment = world_.tiers.segment(number);
      if (number == index.segments.back() || !task.portion.covers(segment.ref.id.pack)) continue;
      result_->packs.lenders.insert(segment.ref.id.pack.txn);
      const commit::Holding holding = survey(number).holding(map());
      if (commit::has_margin(holding)) {
        result_->holdings.push_back(holding);
      } else if (!archive_answers()) {
        return failed(Errc::unavailable, "the archive does not answer");
      } else if (!segment.archived) {
        result_->packs.lacking.push_back(segment.ref.id.pack);
      }
    }
    ++world_.counts["searches for borrowed data"];
    return {};
  }

  // The first step decides, and each later one deletes a pack, so it can be cut short or run very late.
  Step step(const commit::SweepTask& task) {
    Tiers& tiers = world_.tiers;
    if (!archive_answers()) return failed(Errc::unavailable, "the archive does not answer");
    if (result_ && doomed_.empty()) return result_;
    if (result_) {
      const SegmentNumber number = doomed_.extract(doomed_.begin()).value();
      world_.oracle.deleting(number);
      if (task.stage == Stage::strays) ++world_.counts["strays deleted"];
      tiers.segment(number).archived = false;
      return {};
    }
    if (task.stage == Stage::look) return TaskResult{};
    if (task.stage == Stage::find) {
      TaskResult result;
      for (const auto& [txn, packs] : tiers.archived()) {
        if (is_listed()) result.found.push_back(txn);
      }
      return result;
    }
    if (task.stage == Stage::strays) {
      doom_listed(task);
    } else if (!doom_indexed(task)) {
      return failed(Errc::unavailable, "no index");
    }
    std::vector<format::FrameRef> roots = task.kept;
    if (task.base) roots.insert(roots.begin(), *task.base);
    for (const format::FrameRef& root : roots) {
      world_.oracle.sparing(root);
      const Index& kept = tiers.index(root);
      if (const Errc code = read(kept.segments.back()); code != Errc::ok)
        return failed(code, "no kept index");
      for (const SegmentNumber number : kept.needed()) world_.counts["packs spared"] += doomed_.erase(number);
    }
    result_.emplace();
    return {};
  }

  Step step(const commit::PauseTask&) {
    ++world_.counts["pauses of a drain"];
    return TaskResult{};
  }

  bool doom_indexed(const commit::SweepTask& task) {
    const Index& index = world_.tiers.index(task.portion.root);
    const Errc own = read(index.segments.back());
    if (own == Errc::unavailable) return false;
    for (const SegmentNumber number : index.needed()) {
      const format::PackId& pack = world_.tiers.segment(number).ref.id.pack;
      const bool data = number != index.segments.back();
      if (data == (task.stage == Stage::data) && (own == Errc::ok || !data) && task.portion.covers(pack) &&
          in_stretch(task.portion, number) && world_.oracle.gone_for_good(pack.txn)) {
        doomed_.insert(number);
      }
    }
    return true;
  }

  void doom_listed(const commit::SweepTask& task) {
    auto packs = world_.tiers.archived();
    for (const TxnId txn : task.ended) {
      for (const SegmentNumber number : packs[txn]) {
        if (is_listed()) doomed_.insert(number);
      }
    }
  }

  bool is_listed() { return world_.calm || world_.random.percent(70); }

  bool archive_answers() {
    return world_.tiers.archive_up && !world_.random.percent(world_.schedule.weather.lost);
  }

  World& world_;
  Node& node_;
  commit::Task task_;
  std::shared_ptr<const bool> cancelled_;
  std::function<void(TaskResult)> done_;
  Index index_;
  commit::HoldingSet holdings_;
  bool overlap_ = false;
  std::shared_ptr<Flight> flight_;
  Step result_;
  std::set<SegmentNumber> doomed_;
};

}  // namespace

void run_task(World& world, Node& node, commit::Task task, std::shared_ptr<const bool> cancelled,
              std::function<void(TaskResult)> done) {
  std::make_shared<Work>(world, node, std::move(task), std::move(cancelled), std::move(done))->go_on();
}

}  // namespace cairn::sim
