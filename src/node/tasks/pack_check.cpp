#include "node/tasks/pack_check.hpp"

#include <random>
#include <ranges>
#include <unordered_map>

#include "archive/names.hpp"
#include "client/segments/open_index.hpp"
#include "client/segments/survey.hpp"
#include "commit/core/look_portions.hpp"
#include "format/entry.hpp"
#include "format/frame.hpp"
#include "format/slot_table.hpp"
#include "node/common/staged_copies.hpp"
#include "node/tasks/log_tasks.hpp"

namespace cairn::node {
namespace {

// For more packs than this of one version, listing its folder is quicker than asking for each.
constexpr std::size_t most_asked = 256;
// A page of a listing gets about as long as a distant archive would take to answer for all packs by name.
constexpr Millis listing_patience_per_pack = 2ms;
constexpr Millis least_listing_patience = 2s;
// One look serves many portions of a sweep, which spends about a twentieth of its time on looking.
constexpr int whole_lasts_looks = 20;
// A sweep's sample is the root's pack and a few of one short stretch.
constexpr std::uint64_t sampled_stretch_segments = 4096;
constexpr std::size_t packs_per_sampled = 16;
constexpr std::size_t most_sampled = 8;
// Any node may have a staged copy. With more, each part of a read-back would connect to too many.
constexpr std::size_t most_asked_for_copies = 64;
// After an upload that has not cured a pack's failure.
constexpr Millis renewal_rest = 5min;

using commit::Pack;
using Packs = std::map<format::PackId, Pack>;
using Scope = commit::CheckTask::Scope;

/// False if it fails because some bytes are surely gone. Other failures are thrown.
bool succeeds(const std::function<void()>& work) {
  const auto result = attempt(work);
  if (result.ok()) return true;
  if (client::surely_gone(result.code()) || result.code() == Errc::lost) return false;
  raise(result.failure());
}

bool fits(const Pack& segments, std::uint64_t size) {
  return std::ranges::all_of(
      segments, [&](const format::SegmentRef& one) { return one.id.offset + one.length <= size; });
}

format::FrameRef whole(const format::SegmentRef& segment) { return {segment, 0, segment.length}; }

/// Empty unless the segment has the margin that a commit needs.
std::optional<commit::Holding> safe_holding(const commit::ClusterMap& map,
                                            const client::Survey::Finding& finding) {
  commit::Holding holding = finding.holding(map);
  return commit::has_margin(holding) ? std::optional(holding) : std::nullopt;
}

}  // namespace

class PackChecker::Work {
 public:
  Work(PackChecker& checker, Background& background, commit::CheckTask task, const std::stop_token& stop)
      : checker_(checker),
        background_(background),
        task_(std::move(task)),
        patience_(archive::task_patience(stop, [this](std::uint64_t bytes) {
          if (bytes > archive::longest_error_bytes) note_answer();
        })) {}

  commit::PackFindings run() {
    if (task_.scope == Scope::reread) return reread();
    if (task_.is_look()) {
      auto seen =
          attempt([&] { return task_.glances ? glance() : look_for_all(task_.scope == Scope::look); });
      const bool cold = !seen.ok() && archive::in_cold_storage(seen.failure());
      return cold && task_.scope == Scope::own_look && adds_up() ? findings_ : seen.value();
    }
    Packs needed;
    if (task_.scope == Scope::borrowed) {
      needed = list_needed();
    } else if (!succeeds([&] { needed = list_needed(); })) {
      return index_is_lost();
    }
    if (const auto map = node().links().map(); task_.reads_evicted || task_.reads_exposed) {
      evicted_ = unbuffered(needed, map, [&](const client::Survey::Finding& finding) {
        if (!finding.readable())
          return !task_.reads_evicted || task_.unread.contains(finding.segment.id.pack.txn);
        return !task_.reads_exposed || finding.copy || safe_holding(*map, finding).has_value();
      });
    }
    if (task_.only_buffered) needed = not_wholly_evicted(needed);
    std::map<TxnId, Packs> lacking = find_lacking(needed);
    for (auto& [owner, packs] : lacking) {
      // An upload would wait for its turn behind all that the buffer does have.
      if (gives_verdict() && !findings_.unreadable) findings_.unreadable = any_is_gone(packs);
      if (task_.mends && !findings_.unreadable) mend(owner, packs);
      if (!packs.empty()) findings_.lacking.push_back(packs.begin()->first);
    }
    if (task_.scope != Scope::sample && task_.only_of == TxnId::none) sync(needed);
    findings_.requests = requests_;
    return findings_;
  }

