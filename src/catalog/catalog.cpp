#include "catalog/catalog.hpp"

namespace cairn::catalog {

Catalog::Catalog(const ClusterConfig& config, const AddressBook& book, NodeId self, net::Network& network,
                 net::Router& router, AskArchive ask_archive)
    : book_(book),
      self_(self),
      network_(network),
      ask_archive_(std::move(ask_archive)),
      replica_(config, self, router),
      node_check_(std::make_shared<NodeCheck>(book.configured(), config.name)),
      proposer_(self, config.replace_after, {}, config.job ? config.job->incarnation : 1,
                config.job ? Founding::by_each : Founding::by_first) {}

template <class Event>
void Catalog::feed(const Event& event) {
  std::unique_lock lock(mutex_);
  const auto awaited = [this] {
    const auto& recovery = proposer_.recovery();
    return std::tuple(proposer_.claim().has_value(),
                      recovery ? std::optional(recovery->stage()) : std::nullopt);
  };
  const auto before = awaited();
  event();
  const std::vector<Write> ended = advance_writes();
  const auto outcome = ended.empty() ? Done{} : attempt([this] { throw_unless_held(); });
  if (proposer_.next_tick() < tick_period_) hurried_.notify_one();
  if (awaited() != before) changed_.notify_all();
  send_calls(lock);
  for (const Write& write : ended) write.done(outcome);
}

// It releases the lock, since a call on a network that has stopped fails on the caller's thread.
void Catalog::send_calls(std::unique_lock<std::mutex>& lock) {
  const std::vector<Call> calls = proposer_.take_calls();
  lock.unlock();
  for (const Call& call : calls) {
    const auto done = [this, node = call.request.to, ticket = call.ticket](Result<Reply> result) {
      const auto reply = result.ok() ? std::optional(std::move(result.value())) : std::nullopt;
      feed([&] { proposer_.receive(node, ticket, reply); });
    };
    if (call.request.to == self_ && std::holds_alternative<Poll>(call.request.body)) {
      if (auto reply = replica_.poll()) {
        done(std::move(*reply));
        continue;
      }
    }
    auto link = attempt([&] { return channel(call.request); });
    if (!link.ok()) {
      done(link.failure());
      continue;
    }
    const Signs signs = link.value()->signs(link.value()->silence());
    net::call(*link.value(), call.request, patience(call.timeout, signs), done);
  }
}

std::shared_ptr<net::Channel> Catalog::channel(const Request& request) {
  const std::lock_guard lock(channels_mutex_);
  auto& channel = channels_[{request.to, is_bulk(request.body)}];
  if (!channel)
    channel = network_.connect(book_.at(request.to).address,
                               {.check_node = std::bind_front(&NodeCheck::require, node_check_, request.to),
                                .traffic = net::Traffic::control});
  return channel;
}

std::future<Result<Reply>> Catalog::ask(const Request& request, Millis timeout) {
  return net::start(*channel(request), request, timeout);
}

void Catalog::start() {
  tick(0ms);
  ticker_ = start_thread([this](const std::stop_token& stop) {
    for (Instant ticked = Clock::now();;) {
      std::unique_lock lock(mutex_);
      const Millis period = tick_period_ = proposer_.next_tick();
      hurried_.wait_for(lock, stop, period, [&] { return proposer_.next_tick() < period; });
      lock.unlock();
      if (stop.stop_requested()) return;
      const auto elapsed = std::chrono::floor<Millis>(Clock::now() - ticked);
      note_lag(ticked + period);
      ticked += elapsed;
      tick(elapsed);
    }
  });
}

void Catalog::tick(Millis elapsed) {
  feed([&] {
    if (standstill_) *standstill_ += std::min(elapsed, timing::longest_tick);
    const bool hangs = standstill_ > patience(timing::standstill, {own_lag()});
    if (hangs && holds_term()) proposer_.resign("its coordinator has made no progress");
    proposer_.set_lag(own_lag());
    proposer_.withdraw(
        withdrawn_ || hangs ||
        (Clock::now() < stepped_back_until_ && replica_.times_called() == calls_at_step_back_));
    proposer_.set_date(std::chrono::floor<Millis>(std::chrono::system_clock::now().time_since_epoch()));
    proposer_.tick(elapsed, book_.read());
    if (proposer_.status().problem.empty()) archive_trouble_.clear();
    const auto question = asking_archive_ ? std::nullopt : proposer_.take_archive_question();
    if (!question) return;
    asking_archive_ = true;
    archive_thread_.run([this, question] {
      auto state = attempt([&] { return ask_archive_(question->second); });
      feed([&] {
        asking_archive_ = false;
        archive_trouble_ = state.ok() ? "" : state.failure().message;
        proposer_.hear_archive(question->first, state.ok() ? std::optional(state.value()) : std::nullopt);
      });
    });
  });
}

CatalogStatus Catalog::status() const {
  const std::lock_guard lock(mutex_);
  CatalogStatus status = proposer_.status();
  if (!status.problem.empty() && !archive_trouble_.empty()) status.problem += " (" + archive_trouble_ + ")";
  if (std::string trouble = replica_.trouble(); !trouble.empty()) status.problem = std::move(trouble);
  return status;
}

std::optional<Claim> Catalog::await_claim(Millis wait, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, stop, wait, [this] { return proposer_.claim().has_value(); }))
    return std::nullopt;
  return claim_ = *proposer_.claim();
}

bool Catalog::holds_term() const {
  const auto claim = proposer_.claim();
  return claim && claim->term == claim_.term;
}

void Catalog::throw_unless_held() const {
  if (!holds_term()) fail(Errc::refused, "term {} has ended: {}", claim_.term, proposer_.why_resigned());
}

