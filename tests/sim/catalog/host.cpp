#include "sim/catalog/host.hpp"

#include <algorithm>

namespace cairn::sim {

using namespace catalog;

namespace {

struct FailedSync {};

constexpr Millis rest = timing::call + 1s;

}  // namespace

CatalogCluster::CatalogCluster(Simulation& in)
    : simulation(in),
      sizes{in.random.one_of<std::size_t>({1, 400, 1500, 8000, Sizes().history_bytes}),
            in.random.one_of<std::size_t>({1, 60, 1000, Sizes().page_bytes})} {}

std::size_t CatalogCluster::bad_nodes() const {
  return std::ranges::count_if(hosts,
                               [](const CatalogHost* host) { return host->process.alive && host->bad(); });
}

bool CatalogCluster::beyond_limit(const Divergence& divergence) const {
  const auto bad = bad_promises.find(divergence.ballot);
  return bad != bad_promises.end() && bad->second.size() > 1 &&
         std::ranges::any_of(bad->second, [](const auto& node) { return node.second; });
}

CatalogHost::CatalogHost(CatalogCluster& cluster, Process& in)
    : id(cluster.hosts.size()), process(in), cluster_(cluster), simulation_(cluster.simulation) {
  cluster.hosts.push_back(this);
}

void CatalogHost::start(Owner owner) {
  running_.emplace(
      Running{std::move(owner), Proposer(id, cluster_.replace_after, cluster_.sizes, 1, cluster_.founding)});
  running_->proposer.set_date(simulation_.now());
  running_->proposer.tick(0ms, running_->owner.members());
  carry_out();
  simulation_.schedule.after(process, simulation_.random.between(1ms, cluster_.tick),
                             [this, now = simulation_.now()] { tick(now); });
}

void CatalogHost::stop() { running_.reset(); }

void CatalogHost::replace_disk(CatalogDisk disk) {
  bad_ |= disk.state != disk_.state;
  disk_ = std::move(disk);
}

void CatalogHost::tick(Millis last) {
  const Millis now = simulation_.now();
  simulation_.schedule.after(process, cluster_.tick, [this, now] { tick(now); });
  const Millis elapsed = (now - last) * clock_rate;
  clock_ += elapsed - (now - last);
  std::vector<Ticket> overdue;
  for (const auto& [ticket, call] : running_->deadlines) {
    if (call.second <= now + clock_) overdue.push_back(ticket);
  }
  for (const Ticket ticket : overdue) end_call(ticket, std::nullopt);
  running_->proposer.set_date(now);
  running_->proposer.tick(elapsed, running_->owner.members());
  if (recovering() && !running_->recovery->advance(running_->proposer)) end_recovery();
  ask_archive();
  carry_out();
}

void CatalogHost::recover(RecoveryOrder order) {
  if (recovering()) return;
  running_->recovery.emplace(cluster_, std::move(order));
  running_->proposer.begin_recovery();
}

void CatalogHost::end_recovery() {
  running_->recovery.reset();
  feed([](Proposer& proposer) { proposer.end_recovery(); });
}

void CatalogHost::ask_archive() {
  const auto question = running_->asking_archive ? std::nullopt : running_->proposer.take_archive_question();
  if (!question) return;
  running_->asking_archive = true;
  auto state = cluster_.ask_archive();
  if (state) state->incarnation = cluster_.verdicts.settle(state->incarnation, question->second);
  const Millis delay = simulation_.random.between(1ms, state ? 60ms : 2s);
  simulation_.schedule.after(process, delay, [this, question, state] {
    running_->asking_archive = false;
    feed([&](Proposer& proposer) { proposer.hear_archive(question->first, state); });
  });
}

void CatalogHost::feed(const std::function<void(Proposer&)>& event) {
  event(running_->proposer);
  carry_out();
}

void CatalogHost::carry_out() {
  Running& run = *running_;
  for (Call& call : run.proposer.take_calls()) send(std::move(call));
  const std::optional<Claim> claim = run.proposer.claim();
  if (run.claim && (!claim || claim->term != run.claim->term)) {
    simulation_.trace("node {} loses term {:x}: {}", id, run.claim->term, run.proposer.why_resigned());
    run.claim.reset();
    run.on_success = nullptr;
    run.owner.deposed();
  }
  if (claim && !run.claim) {
    simulation_.trace("node {} claims term {:x}", id, claim->term);
    cluster_.oracle.claimed(id, *claim);
    run.claim = claim;
    in_term([this] { running_->owner.claimed(*running_->claim); });
  }
  if (run.on_success && !run.proposer.busy()) {
    cluster_.oracle.succeeded(id);
    in_term(std::exchange(run.on_success, nullptr));
  }
}

void CatalogHost::in_term(Schedule::Action action) {
  simulation_.schedule.after(process, 0ms, [this, term = claim()->term, action = std::move(action)] {
    if (claim() && claim()->term == term) action();
  });
}

void CatalogHost::send(Call call) {
  Random& random = simulation_.random;
  cluster_.oracle.sent(call.request);
  CatalogHost& to = *cluster_.hosts.at(call.request.to);
  // A port with no process behind it refuses at once, but a machine that is off says nothing.
  const bool early = (!to.process.alive && random.percent(50)) ||
                     (cluster_.failing_calls > 0 && random.below(1000) < cluster_.failing_calls);
  running_->deadlines[call.ticket] = {to.id, simulation_.now() + clock_ + (early ? 0ms : call.timeout)};

  const auto request = std::make_shared<const Request>(std::move(call.request));
  Schedule::Action deliver = [this, &to, request, ticket = call.ticket, life = process.life] {
    if (!to.process.alive) return;
    to.serve(request, [this, &to, ticket, life](std::optional<Reply> reply) {
      if (process.life != life) return;
      to.transmit(*this, [this, ticket, reply = std::move(reply)] { end_call(ticket, reply); });
    });
  };
  if (!cluster_.intercept) return transmit(to, std::move(deliver));
  transmit(to, [this, request, deliver = std::move(deliver)] { cluster_.intercept(*request, deliver); });
}

// A node's calls to itself seldom meet the weather.
void CatalogHost::transmit(CatalogHost& to, Schedule::Action action) {
  if (&to == this && simulation_.random.percent(95))
    return simulation_.schedule.after(process, 0ms, std::move(action));
  simulation_.schedule.send(process, to.process, std::move(action));
}

void CatalogHost::end_call(Ticket ticket, const std::optional<Reply>& reply) {
  const auto call = running_->deadlines.extract(ticket);
  if (!call) return;
  running_->proposer.receive(call.mapped().first, ticket, reply);
  carry_out();
}

void CatalogHost::submit(std::vector<Change> changes, Schedule::Action done) {
  cluster_.oracle.submitted(id, claim().value(), changes);
  running_->on_success = std::move(done);
  running_->proposer.submit(std::move(changes));
  carry_out();
}

void CatalogHost::load(std::function<void(Records)> done) { read_from("", {}, std::move(done)); }

void CatalogHost::read_from(const std::string& key, Records records, std::function<void(Records)> done) {
  const auto take = [this, held = claim().value(), records = std::move(records),
                     done = std::move(done)](const std::optional<Reply>& reply) mutable {
    if (!claim() || claim()->term != held.term) return;
    if (!reply || !reply->granted || reply->state.head.incarnation() != held.incarnation)
      return feed([](Proposer& own) { own.resign("it cannot load the records"); });
    apply_changes(reply->page.records, records);
    if (reply->page.next) return read_from(*reply->page.next, std::move(records), std::move(done));
    submit({}, [this, held, records = std::move(records), done = std::move(done)] {
      cluster_.oracle.loaded(held, records);
      done(records);
    });
  };
  const auto request = std::make_shared<const Request>(Request{id, id, claim()->life, Read{key}});
  simulation_.schedule.after(process, simulation_.random.between(0ms, 1ms),
                             [this, request, answer = Answer(take)] { serve(request, answer); });
}

// The replica has one thread, so every request waits for the sync before it.
void CatalogHost::serve(const Shared& request, const Answer& answer) {
  const auto busy = [this] { return running_->busy_until - simulation_.now(); };
  if (busy() > 0ms)
    return simulation_.schedule.after(process, busy(), [this, request, answer] { serve(request, answer); });
  std::optional<Reply> reply = this->answer(*request);
  if (busy() <= 0ms) return answer(std::move(reply));
  simulation_.schedule.after(process, busy(), [answer, reply = std::move(reply)] { answer(reply); });
}

std::optional<Reply> CatalogHost::answer(const Request& request) {
  Running& run = *running_;
  if (!run.replica) {
    if (simulation_.now() < run.next_life) return std::nullopt;
    run.store.emplace(disk_, [this](CatalogDisk disk) { sync(std::move(disk)); });
    run.born_after = cluster_.oracle.latest().stamp;
    run.replica.emplace(Life{simulation_.random.next(), 0}, *run.store, memory, cluster_.sizes);
  }
  try {
    Reply reply = run.replica->answer(request, simulation_.now() + clock_);
    CatalogOracle::replied(id, reply, run.born_after);
    return reply;
  } catch (const FailedSync&) {
    ++simulation_.counts["failed syncs"];
    fail_store();
    return std::nullopt;
  }
}

void CatalogHost::fail_store() {
  simulation_.trace("FAULT: the store of node {} fails", id);
  running_->replica.reset();
  running_->next_life = simulation_.now() + simulation_.random.one_of({0ms, 0ms, rest});
}

void CatalogHost::sync(CatalogDisk disk) {
  Random& random = simulation_.random;
  const bool fails = cluster_.failing_syncs > 0 && random.below(1000) < cluster_.failing_syncs;
  if (fails && random.percent(50)) throw FailedSync{};

  const Durable& state = disk.state;
  const bool wrote = state.head != disk_.state.head || disk.records != disk_.records;
  if (wrote) cluster_.oracle.stored(id, disk);
  if (simulation_.traced != nullptr) {
    simulation_.trace("node {} has promised {}.{}+{}, holds {}, note {}", id, state.promised.incarnation,
                      state.promised.number, state.promised.recovery, text_of(state.head),
                      text_of(state.note.stamp));
  }
  if (bad_ && !wrote && state.promised != disk_.state.promised)
    cluster_.bad_promises[state.promised][id] |= state.latest().exists();
  const bool repairs = (wrote && !state.head.is_first()) || state.note != disk_.state.note;
  if (repairs && state.latest().incarnation() >= highest_) bad_ = false;
  highest_ = std::max(highest_, state.latest().incarnation());
  disk_ = std::move(disk);
  running_->busy_until = std::max(slow_until, simulation_.now() + random.between(0ms, cluster_.disk_time));
  if (cluster_.on_stored) cluster_.on_stored(id);
  if (fails) throw FailedSync{};
}

}  // namespace cairn::sim