  /// For a task whose portion is a look's.
  commit::PackFindings look_for_all(bool borrowed) {
    for (const commit::Portion& step : commit::steps_of_look(task_.portion)) {
      if (!borrowed && !findings_.lacking.empty()) break;
      task_.portion = step;
      Packs needed;
      if (!succeeds([&] { needed = list_needed(borrowed); })) return index_is_lost();
      look_for(std::move(needed));
    }
    findings_.requests = requests_ + listed_.size();
    return findings_;
  }

  // A purge by age begins with the pack that was drained first.
  commit::PackFindings glance() {
    const Packs needed = list_needed(task_.scope == Scope::look);
    Packs sample(needed.begin(), std::ranges::next(needed.begin(), 1, needed.end()));
    std::ranges::sample(needed, std::inserter(sample, sample.end()), commit::CheckTask::packs_at_once - 1,
                        std::mt19937_64(random_u64()));
    look_for(std::move(sample));
    return findings_;
  }

  commit::TaskResult find_loan(bool own, const std::function<void()>& before_archive) {
    const auto map = node().links().map();
    commit::HoldingSet holdings;
    for (const commit::Portion& step : commit::steps_of_look(task_.portion)) {
      task_.portion = step;
      Packs needed = list_needed(true, own);
      std::erase_if(needed, [](const auto& pack) { return pack.first.rank == format::index_rank; });
      const Packs rest = unbuffered(needed, map, [&](const client::Survey::Finding& finding) {
        findings_.lenders.insert(finding.segment.id.pack.txn);
        const auto holding = safe_holding(*map, finding);
        if (holding) holdings.add(*holding);
        return holding.has_value();
      });
      if (rest.empty()) continue;
      before_archive();
      look_for(rest);
    }
    return {.holdings = holdings.joined(), .packs = findings_};
  }

  bool finds_sample() {
    Packs needed;
    if (!succeeds([&] { needed = list_needed(); })) return false;
    const format::SegmentRef& root = task_.portion.root.segment;
    Packs sample{{root.id.pack, {root}}};
    std::erase_if(needed, [](const auto& pack) { return pack.first.rank == format::index_rank; });
    std::ranges::sample(needed, std::inserter(sample, sample.end()),
                        std::clamp<std::size_t>(needed.size() / packs_per_sampled, 1, most_sampled),
                        std::mt19937_64(random_u64()));
    return find_lacking(sample).empty();
  }

  // A bad sector or a dead disk gives errors, and not zeroes. That proves no loss, but a new upload of the
  // same bytes does no harm, and lets the next check pass.
  void renew_failed() {
    for (const auto& pack : failed_) {
      if (!archive_reads()) return;
      if (attempt([&] { return is_archived(pack.first, pack.second, brief_); }).ok() ||
          buffer_lacks(pack.second))
        continue;
      const auto rest = [&](Millis time) { checker_.renewable_at_.insert(pack.first.txn, after(time), 1); };
      std::unique_lock lock(checker_.mutex_);
      if (Clock::now() < checker_.renewable_at_.find(pack.first.txn)) return;
      rest(renewal_rest);
      lock.unlock();
      Packs one{pack};
      const bool sent = attempt([&] { store_whole(pack.first.txn, one); }).ok() && one.empty();
      // This throws, and leaves the rest, if the upload has not helped.
      if (sent) is_archived(pack.first, pack.second, brief_);
      lock.lock();
      rest(0ms);
    }
  }

