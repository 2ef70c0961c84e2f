#include "net/connection.hpp"

#include "base/serial.hpp"
#include "net/tls_stream.hpp"

namespace cairn::net {
namespace {

/// Each read fills what the current message lacks, and then a buffer of this size on the stack.
constexpr std::size_t read_ahead_bytes = 4 * KiB;

/// How much one connection may read or write before the others on its thread get to.
class Turn {
 public:
  bool over() const { return spent_ >= 1 * MiB; }
  void spend(std::size_t bytes) { spent_ += std::max(bytes, 64 * KiB); }

 private:
  std::size_t spent_ = 0;
};

}  // namespace

Connection::Connection(std::shared_ptr<Loop> loop, Role role, std::shared_ptr<const Identity> identity)
    : loop_(std::move(loop)), role_(role), identity_(std::move(identity)) {}

void Connection::begin() {
  loop_->adopt(shared_from_this());
  loop_->watch(*this);
  begun_at_ = read_at_ = written_at_ = loop_->awake();
}

void Connection::attach(std::unique_ptr<Stream> stream, TlsContext serving) {
  stream_ = std::move(stream);
  plain_ = stream_.get();
  serving_ = std::move(serving);
  try {
    if (role_ == Role::client) {
      start_handshake(needs_tls(identity_->tls, ends().same_host) ? identity_->client_context() : nullptr);
      greetings_.push(Kind::handshake, 0, {.head = handshake_->hello()});
    }
  } catch (...) {
    return close(current_failure());
  }
  flush();
}

void Connection::start_handshake(const TlsContext& tls) {
  handshake_ = std::make_unique<Handshake>(role_, *identity_, tls ? Binding{} : Binding::to(ends(), role_),
                                           protocol_version, own_name());
  if (tls) stream_ = encrypt(std::move(stream_), *loop_, tls, role_, *identity_);
}

bool Connection::follow_client() {
  try {
    const std::optional<std::byte> first = stream_->peek().value();
    if (!first) return false;
    const bool encrypted = first == first_tls_byte;
    if (encrypted && !has_room_for_tls()) return false;
    const TlsContext serving = std::exchange(serving_, nullptr);
    start_handshake(encrypted ? serving : nullptr);
    if (!encrypted && needs_tls(identity_->tls, ends().same_host)) {
      reject(failure(Errc::refused, R"(this node requires TLS; set tls = "{}" in the client's configuration)",
                     name_of(identity_->tls)));
    }
    return true;
  } catch (...) {
    close(current_failure());
    return false;
  }
}

bool Connection::tick() {
  // The stream does not report a trickle, but it shows that the peer is alive.
  if (receiving() && !awaits_pass()) read();
  if (open()) return on_tick();
  if (state_ == State::closing && write_stall() > tuning::patience) close({});
  return state_ == State::closing;
}

void Connection::probe() {
  if (!open()) return;
  vitals().found_deaf(stream_ ? stream_->unacknowledged() : age() >= tuning::probe_period);
  if (trusted_ && outbox_.empty() && write_stall() >= tuning::probe_period) send(Kind::pulse, 0, {});
  loop_->watch(*this);
}

// Reading.

void Connection::read() {
  if (serving_ && wants_bytes() && wants_messages() && !follow_client()) return await_bytes();
  std::array<std::byte, read_ahead_bytes> ahead;
  for (Turn turn; wants_bytes() && !turn.over();) {
    const ByteSpan target = gap();
    auto got = stream_->read(target, ahead);
    if (!got.ok()) return close(got.failure());
    const std::size_t bytes = got.value();
    if (bytes == 0) break;
    read_at_ = loop_->awake();
    loop_->watch(*this);
    if (body_coming_) Gauge::of(Way::link_in).moved(bytes);
    if (open()) on_bytes_heard(bytes);
    const std::size_t placed = std::min(bytes, target.size());
    digest(placed, ByteView(ahead).first(bytes - placed));
    if (bytes < target.size() + ahead.size()) break;
    turn.spend(bytes);
  }
  await_bytes();
}

void Connection::await_bytes() {
  if (!wants_bytes()) return;
  stream_->expect(std::min(gap().size(), unhurried_bytes()));
  if (std::exchange(awaiting_bytes_, true)) return;
  read_at_ = loop_->awake();
  stream_->when_readable([self = shared_from_this()] {
    self->awaiting_bytes_ = false;
    self->read();
  });
}

void Connection::digest(std::size_t placed, ByteView more) {
  if (!wants_messages()) return;
  digesting_ = true;
  try {
    inbox_.filled(placed);
    while (wants_messages()) {
      if (inbox_.stage() == Inbox::Stage::complete) {
        if (trusted_) vitals().heard(inbox_.lag());
        dispatch(inbox_.take());
      } else if (needs_memory()) {
        if (!std::exchange(memory_asked_, true)) {
          stage() == Inbox::Stage::needs_head ? on_head_needed(inbox_.head_bytes())
                                              : on_body_needed(inbox_.body_bytes(), inbox_.priority());
        }
        if (awaits_pass()) more = inbox_.take_early_marks(more);
        memory_asked_ = needs_memory();
        if (!memory_asked_) continue;
        unparsed_ += text_of(more);
        break;
      } else if (more.empty()) {
        break;
      } else {
        more = inbox_.copy_in(more);
      }
    }
  } catch (...) {
    reject(current_failure());
  }
  digesting_ = false;
}

void Connection::allow_head() {
  if (!open()) return;
  inbox_.allow_head();
  read_on();
}

void Connection::give_body(Buffer body) {
  if (!open()) return;
  if (inbox_.priority() != Priority::small_read) body_coming_.emplace(Way::link_in);
  inbox_.give_body(std::move(body));
  read_on();
}

void Connection::read_on() {
  memory_asked_ = false;
  read_at_ = loop_->awake();
  if (digesting_) return;
  std::string unparsed;
  unparsed.swap(unparsed_);
  digest(0, bytes_of(unparsed));
  await_bytes();
}

void Connection::dispatch(Message message) {
  body_coming_.reset();
  if (message.kind == Kind::goodbye) return close(serial::decode<Status>(message.content.head));
  if (!trusted_) return shake_hands(message.content.head);
  on_message(std::move(message));
}

void Connection::shake_hands(std::string_view head) {
  auto answer = handshake_->receive(head);
  handshake_->done() ? on_trusted(handshake_->other()) : on_greeted(handshake_->other());
  if (answer) greetings_.push(Kind::handshake, 0, {.head = std::move(*answer)});
  flush_soon();
  if (!handshake_->done()) return;
  handshake_.reset();
  greeting_ = false;
  trusted_ = true;
  inbox_.trust();
}

// Writing.

void Connection::notify(Outgoing notice) {
  const auto crowded = [&] { return outbox_.notice_bytes() >= tuning::queued_notice_bytes; };
  if (crowded() && !awaiting_room_) flush();
  if (!crowded()) send(Kind::notice, 0, std::move(notice));
}

void Connection::send(Kind kind, std::uint64_t call, Outgoing message) {
  if (!open()) return;
  loop_->watch(*this);
  if (outbox_.empty()) written_at_ = loop_->awake();
  outbox_.push(kind, call, std::move(message));
  on_message_queued();
  flush_soon();
}

bool Connection::withdraw(std::uint64_t call) {
  const bool withdrawn = outbox_.withdraw(call);
  if (!withdrawn) return false;
  last_withdrawn_ = std::max(last_withdrawn_, call);
  if (open()) flush_soon();
  return true;
}

void Connection::release_body(std::uint64_t call) {
  if (outbox_.offering() != call && call > last_withdrawn_)
    fail(Errc::invalid, "the server asked for a body that was not offered");
  // The server times its link by the body's first byte, so it must know how much of that was this process.
  loop_->post([self = shared_from_this(), call, asked = plain_->arrival()] {
    if (self->outbox_.offering() != call) return;
    const auto held = std::chrono::floor<std::chrono::microseconds>(Clock::now() - asked);
    if (const auto passed = self->outbox_.release(held)) self->on_passed(*passed);
    self->flush();
  });
}

void Connection::show_life() {
  if (!outbox_.offering()) return send(Kind::pulse, 0, {});
  outbox_.release_byte();
  flush_soon();
}

Outbox* Connection::next_to_write() {
  if (!greetings_.empty()) return &greetings_;
  return greeting_ || outbox_.empty() || outbox_.held() ? nullptr : &outbox_;
}

// The work that is posted already runs first, so all the messages that it sends share one write.
void Connection::flush_soon() {
  if (awaiting_room_ || std::exchange(flush_posted_, true)) return;
  loop_->post([self = shared_from_this()] {
    self->flush_posted_ = false;
    self->flush();
  });
}

void Connection::flush() {
  if (!stream_) return;
  std::array<ByteView, Stream::most_pieces> pieces;
  Outbox* queue = next_to_write();
  for (Turn turn; queue != nullptr && !turn.over(); queue = next_to_write()) {
    auto sent = stream_->write(queue->gather(pieces));
    if (!sent.ok()) {
      read();  // The peer's last messages may be waiting, with a better reason among them.
      return close(sent.failure());
    }
    if (sent.value() == 0) break;
    written_at_ = loop_->awake();
    queue->written(sent.value());
    turn.spend(sent.value());
  }
  if (queue != nullptr) await_room();
  // Closing with bytes unread would reset the connection and lose what was just written, so the peer is
  // left to close first.
  if (queue == nullptr && !wants_messages()) stream_->end_writing();
  await_bytes();
}

void Connection::await_room() {
  if (std::exchange(awaiting_room_, true)) return;
  stream_->when_writable([self = shared_from_this()] {
    self->awaiting_room_ = false;
    self->flush();
  });
}

// Ending.

void Connection::close(const Status& why) {
  const auto self = shared_from_this();
  const State before = std::exchange(state_, State::closed);
  stream_.reset();
  greeting_ = false;
  std::exchange(inbox_, {});
  outbox_ = {};
  loop_->release(*this);
  on_closed();
  if (before == State::open) on_ended(why);
}

void Connection::finish(const Status& why) {
  if (!open()) return;
  state_ = State::closing;
  if (trusted_) std::exchange(inbox_, {});  // An assignment would keep the memory of its head.
  loop_->watch(*this);
  written_at_ = loop_->awake();
  flush_soon();
  on_ended(why);
}

void Connection::reject(const Status& why) {
  if (!open()) return close(why);
  greeting_ = false;
  outbox_.withdraw_all();
  outbox_.push(Kind::goodbye, 0, {.head = serial::encode(why)});
  finish(why);
}

void Connection::stop() {
  flush();
  close({Errc::unavailable, "the network has stopped"});
}

}  // namespace cairn::net
