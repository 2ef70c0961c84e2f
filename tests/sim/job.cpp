#include "sim/job.hpp"

#include "sim/user.hpp"

namespace cairn::sim {

Job& Job::launch(World& world, const Script& script) {
  return *world.jobs.emplace_back(std::make_unique<Job>(world, script));
}

Job::Job(World& world, const Script& script)
    : world_(world),
      script_(script),
      claim_{.run = World::run_name(script.run),
             .job = fmt::format("j{}", world.jobs.size()),
             .take_over = script.take_over},
      size_(script.probe ? 2 : world.random.between(1, world.plan.most_ranks)),
      began_(world.now()) {
  ++world.counts["jobs"];
  world.trace("job {} starts on run {} with {} ranks{}", claim_.job, claim_.run, size_,
              script.take_over ? ", taking over" : "");
  const Millis spread = world.random.one_of({50ms, 50ms, 1500ms});
  for (std::uint32_t i = 0; i < size_; ++i) {
    Rank& rank = *ranks_.emplace_back(std::make_unique<Rank>(world));
    world.schedule.after(rank.process, world.random.between(0ms, spread),
                         [this, &rank, i] { restart(rank, i); });
  }
  world.schedule.after(world.outside, 100ms, [this] { tick(); });
}

void Job::restart(Rank& rank, std::uint32_t number) {
  commit::query::Meet question{claim_.run, claim_.job, 0, number, size_, {Choice::restart_point, true, true}};
  question.take_over = claim_.take_over;
  size_ > 1 ? meet(rank, question) : hold_run(rank, [=, this, &rank] { meet(rank, question); });
}

void Job::meet(Rank& rank, const commit::query::Meet& question) {
  ask(world_, rank, question, [=, this, &rank](const commit::Answer& answer, Incarnation incarnation) {
    commit::query::Meet next = question;
    if (!answer.waits_for.empty()) {
      if (answer.meeting != 0) next.named = answer.meeting;
      return meet(rank, next);
    }
    const bool all_unfit =
        answer.status.code == Errc::refused && answer.status.message.starts_with("every version");
    if (!answer.status.ok() && !all_unfit) return kill(true);
    if (question.agenda.choice != Choice::none) world_.oracle.restarted(incarnation, claim_, began_, answer);
    // A job that finds every version unfit goes on from nothing.
    next.agenda.choice = Choice::none;
    next.named = 0;
    if (all_unfit) return meet(rank, next);
    const auto go_on = [this] {
      ++restarted_;
      last_ = std::max(last_, world_.oracle.newest(claim_.run).version);
    };
    size_ > 1 ? hold_run(rank, go_on) : go_on();
  });
}

void Job::hold_run(Rank& rank, const Schedule::Action& then) {
  Rank::Party& party = rank.join(claim_, {});
  party.advance = [this, &party, then] {
    if (!party.verdict) return;
    const Schedule::Action next = party.decided() ? Schedule::Action([this] { kill(true); }) : then;
    party.advance = [] {};
    next();
  };
}

void Job::kill(bool loudly) {
  if (std::exchange(over_, true)) return;
  world_.trace("job {} ends", claim_.job);
  for (const auto& rank : ranks_) rank->die(loudly);
}

void Job::tick() {
  if (over_) return;
  world_.schedule.after(world_.outside, 100ms, [this] { tick(); });
  const bool rank_died = std::any_of(ranks_.begin(), ranks_.begin() + size_,
                                     [](const auto& rank) { return !rank->process.alive; });
  if (restarted_ < size_) {
    // A probe waits for the last job's claim, which lasts longer among many nodes. If it gave up just as it
    // got the run, its own claim would do the same to the next.
    const Millis wait = world_.plan.patience + 2s;
    if (rank_died || world_.now() - began_ > (script_.probe ? silence_among(world_.plan.nodes, wait) : wait))
      kill(true);
    return;
  }
  for (const Attempt* attempt : std::exchange(open_, {})) {
    bool ended = true;
    for (std::uint32_t i = 0; i < size_; ++i) {
      ended &= attempt->writers[i] != nullptr ? attempt->writers[i]->over() : !ranks_[i]->process.alive;
    }
    ended ? finish(*attempt) : open_.push_back(attempt);
  }
  const bool stopping = script_.probe ? !attempts_.empty() : world_.calm || rank_died;
  if (stopping && open_.empty()) kill(true);
  if (over_ || stopping || world_.now() < next_at_ || open_.size() >= 2) return;

  // A real begin returns only once it is admitted. Other seeds stand for programs that begin on several
  // threads.
  const auto beginning = [](const Attempt* open) {
    return open->writers[0] == nullptr || open->writers[0]->beginning();
  };
  if (world_.plan.single_failure && std::ranges::any_of(open_, beginning)) return;

  next_at_ = world_.now() + world_.random.between(0ms, world_.plan.pace);
  last_ += world_.random.between(2, 3);
  begin(last_, 0);
  // It may come too late for its turn, and then it is refused.
  if (misbehaves()) begin(last_ - 1, 0);
}

void Job::finish(const Attempt& attempt) {
  const auto any = [&](Errc code) {
    return std::ranges::any_of(attempt.writers,
                               [&](const Writer* writer) { return writer && writer->outcome() == code; });
  };
  saved_any_ |= any(Errc::ok);
  // With one failure nothing may be refused, and a second attempt could come too late for its turn.
  if (any(Errc::ok) || script_.probe || world_.calm || world_.plan.single_failure) return;
  if (any(Errc::refused) && world_.random.percent(50)) return kill(true);
  if (world_.random.percent(50)) begin(attempt.version, attempt.number + 1);
}

void Job::begin(VersionId version, std::uint32_t number) {
  Random& random = world_.random;
  Attempt& attempt = attempts_.emplace_back(Attempt{version, number, std::vector<Writer*>(size_)});
  open_.push_back(&attempt);
  if (number > 0) ++world_.counts["second attempts"];

  WriteOptions options{.deadline = 10s, .room_wait = 20s};
  if (!script_.probe && !world_.plan.single_failure) {
    options = {random.one_of({1s, 4s}), random.percent(15) ? WhenFull::refuse : WhenFull::wait,
               random.one_of({2s, 6s})};
  }
  options.allow_empty = true;
  // With one failure nothing may be refused, and any other base could be pruned before the ranks begin.
  if (const commit::Record newest = world_.oracle.newest(claim_.run);
      !script_.probe && newest.version > 0 && random.percent(world_.plan.based)) {
    options.base = newest.version;
    for (const auto& [txn, record] : world_.oracle.records()) {
      if (!world_.plan.single_failure && record.run == claim_.run && record.readable() && random.percent(10))
        options.base = record.version;
    }
    ++world_.counts["versions on a base"];
  }
  commit::Report report = claim_;
  for (std::uint32_t i = 0; i < size_; ++i) {
    report.writing = {version, number, i, size_, options};
    begin(*ranks_[i], report, &attempt.writers[i]);
  }
  if (misbehaves()) {
    ++world_.counts["repeated ranks"];
    report.writing->rank = random.below(size_);
    begin(*ranks_.emplace_back(std::make_unique<Rank>(world_)), report, nullptr);
  }
}

void Job::begin(Rank& rank, const commit::Report& report, Writer** slot) {
  Random& random = world_.random;
  const bool flawed = !script_.probe && random.percent(world_.plan.flaws);
  const Writer::Script script{
      static_cast<std::uint32_t>(script_.probe ? script_.segments : random.one_of({0, 1, 1, 2, 4})),
      misbehaves() && random.percent(30), misbehaves(),
      flawed ? random.one_of({Flaw::repeated_key, Flaw::overlap}) : Flaw::none, script_.shrink};
  const Millis delay = random.between(0ms, slot == nullptr || misbehaves() ? 1500ms : 80ms);
  world_.schedule.after(rank.process, delay, [this, &rank, report, script, slot] {
    Writer& writer = writers_.emplace_back(world_, rank, report, script);
    if (slot != nullptr) *slot = &writer;
  });
}

}  // namespace cairn::sim