 private:
  Resources& node() { return checker_.node_; }
  TxnId txn() const { return task_.portion.root.segment.id.pack.txn; }
  commit::PackFindings index_is_lost() const {
    return {{task_.portion.root.segment.id.pack}, false, !index_in_doubt_, requests_};
  }
  bool gives_verdict() const { return task_.mends || task_.judges; }
  void note_answer() {
    answered_ = true;
    if (task_.is_look()) node().answered_looks.note(txn());
  }
  void run_all(const std::vector<Background::Job>& jobs) {
    requests_ += jobs.size();
    // A wait behind a large look would pass for the archive's silence, so versions take turns.
    background_.run_all(jobs, patience_.stop, Owner{number_of(txn())});
  }

  bool archive_reads() { return gives_bytes(*checker_.archive_, brief_); }

  // Whether it surely has none of these.
  bool buffer_lacks(const Pack& segments) {
    const auto map = node().links().map();
    bool lacks = true;
    survey_segments(node().links(), map, segments, [&](const client::Survey::Finding& finding) {
      const std::size_t unheard = finding.unanswered.size() + map->down_nodes().size();
      lacks = lacks &&
              std::popcount(finding.held | finding.doubtful) + unheard <
                  finding.segment.placement.data_shards() &&
              holders_of_copy(node(), finding.segment.id).empty();
    });
    return lacks;
  }

  // Whether one of the segments of packs that the archive lacks is surely in neither tier.
  bool any_is_gone(const Packs& lacking) {
    // The answer brings a fresh map.
    node().session.ask(commit::query::ByTxn{txn()}, {background_patience, patience_.stop});
    if (misses_a_node()) return false;
    const Packs absent =
        unbuffered(lacking, node().links().map(), std::mem_fn(&client::Survey::Finding::readable));
    const auto is_gone = [this](const format::SegmentRef& segment) {
      return buffer_lacks({segment}) &&
             !succeeds([&] { client::download(*checker_.archive_, whole(segment), patience_); });
    };
    return std::ranges::any_of(absent | std::views::values | std::views::join, is_gone) && !misses_a_node();
  }

  commit::PackFindings reread() {
    Packs packs;
    for (const format::SegmentRef& segment : task_.failed_reads) packs[segment.id.pack].push_back(segment);
    Status beyond_help;
    for (const auto& pack : packs) {
      auto lacking = attempt([&] { return find_lacking({pack}); });
      if (lacking.ok() && !lacking.value().empty()) {
        if (task_.judges) return findings_.lacking = {pack.first}, findings_;
        if (findings_.corrupt) fail(Errc::unavailable, "{} has wrong bytes", object_name(pack.first));
      }
      if (lacking.ok() || archive::in_cold_storage(lacking.failure())) continue;
      // An outage may just have ended, or begun.
      const auto again = [&] { return is_archived(pack.first, pack.second, brief_); };
      if (!archive_reads() || attempt(again).ok() || !archive_reads()) raise(lacking.failure());
      if (buffer_lacks(pack.second)) {
        beyond_help = {Errc::lost, lacking.failure().message};
        failed_.erase(pack.first);
        continue;
      }
      if (!task_.judges) raise(lacking.failure());
      return {{pack.first}, true};
    }
    if (!beyond_help.ok()) raise(beyond_help);
    return findings_;
  }

  // A read through the owner would stage the page, and so bring parts of evicted versions back.
  Buffer read_page(const format::FrameRef& page) {
    check_stop(patience_.stop);
    // One listing may have answered for all the stretches that are left.
    if (answered_) note_answer();
    // Checkpoints may be waiting for a look.
    const Priority priority = task_.is_look() ? Priority::small_read : Priority::background;
    auto buffered = attempt([&] {
      Buffer bytes = client::ShardFetch(node().links(), page, {priority}).finish().value();
      format::check_frames(bytes, page.segment.id, page.offset);
      return bytes;
    });
    if (buffered.ok()) return buffered.value();
    ++requests_;
    Buffer archived;
    if (succeeds([&] { archived = client::download(*checker_.archive_, page, patience_); })) {
      note_answer();
      return archived;
    }
    if (gives_verdict() && buffered.code() == Errc::not_found &&
        any_is_gone({{page.segment.id.pack, {page.segment}}}))
      fail(Errc::lost, "a page of {} is in neither tier", object_name(page.segment.id.pack));
    auto staged = attempt([&] { return reader_.read(page, background_read); });
    // A node that is away may have the page, but that matters only to a mend, or before the page is drained.
    if (staged.code() == Errc::unavailable && !task_.mends && task_.scope != Scope::borrowed) {
      index_in_doubt_ = task_.judges;
      fail(Errc::not_found, "the archive lacks a page of {}", object_name(page.segment.id.pack));
    }
    return staged.value();
  }

