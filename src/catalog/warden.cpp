#include "catalog/warden.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

namespace cairn::catalog {
namespace {

constexpr Millis save_period = 1s;
/// One slow read does not make a member stop counting as serving.
constexpr Millis serving_lasts = 1s;
/// How long a member may fail to serve while others do.
constexpr Millis hung_after = 30s;
constexpr Millis first_founder_wait = 2s;
constexpr Millis first_rest = 200ms;
constexpr Millis longest_rest = 10s;

Token new_token() { return random_u64() | 1; }

}  // namespace

Warden::Warden(const ClusterConfig& config, const AddressBook& book, NodeId self)
    : config_(config),
      book_(book),
      self_(self),
      folder_(config.nodes.at(self).folder),
      saved_(folder_.load()) {
  report_ = {.knows = {.roster = saved_.roster,
                       .settled = saved_.settled,
                       .floor = saved_.floor,
                       .departures = saved_.departures},
             .saved = true,
             .offer = new_token()};
  if (folder_.has_log(saved_.disk.token)) report_.disk = saved_.disk;
}

void Warden::watch(const View& view) {
  report_.leads = false;
  report_.resting = Clock::now() < rest_until_;
  if (report_.disk.token != 0 && !folder_.has_log(report_.disk.token)) {
    report_.disk = {};
    stop("its data has vanished");
  }
  if (!member_) return;
  if (!member_->running()) {
    const auto why = "etcd has exited: " + member_->last_words();
    return caught_up_ ? stop(why) : rest(why);
  }
  // Until it is current, each look adds an entry. That also takes the log past a roster on a lost branch.
  const bool current = report_.disk.token == report_.running && report_.knows.is_current(report_.disk.roster);
  if (const auto sighting = member_->look(current ? report_.disk.roster : Roster{})) take_in(*sighting);
  report_.serving = Clock::now() < served_until_ && !report_.behind;
  report_.stalled = Clock::now() > std::max(started_, served_until_) + stall_time;

  const bool others_serve =
      std::ranges::any_of(view.reports, [](const auto& entry) { return entry.second.serving; });
  if (report_.serving || !others_serve) hung_at_ = after(hung_after);
  if (Clock::now() > hung_at_) rest("etcd does not serve, though other members do");
}

void Warden::take_in(const Member::Sighting& sighting) {
  if (!caught_up_) spdlog::info("catalog: the member on node {} has caught up", self_);
  caught_up_ = true;
  report_.leads = sighting.leads;
  next_rest_ = {};
  trouble_.clear();
  report_.troubled = false;
  report_.resumed_with.clear();
  if (sighting.revision) {
    served_until_ = after(serving_lasts);
    // The floor was known before the read began.
    report_.behind = *sighting.revision < report_.knows.floor;
  }

  Knowledge& knows = report_.knows;
  Disk disk = report_.disk.token == report_.running ? report_.disk : Disk{report_.running, joined_by_};
  if (sighting.roster) {
    Roster applied = knows.roster;
    applied.index = sighting.roster->index;
    applied.seats = sighting.roster->seats;
    if (applied.seats != knows.roster.seats) knows.hear_of(applied);
    if (sighting.lasting && knows.is_news(applied, disk.roster)) disk.roster = applied;
  }
  if (disk != report_.disk) save(disk);
  report_.saved = all_saved();
}

bool Warden::all_saved() const {
  return report_.knows.roster == saved_.roster && report_.knows.departures == saved_.departures;
}

void Warden::know(Knowledge knows) {
  // One offer may have got a seat in two catalogs, so the token alone does not tell them apart.
  const CatalogId catalog = knows.roster.catalog;
  if (member_ && joined_by_.catalog != catalog) stop("another catalog has replaced its own");
  if (report_.disk.roster.catalog != catalog && knows.roster.find(report_.disk.token) != nullptr)
    report_.disk = {};
  report_.knows = std::move(knows);
  const bool new_roster = !all_saved() || report_.knows.settled != saved_.settled;
  if (new_roster || (report_.knows.floor != saved_.floor && Clock::now() >= next_save_)) save(report_.disk);
  report_.saved = all_saved();
}

bool Warden::save(const Disk& disk) {
  if (save_failed_ && Clock::now() < next_save_) return false;
  next_save_ = after(save_period);
  Memory memory{report_.knows.roster, report_.knows.floor, disk, report_.knows.settled,
                report_.knows.departures};
  try {
    folder_.save(memory);
  } catch (const std::exception& error) {
    if (!save_failed_) spdlog::error("catalog: {}", error.what());
    save_failed_ = true;
    return false;
  }
  save_failed_ = false;
  saved_ = std::move(memory);
  report_.disk = saved_.disk;
  return true;
}

void Warden::act(const View& view) {
  report_.crowded_out = crowded_out(view);
  const MemberAction action = decide_member(view);
  if (action == MemberAction::none) return;
  if (action == MemberAction::stop) return stop("it has lost its seat, or gives it up");
  try {
    start(view, action);
  } catch (const std::exception& error) {
    rest(error.what());
  }
}

void Warden::start(const View& view, MemberAction action) {
  const Roster& roster = view.roster();
  const Token offer = std::exchange(report_.offer, new_token());
  const Seat seat = *roster.find(action == MemberAction::take ? offer : report_.disk.token);
  if (action == MemberAction::take) {
    const Disk old = report_.disk;
    if (!save({})) fail(Errc::io, "cannot write {}", folder_.file("memory").string());
    if (old.token != 0 && old.roster.incarnation < roster.incarnation) folder_.set_aside(old);
    folder_.clear_members();
  }
  member_ = std::make_unique<Member>(config_, book_, folder_, roster, seat);
  if (action == MemberAction::take && seat.voter && seat == roster.seats.front()) {
    // The other founders wait for this report, and etcd answers them once it has made its log.
    const Instant deadline = after(first_founder_wait);
    while (member_->running() && !folder_.has_log(seat.token) && Clock::now() < deadline)
      std::this_thread::sleep_for(5ms);
  }
  report_.running = seat.token;
  joined_by_ = roster;
  started_ = Clock::now();
  hung_at_ = after(hung_after);
  if (action == MemberAction::resume) {
    for (const NodeId node : resumers(view)) report_.resumed_with.push_back(view.reports.at(node).offer);
  }
  const char* how = seat.voter ? "as a founder" : "as a learner";
  spdlog::info("catalog: node {} starts its member {}", self_,
               action == MemberAction::take ? how : "from its disk");
}

void Warden::stop(const std::string& why) {
  if (member_) spdlog::info("catalog: the member on node {} stops: {}", self_, why);
  member_.reset();
  caught_up_ = report_.leads = report_.serving = report_.behind = report_.stalled = false;
  served_until_ = {};
  report_.running = 0;
  report_.resumed_with.clear();
}

void Warden::rest(const std::string& why) {
  stop(why);
  if (why != trouble_) spdlog::warn("catalog: node {} cannot run a member: {}", self_, why);
  trouble_ = why;
  next_rest_ = std::clamp(2 * next_rest_, first_rest, longest_rest);
  rest_until_ = after(next_rest_);
  report_.resting = report_.troubled = true;
}

void Warden::close() {
  stop("the node is stopping");
  if (report_.knows.floor != saved_.floor) save(report_.disk);
}

}  // namespace cairn::catalog
