#include "catalog/replica.hpp"

#include <algorithm>

namespace cairn::catalog {

Replica::Replica(Life life, Store& store, Witness& witness, Sizes sizes)
    : life_(std::move(life)), store_(store), witness_(witness), sizes_(sizes), history_(sizes.history_bytes) {
  const Head& latest = store.state().latest();
  const auto known = witness.recall();
  if (known && (latest.stamp <= std::max(known->stored, known->begun) || !latest.is_sure()))
    remembered_ = known->stored;
}

// What the host remembers must outlast a state in doubt, since it may be the proof against that state.
void Replica::witness(const Head& latest, const auto& write) {
  if (!latest.is_sure()) return write();
  if (remembered_) witness_.keep({*remembered_, latest.stamp});
  write();
  remembered_ = latest.stamp;
  witness_.keep({latest.stamp, latest.stamp});
}

Reply Replica::answer(const Request& request, Millis now) {
  Reply reply{.life = life_};
  if (std::holds_alternative<Poll>(request.body)) {
    reply.granted = !heard_ || heard_->node == request.from ||
                    now - heard_at_ >= patience(timing::loyalty, heard_->signs);
  } else if (request.life == life_) {
    reply.granted = std::visit([this](const auto& body) { return grant(body); }, request.body);
  }
  listen(request, now);

  if (const auto* read = std::get_if<Read>(&request.body); read != nullptr && reply.granted)
    reply.page = store_.read(read->from, sizes_.page_bytes);
  if (const auto* promise = std::get_if<Promise>(&request.body); promise != nullptr && promise->send_history)
    reply.history = history_.all();
  reply.state = store_.state();
  reply.steady = steady_;
  reply.proven = proven_;
  reply.copied = copied_;
  reply.remembered = remembered_;
  reply.heard = heard_;
  if (reply.heard) reply.heard->silence = now - heard_at_;
  return reply;
}

// A node outside the ballot listens too, so that it does not stand while it waits to rejoin.
void Replica::listen(const Request& request, Millis now) {
  const bool same = heard_ && heard_->node == request.from;
  const auto hear = [&](const auto& body) {
    if constexpr (requires { body.ballot; }) {
      if (body.ballot < store_.state().promised) return;
      if (!same) heard_ = Heard{request.from};
      if constexpr (requires { body.full_strength; }) heard_->full_strength = body.full_strength;
      heard_at_ = now;
    }
  };
  std::visit(hear, request.body);
  if (const auto* release = std::get_if<Release>(&request.body); release != nullptr && same) {
    heard_ = release->successor ? std::optional(Heard{*release->successor}) : std::nullopt;
    heard_at_ = now;
  }
}

bool Replica::grant(const Promise& promise) {
  Durable state = store_.state();
  if (state.promised != promise.polled) return false;
  state.promised = promise.ballot;
  store_.save(state, {});
  return true;
}

bool Replica::grant(const Append& append) {
  if (!holds(append.ballot)) return false;
  Durable state = store_.state();
  const auto first = std::ranges::find(append.writes, state.head.stamp, &Write::previous);
  if (first == append.writes.end()) return true;
  const std::span missing(first, append.writes.end());
  std::vector<Change> changes;
  for (const Write& write : missing)
    changes.insert(changes.end(), write.changes.begin(), write.changes.end());
  state.head = missing.back().head;
  witness(state.latest(), [&] { store_.save(state, changes); });
  for (const Write& write : missing) history_.add(write);
  steady_ = proven_ = true;
  return true;
}

bool Replica::grant(const Copy& copy) {
  if (!holds(copy.ballot)) return false;
  const Durable& state = store_.state();
  if (copy.head.stamp <= state.head.stamp || (copy.from && copy.from != copied_)) return true;
  store_.stage(!copy.from, copy.page.records);
  if (copy.page.next) {
    copied_ = {copy.head.stamp, *copy.page.next};
    return true;
  }
  install(copy.head);
  return true;
}

void Replica::install(const Head& head) {
  Durable state = store_.state();
  state.head = head;
  if (head.is_first()) {
    const Incarnation recovery = state.promised.recovery;
    state.promised = std::max(state.promised, head.stamp.ballot);
    if (recovery > head.incarnation()) state.promised.recovery = recovery;
    heard_.reset();
  }
  witness(state.latest(), [&] { store_.install(state); });
  copied_.reset();
  history_.clear();
  steady_ = proven_ = !head.is_first();
}

bool Replica::is_news(const Check& check) const {
  // Only a state of this ballot is sure to cover all that an old disk has forgotten.
  return check.note.stamp.ballot == check.ballot && check.note.stamp > store_.state().latest().stamp;
}

bool Replica::needs_disk(const Request& request) const {
  const auto* check = std::get_if<Check>(&request.body);
  return check != nullptr ? is_news(*check) : !std::holds_alternative<Poll>(request.body);
}

bool Replica::grant(const Check& check) {
  if (!holds(check.ballot)) return false;
  if (is_news(check)) {
    Durable state = store_.state();
    state.note = check.note;
    witness(state.note, [&] { store_.save(state, {}); });
    proven_ = true;
  }
  return true;
}

bool Replica::grant(const Found& found) {
  if (store_.state().head.incarnation() >= found.first.incarnation()) return false;
  store_.stage(true, {});
  install(found.first);
  return true;
}

}  // namespace cairn::catalog