  // Each pack comes with those of its segments that the version needs.
  Packs list_needed(bool borrowed = true, bool own = true) {
    Packs needed;
    std::set<TxnId> owners;
    const auto note = [&](const format::SegmentRef& segment) {
      const format::PackId& pack = segment.id.pack;
      if (task_.only_of != TxnId::none && pack.txn != task_.only_of) return;
      if ((task_.within && !task_.within->covers(segment.id)) || task_.beyond.covers(segment.id)) return;
      // A purge takes one version's packs together, so a sample has one of each version that it borrows from.
      const bool sampled = task_.scope == Scope::sample &&
                           (owners.insert(pack.txn).second || needed.contains(pack) || is_suspect(pack));
      if (sampled || task_.portion.covers(pack)) needed[pack].push_back(segment);
    };
    const format::IndexReader index(task_.portion.root, [&](const format::FrameRef& page) {
      return client::decode_page(read_page(page));
    });
    if (own && task_.scope != Scope::borrowed) format::visit_segments(index, note, task_.portion.stretch);
    if (borrowed) format::visit_borrowed(index, note, task_.portion.stretch);
    return needed;
  }

  // Leaves out the segments of which the nodes have `enough`.
  Packs unbuffered(const Packs& needed, const std::shared_ptr<const commit::ClusterMap>& map,
                   const std::function<bool(const client::Survey::Finding&)>& enough,
                   std::span<const NodeId> copy_on = {}) {
    Packs rest;
    std::vector<format::SegmentRef> segments;
    std::ranges::copy(needed | std::views::values | std::views::join, std::back_inserter(segments));
    survey_segments(
        node().links(), map, segments,
        [&](const client::Survey::Finding& finding) {
          if (!enough(finding)) rest[finding.segment.id.pack].push_back(finding.segment);
        },
        copy_on);
    return rest;
  }

  // A read-back guards what the buffer is to give up, which may be only the few copies that a reader has
  // left.
  Packs not_wholly_evicted(const Packs& needed) {
    const auto map = node().links().map();
    const std::vector<NodeId> all = present_nodes(*node().links().book().read());
    if (!map->down_nodes().empty() || all.size() > most_asked_for_copies) return needed;
    const auto may_be_held = [](const client::Survey::Finding& finding) {
      return finding.held != 0 || finding.doubtful != 0 || finding.copy || !finding.unanswered.empty();
    };
    const Packs shardless = unbuffered(needed, map, may_be_held);
    Packs left = needed;
    for (const auto& [id, gone] : unbuffered(shardless, map, may_be_held, all)) {
      const std::set<format::SegmentRef> evicted(gone.begin(), gone.end());
      std::erase_if(left.at(id), [&](const format::SegmentRef& one) { return evicted.contains(one); });
      if (left.at(id).empty()) left.erase(id);
    }
    return left;
  }

  // Adds a lacking pack of each version that has none among the findings yet.
  void look_for(Packs needed) {
    std::set<TxnId> owners;
    for (const format::PackId& pack : findings_.lacking) owners.insert(pack.txn);
    std::erase_if(needed, [&](const auto& pack) { return owners.contains(pack.first.txn); });
    drop_listed(needed);
    for (const auto& [owner, packs] : find_lacking(needed)) findings_.lacking.push_back(packs.begin()->first);
  }