void Catalog::require_term() {
  const std::lock_guard lock(mutex_);
  throw_unless_held();
}

void Catalog::show_progress() {
  const std::lock_guard lock(mutex_);
  standstill_ = 0ms;
}

Records Catalog::load(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const Claim claim = claim_;
  lock.unlock();
  Records records = read_all(self_, claim.life, claim.incarnation, stop);
  // The pages fit together if nobody else has written since the claim.
  write({}, stop);
  return records;
}

Records Catalog::read_all(NodeId node, const Life& life, Incarnation incarnation,
                          const std::stop_token& stop) {
  Records records;
  for (std::optional<std::string> from = ""; from;) {
    check_stop(stop);
    Reply reply = std::move(ask({self_, node, life, Read{*from}}, timing::disk_call).get().value());
    if (!reply.granted || reply.state.head.incarnation() != incarnation)
      fail(Errc::unavailable, "node {} has lost its copy of the catalog", node);
    for (Change& record : reply.page.records)
      records.emplace_hint(records.end(), std::move(record.key), std::move(record.value.value()));
    from = std::move(reply.page.next);
  }
  return records;
}

void Catalog::write(const std::vector<Change>& changes, const std::stop_token& stop) {
  const auto outcome = std::make_shared<std::optional<Result<Done>>>();
  start_write(changes, [this, outcome](Result<Done> result) {
    const std::lock_guard lock(mutex_);
    *outcome = std::move(result);
    changed_.notify_all();
  });
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, stop, [&] { return outcome->has_value(); })) check_stop(stop);
  outcome->value().value();
}

void Catalog::start_write(std::vector<Change> changes, Callback<Done> done) {
  std::deque<std::vector<Change>> parts(1);
  std::size_t bytes = 0;
  for (Change& change : changes) {
    if (change.bytes() > record_bytes)
      fail(Errc::invalid, "a record of {} bytes is too large for the catalog; the limit is {}",
           change.bytes(), record_bytes);
    if (!parts.back().empty() && bytes + change.bytes() > write_bytes) {
      parts.emplace_back();
      bytes = 0;
    }
    bytes += change.bytes();
    parts.back().push_back(std::move(change));
  }
  feed([&] { writes_.push_back({std::move(parts), std::move(done)}); });
}

std::vector<Catalog::Write> Catalog::advance_writes() {
  std::vector<Write> ended;
  while (!writes_.empty() && !(holds_term() && proposer_.busy())) {
    if (auto& parts = writes_.front().parts; holds_term() && !parts.empty()) {
      proposer_.submit(std::move(parts.front()));
      parts.pop_front();
    } else {
      ended.push_back(std::move(writes_.front()));
      writes_.pop_front();
    }
  }
  return ended;
}

void Catalog::resign(const std::string& why) {
  feed([&] {
    standstill_.reset();
    if (holds_term()) proposer_.resign(why);
  });
}

bool Catalog::hand_over() {
  bool resigned = false;
  feed([&] { resigned = proposer_.hand_over(); });
  return resigned;
}

void Catalog::withdraw() {
  const std::lock_guard lock(mutex_);
  withdrawn_ = true;
}

void Catalog::step_back() {
  const std::lock_guard lock(mutex_);
  stepped_back_until_ = after(60s);
  calls_at_step_back_ = replica_.times_called();
}

Records Catalog::peek(const std::stop_token& stop) {
  std::map<NodeId, std::future<Result<Reply>>> polls;
  for (const NodeId node : present_nodes(*book_.read())) polls[node] = ask({self_, node}, timing::call);
  Replies answers;
  for (auto& [node, poll] : polls) {
    if (auto reply = poll.get(); reply.ok()) answers[node] = std::move(reply.value());
  }
  const auto source = most_recent(answers);
  if (!source) fail(Errc::unavailable, "no node that answers has a catalog");
  const Reply& answer = answers.at(*source);
  return read_all(*source, answer.life, answer.state.head.incarnation(), stop);
}

void Catalog::await_stage(Recovery::Stage stage, Instant end, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const Recovery& recovery = proposer_.recovery().value();
  const bool reached = changed_.wait_until(lock, stop, end, [&] { return recovery.stage() >= stage; });
  check_stop(stop);
  if (!reached) fail(Errc::unavailable, "a catalog needs {} nodes, and fewer answer", quorum);
  if (recovery.stage() == Recovery::Stage::failed) raise(recovery.failure());
}

Incarnation Catalog::begin_recovery(const Nodes& stopped, const std::stop_token& stop) {
  feed([this] { proposer_.begin_recovery(); });
  // Nodes that have only just started get a moment to answer.
  await_stage(Recovery::Stage::polled, after(4 * timing::call), stop);
  const std::lock_guard lock(mutex_);
  if (const Status refusal = proposer_.recovery()->check_poll(stopped); !refusal.ok()) raise(refusal);
  return proposer_.recovery()->highest_incarnation();
}

Adopted Catalog::adopt(Incarnation incarnation, Nodes stopped, const std::stop_token& stop) {
  feed([&] { proposer_.recovery()->ask_promises(incarnation, std::move(stopped), proposer_.calls()); });
  await_stage(Recovery::Stage::adopted, Instant::max(), stop);
  const std::lock_guard lock(mutex_);
  return proposer_.recovery()->take_adopted();
}

void Catalog::install(Records records, const std::stop_token& stop) {
  feed([&] { proposer_.recovery()->install(std::move(records), proposer_.calls()); });
  await_stage(Recovery::Stage::installed, Instant::max(), stop);
}

void Catalog::end_recovery() {
  feed([this] { proposer_.end_recovery(); });
}

}  // namespace cairn::catalog