  // Without the index, only the sum of their sizes shows that the version's own packs are all there.
  bool adds_up() {
    const auto records =
        node().session.ask(commit::query::ByTxn{txn()}, {background_patience, patience_.stop}).records;
    const std::vector<std::string> names = checker_.archive_->list(client::folder_name(txn()), patience_);
    std::atomic<std::uint64_t> bytes = 0;
    std::vector<Background::Job> jobs;
    for (const std::string& name : names) {
      if (name == client::pack_name_in(name))
        jobs.push_back({0, [&] { bytes += checker_.archive_->size_of(name, patience_).value_or(0); }});
    }
    run_all(jobs);
    return !records.empty() && bytes == records.front().totals.stored_bytes;
  }

  bool is_suspect(const format::PackId& pack) const { return task_.suspects.contains(pack); }
  bool reads(const format::PackId& pack) const {
    return task_.reads || is_suspect(pack) || evicted_.contains(pack) || task_.corrupt.contains(pack.txn);
  }

  bool is_archived(const format::PackId& id, const Pack& segments, const archive::Patience& patience) {
    const std::uint64_t size = checker_.archive_->size_of(object_name(id), patience).value_or(0);
    note_answer();
    const auto is_there = [&](const format::SegmentRef& one) {
      return fits({one}, size) ||
             checker_.archive_->size_of(client::loose_name(one.id), patience) == one.length;
    };
    const bool packed = fits(segments, size);
    if (!packed && (id.txn == txn() || !std::ranges::all_of(segments, is_there))) return false;
    // An earlier mend may have left it, stored unchecked.
    const bool doubted =
        task_.mends && !(packed && checker_.archive_->surely_holds(object_name(id), size, patience));
    const auto read = [&](const format::SegmentRef& one) {
      auto got = attempt([&] { return client::download(*checker_.archive_, whole(one), patience); });
      // Wrong bytes are among the findings. A mend and a reread follow from a failure that is known.
      if (!got.ok() && got.code() != Errc::corrupt && !task_.mends && task_.scope != Scope::reread &&
          !patience.stop.stop_requested())
        checker_.watch_.report(one, got.failure());
      got.value();
    };
    if (!(reads(id) || doubted) || succeeds([&] { std::ranges::for_each(segments, read); })) return true;
    const std::lock_guard lock(mutex_);
    findings_.corrupt = true;
    return false;
  }

  // Leaves the packs that must be asked for by name.
  void drop_listed(Packs& needed) {
    archive::Patience patience = patience_;
    patience.without_progress =
        std::max(least_listing_patience, std::ssize(needed) * listing_patience_per_pack);
    const std::hash<std::string> hash;
    std::map<TxnId, std::size_t> counts;
    std::set<std::string> prefixes;
    for (const auto& [id, segments] : needed) {
      // A version's first folder holds the others.
      const std::string name = object_name(id);
      const std::string folder = archive::folder_of(name);
      const bool first = folder == client::folder_name(id.txn);
      if (++counts[id.txn] > most_asked && !first && listed_folders_.insert(folder).second)
        prefixes.insert(folder);
    }
    std::vector<Background::Job> jobs;
    jobs.reserve(prefixes.size());
    for (const std::string& prefix : prefixes) {
      const auto list = [&] {
        const auto sizes = checker_.archive_->list_sizes(prefix, patience);
        const std::lock_guard lock(mutex_);
        for (const auto& [name, size] : sizes) listed_[hash(name)] = size;
      };
      jobs.push_back({0, list});
    }
    // A listing that is slow or denied says nothing of the packs.
    lists_ = lists_ && attempt([&] { run_all(jobs); }).ok();
    std::erase_if(needed, [&](const auto& pack) {
      const auto listed = listed_.find(hash(object_name(pack.first)));
      return listed != listed_.end() && fits(pack.second, listed->second) && !reads(pack.first);
    });
  }

  // By the versions that wrote them.
  std::map<TxnId, Packs> find_lacking(const Packs& needed) {
    std::map<TxnId, Packs> lacking;
    std::vector<Background::Job> jobs;
    jobs.reserve(needed.size());
    for (const auto& pack : needed) {
      const auto look = [&] {
        auto archived = attempt([&] { return is_archived(pack.first, pack.second, patience_); });
        const std::lock_guard lock(mutex_);
        const bool unread =
            !archived.ok() && reads(pack.first) && !archive::in_cold_storage(archived.failure());
        if (unread || archived.code() == Errc::unavailable) failed_.insert(pack);
        if (!archived.value()) lacking[pack.first.txn].insert(pack);
      };
      const std::size_t longest = std::ranges::max(pack.second, {}, &format::SegmentRef::length).length;
      jobs.push_back({reads(pack.first) || task_.mends ? longest : 0, look});
    }
    run_all(jobs);
    return lacking;
  }

  // A pack that was seen may be from an upload that never ended.
  void sync(const Packs& needed) {
    std::set<std::string> folders;
    for (const auto& [id, segments] : needed) folders.insert(archive::folder_of(object_name(id)));
    std::vector<Background::Job> jobs;
    jobs.reserve(folders.size());
    for (const std::string& folder : folders)
      jobs.push_back({0, [&] { node().archive->sync(folder, patience_); }});
    background_.run_all(jobs, patience_.stop);
  }

  // An heir may borrow only some of a pack. Only the table of the version that wrote it has all its segments.
  Packs look_up(TxnId owner, const Packs& lacking) {
    const auto records =
        node().session.ask(commit::query::ByTxn{owner}, {background_patience, patience_.stop}).records;
    Packs packs;
    const auto note = [&](const format::SegmentRef& segment) {
      if (lacking.contains(segment.id.pack)) packs[segment.id.pack].push_back(segment);
    };
    if (records.empty() || !succeeds([&] { visit_portion({records.front().root}, reader_, note); }))
      return {};
    return packs;
  }

  // The first pack that is beyond help ends it, so an evicted version costs no try for each.
  void store_whole(TxnId owner, Packs& lacking) {
    std::vector<Pack> packs;
    for (auto& [id, pack] : look_up(owner, lacking)) packs.push_back(std::move(pack));
    checker_.uploads_.send(node(), reader_, packs, patience_.stop, [&](const Pack& pack) {
      const std::lock_guard lock(mutex_);
      lacking.erase(pack.front().id.pack);
    });
  }

  // The buffer may have no more of a pack than this version borrows.
  void store_loose(Packs& lacking) {
    std::vector<Pack> segments;
    for (const format::SegmentRef& segment : lacking | std::views::values | std::views::join)
      segments.push_back({segment});
    checker_.uploads_.send(node(), reader_, segments, patience_.stop, [](const Pack&) {}, {}, true);
    lacking.clear();
  }

  bool misses_a_node() {
    return !std::ranges::all_of(present_nodes(*node().links().book().read()),
                                [this](NodeId other) { return node().links().usable(other); });
  }

  // Leaves the packs that it has not uploaded.
  void mend(TxnId owner, Packs& lacking) {
    const bool doubted = misses_a_node();
    const auto sent = attempt([&] { return succeeds([&] { store_whole(owner, lacking); }); });
    // With a node down, the rest of a pack is not surely gone, but may never be back.
    if (owner != txn() && (sent.ok() || doubted)) (void)succeeds([&] { store_loose(lacking); });
    if (!sent.ok() && !lacking.empty()) raise(sent.failure());
    findings_.unreadable =
        findings_.unreadable || !succeeds([&] {
          for (const format::SegmentRef& segment : lacking | std::views::values | std::views::join)
            reader_.read(whole(segment), background_read);
        });
    if (!lacking.empty() && (doubted || misses_a_node()))
      fail(Errc::unavailable, "a node that may have some of it does not answer; start it, or retire it");
  }

  PackChecker& checker_;
  Background& background_;
  commit::CheckTask task_;
  const archive::Patience patience_;
  const archive::Patience brief_{background_patience, patience_.stop};
  client::SegmentReader reader_{checker_.node_.session, {background_patience, patience_.stop}};
  std::uint64_t requests_ = 0;
  std::atomic<bool> answered_ = false;  ///< By the archive.
  std::mutex mutex_;
  commit::PackFindings findings_;
  Packs evicted_;
  Packs failed_;
  bool index_in_doubt_ = false;
  bool lists_ = true;  ///< Until a listing has failed.
  std::set<std::string> listed_folders_;
  std::unordered_map<std::size_t, std::uint64_t> listed_;  ///< Sizes, by the names' hashes, to save memory.
};

commit::PackFindings PackChecker::check(const commit::CheckTask& task, const std::stop_token& stop) {
  const TxnId txn = task.portion.root.segment.id.pack.txn;
  std::unique_lock lock(mutex_);
  const bool apart = (task.is_look() || task.scope == Scope::sample) && failing_.find(txn).value_or(false);
  lock.unlock();
  Work work(*this, apart ? failing_requests_ : task.is_look() ? own_requests_ : requests_, task, stop);
  auto findings = attempt([&] { return work.run(); });
  lock.lock();
  failing_.insert(txn, !findings.ok() && (apart || !stop.stop_requested()), 1);
  lock.unlock();
  (void)attempt([&] { work.renew_failed(); });
  if (findings.value().lacking.empty()) {
    const auto logged =
        attempt([&] { demand_log_end(*archive_, task.confirms_up_to, archive::task_patience(stop)); });
    // Another node may have the right archive.
    if (!logged.ok()) fail(Errc::unavailable, "{}", logged.failure().message);
  }
  return std::move(findings.value());
}

commit::TaskResult PackChecker::find_loan(const commit::LoanTask& task, const std::stop_token& stop,
                                          const std::function<void()>& before_archive) {
  return Work(*this, own_requests_, {.portion = task.portion, .scope = Scope::look, .corrupt = task.corrupt},
              stop)
      .find_loan(task.own, before_archive);
}

std::vector<TxnId> PackChecker::find_unwhole(const std::vector<commit::Record>& records,
                                             const std::stop_token& stop) {
  std::vector<TxnId> unwhole;
  std::vector<Background::Job> jobs;
  jobs.reserve(records.size());
  for (const commit::Record& record : records) {
    const auto look = [&] {
      const commit::CheckTask task{commit::look_portion(record)};
      auto found = attempt([&] {
        return Work(*this, entry_requests_, task, stop).look_for_all(!record.loss).lacking.empty();
      });
      if ((found.ok() || !archive_answers(node_, stop)) && found.value()) return;
      const std::lock_guard lock(mutex_);
      unwhole.push_back(record.txn);
    };
    jobs.push_back({0, look});
  }
  versions_.run_all(jobs, stop);
  return unwhole;
}

void PackChecker::demand(const commit::Record& record, const std::function<bool()>& finds) const {
  auto found = attempt(finds);
  if ((found.ok() || !archive::in_cold_storage(found.failure())) && !found.value())
    fail(Errc::unavailable, "the archive of node {} lacks a pack of {}", node_.self, commit::name_of(record));
}

void PackChecker::demand_fallback(const commit::SweepTask& task, const std::stop_token& stop) {
  if (!task.fallback) return;
  const commit::Record& record = *task.fallback;
  const auto finds_all = [&](const commit::Portion& portion) {
    return Work(*this, own_requests_, {portion}, stop).look_for_all(true).lacking.empty();
  };
  if (task.stage == commit::SweepTask::Stage::look)
    return demand(record, [&] { return finds_all(task.portion); });

  Lru<TxnId, Instant>& found = task.fallback_seen ? found_sample_ : found_whole_;
  std::unique_lock lock(mutex_);
  if (const auto until = found.find(record.txn); until && Clock::now() < *until) return;
  lock.unlock();
  const Instant began = Clock::now();
  demand(record, [&] {
    if (!task.fallback_seen) return finds_all(commit::look_portion(record));
    const auto count = static_cast<std::uint32_t>(1 + commit::segments_of(record) / sampled_stretch_segments);
    const format::Stretch stretch{static_cast<std::uint32_t>(random_u64() % count), count};
    return Work(*this, own_requests_, {{.root = record.root, .stretch = stretch}}, stop).finds_sample();
  });
  lock.lock();
  found.insert(record.txn, Clock::now() + (Clock::now() - began) * whole_lasts_looks, 1);
}

}  // namespace cairn::node
