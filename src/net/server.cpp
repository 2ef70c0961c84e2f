// The end that answers: one connection for each accepted stream.
#include "net/server.hpp"

#include "base/budget.hpp"
#include "base/serial.hpp"
#include "net/conduct.hpp"
#include "net/connection.hpp"
#include "net/paced_replies.hpp"

namespace cairn::net {
namespace {

struct Server {
  const std::shared_ptr<const Identity> identity;
  const TlsContext tls;
  const ServerHooks hooks;
  Budget budget{hooks.body_budget_bytes};
  const std::shared_ptr<Window> outflow = std::make_shared<Window>(tuning::least_outflow_bytes);
  Lapses lapses;
  Strangers strangers{hooks.most_strangers};
};

class ServerConnection;

/// Reaches a connection from any thread, without keeping it alive.
class Handle final : public Peer {
 public:
  Handle(std::shared_ptr<Loop> loop, std::weak_ptr<ServerConnection> connection)
      : loop_(std::move(loop)), connection_(std::move(connection)) {}

  std::uint64_t id() const override { return id_; }
  CredentialId credential() const override { return credential_; }
  Owner client() const override { return client_; }
  void notify(Outgoing notice) override;
  void resume(std::function<void()> work) override;
  /// Comes before any other thread sees the handle.
  void trust(CredentialId credential, const Stream::Ends& ends) {
    credential_ = credential;
    if (credential == CredentialId::node) return;
    const std::uint64_t host = ends.same_host ? 0 : std::hash<std::string>{}(ends.other.host);
    client_ = Owner{mix(mix(static_cast<std::uint64_t>(credential)) + host) | 1};
  }
  void answer(std::uint64_t call, std::size_t head_bytes, Result<Outgoing> result) const;
  void grant(std::size_t bytes, Budget::Share share) const;

  template <class Work>
  void post(Work work) const {
    const auto loop = loop_;  // The work may drop this handle before post returns.
    loop->post([weak = connection_, work = std::move(work)]() mutable {
      if (const auto connection = weak.lock()) work(*connection);
    });
  }

 private:
  static inline std::atomic<std::uint64_t> last_id = 0;
  const std::uint64_t id_ = ++last_id;
  const std::shared_ptr<Loop> loop_;
  const std::weak_ptr<ServerConnection> connection_;
  CredentialId credential_{};
  Owner client_ = Owner::none;
};

/// Shared by the copies of one Respond, to see that its call is answered exactly once.
class Answer {
 public:
  Answer(std::shared_ptr<Handle> handle, std::uint64_t call, std::size_t head_bytes)
      : handle_(std::move(handle)), call_(call), head_bytes_(head_bytes) {}
  ~Answer() {
    if (!given_) give(Status{Errc::unavailable, "the server dropped the call without an answer"});
  }

  void give(Result<Outgoing> result) {
    if (!given_.exchange(true)) handle_->answer(call_, head_bytes_, std::move(result));
  }

 private:
  const std::shared_ptr<Handle> handle_;
  const std::uint64_t call_;
  const std::size_t head_bytes_;
  std::atomic<bool> given_ = false;
};

class ServerConnection final : public Connection {
 public:
  ServerConnection(std::shared_ptr<Loop> loop, const std::shared_ptr<Server>& server)
      : Connection(std::move(loop), Role::server, server->identity), server_(server) {}

  void start(std::unique_ptr<Stream> stream) {
    handle_ =
        std::make_shared<Handle>(loop(), std::static_pointer_cast<ServerConnection>(shared_from_this()));
    stranger_ticket_ = server_->strangers.enter([handle = handle_] {
      handle->post([](ServerConnection& to) {
        if (!to.trusted()) to.close({Errc::unavailable, "too many connections are unproved"});
      });
    });
    begin();
    attach(std::move(stream), server_->tls);
  }

  void answer(std::uint64_t call, std::size_t head_bytes, Result<Outgoing> result) {
    if (!open()) return;
    unanswered_head_bytes_ -= head_bytes;
    Kind kind = result.ok() ? Kind::reply : Kind::failure;
    Outgoing message =
        result.ok() ? std::move(result.value()) : Outgoing{0, serial::encode(result.failure())};
    if (const Status sizes = check_sizes(message); !sizes.ok()) {
      kind = Kind::failure;
      message = {0, serial::encode(sizes)};
    }
    if (is_paced(message)) {
      replies_.queue(call, std::move(message));
      return offer_reply();
    }
    --unanswered_;
    send(kind, call, std::move(message));
  }

  /// Whether a grant that comes now comes from inside this connection's own request for it.
  bool asking() const { return asking_; }

  void grant(std::size_t bytes, Budget::Share share) {
    if (!open()) return;
    auto body = attempt([&] { return Buffer::allocate(bytes).holding(std::move(share)); });
    if (!body.ok()) return reject(body.failure());
    if (std::exchange(queued_at_, {})) {
      send(Kind::go, 0, {});
      invited_ = Clock::now();
    }
    body_began_ = loop()->awake();
    body_.start(*body_began_, heard_bytes_);
    give_body(std::move(body.value()));
  }

 private:
  void on_trusted(CredentialId credential) override {
    if (server_->hooks.admit) server_->hooks.admit(credential);
    handle_->trust(credential, ends());
    server_->strangers.leave(stranger_ticket_);
  }

  void on_closed() override { server_->strangers.leave(stranger_ticket_); }

  void on_message(Message message) override {
    if (message.kind == Kind::got) return confirm_reply();
    if (message.kind == Kind::pulse) return;
    body_turn_.reset();
    body_began_.reset();
    body_lapsed_ = false;
    const bool bounded = handle_->client() != Owner::none;
    Respond respond = [](const Result<Outgoing>&) {};
    if (message.kind == Kind::call) {
      const std::size_t head_bytes = message.content.head.size();
      if (bounded && (unanswered_ >= tuning::unanswered_calls ||
                      unanswered_head_bytes_ + head_bytes > tuning::unanswered_head_bytes)) {
        return send_failure(message.call, "too many of this client's calls are unanswered");
      }
      ++unanswered_;
      unanswered_head_bytes_ += head_bytes;
      respond = [answer = std::make_shared<Answer>(handle_, message.call, head_bytes)](
                    Result<Outgoing> result) { answer->give(std::move(result)); };
    } else if (message.kind != Kind::notice) {
      fail(Errc::invalid, "a client cannot send a message of kind {}", static_cast<int>(message.kind));
    } else if (bounded) {
      ++recent_notices_;
    }
    try {
      server_->hooks.on_message(handle_, std::move(message.content), respond);
    } catch (...) {
      respond(current_failure());
    }
  }

  void send_failure(std::uint64_t call, const char* why) {
    send(Kind::failure, call, {0, serial::encode(Status{Errc::unavailable, why})});
  }

  // Turns on the link.

  using Use = void (ServerConnection::*)(std::shared_ptr<Window::Turn>);

  /// `use` gets no turn if the client has meanwhile gone silent or begun to lag, and must then ask again.
  void ask_for_turn(Window& window, std::size_t bytes, Priority priority, Use use) {
    const bool lagged = lagging();
    const auto granted = [handle = handle_, use, lagged](std::shared_ptr<Window::Turn> turn) {
      handle->post([use, lagged, turn = std::move(turn)](ServerConnection& to) {
        if (to.open()) (to.*use)(to.absent() || (!lagged && to.lagging()) ? nullptr : turn);
      });
    };
    window.acquire(bytes, priority, granted, lagged);
  }

  bool lagging() const { return server_->lapses.lagging(handle_->client()); }
  bool absent() const { return presence_.absent(loop()->awake()); }

  void offer_reply() {
    const Outgoing* next = replies_.waiting() && !absent() ? replies_.next_to_offer() : nullptr;
    if (next != nullptr)
      ask_for_turn(*server_->outflow, body_bytes_of(*next), next->priority, &ServerConnection::send_reply);
  }

  void send_reply(std::shared_ptr<Window::Turn> turn) {
    if (turn && replies_.waiting()) {
      auto [call, message] = replies_.take(std::move(turn), loop()->awake());
      --unanswered_;
      send(Kind::reply, call, std::move(message));
    } else {
      replies_.withdraw_offer();
    }
    offer_reply();
  }

  void confirm_reply() {
    const Stream::RoundTrip trip = round_trip();
    server_->outflow->note_delay(trip.recent - trip.least);
    replies_.confirm();
    reply_.reset();
    reply_lapsed_ = false;
    offer_reply();
  }

  void on_body_needed(std::size_t bytes, Priority priority) override {
    if (priority == Priority::small_read) return ask_for_memory(bytes);
    queued_at_ = loop()->awake();
    offer_ = {bytes, priority};
    queue_body();
  }

  void queue_body() {
    if (!offer_ || offer_->queued || absent()) return;
    offer_->queued = true;
    ask_for_turn(*server_->hooks.inflow, offer_->bytes, offer_->priority, &ServerConnection::take_body_turn);
  }

  void take_body_turn(std::shared_ptr<Window::Turn> turn) {
    offer_->queued = false;
    if (!turn) return queue_body();
    body_turn_ = std::move(turn);
    ask_for_memory(std::exchange(offer_, {})->bytes);
  }

  void ask_for_memory(std::size_t bytes) {
    asking_ = true;
    server_->budget.acquire(
        round_up(bytes, page_bytes),
        [handle = handle_, bytes](Budget::Share share) { handle->grant(bytes, std::move(share)); },
        handle_->client());
    asking_ = false;
  }

  void on_bytes_heard(std::size_t bytes) override {
    owes_sign_of_life_ = trusted();
    if (const auto invited = std::exchange(invited_, {})) {
      server_->hooks.inflow->note_delay(
          std::chrono::ceil<std::chrono::microseconds>(Clock::now() - *invited) - round_trip().least);
    }
    if (body_turn_) body_turn_->moved(bytes);
    heard_bytes_ += bytes;
    const bool awaited = presence_.awaited();
    presence_.heard(server_->lapses);
    if (!awaited) return;
    queue_body();
    offer_reply();
  }

  bool listening() const override { return presence_.awaited(); }

  // The window must see the first byte of a body, and its progress often enough to start the next in time.
  std::size_t unhurried_bytes() const override {
    if (invited_) return 1;
    return body_turn_ ? server_->hooks.inflow->size() / 2 : Connection::unhurried_bytes();
  }

  void on_message_queued() override {
    owes_sign_of_life_ = false;
    spoke_at_ = loop()->awake();
  }
  bool backlogged() const override {
    return outbox().bytes() >= tuning::queued_reply_bytes || recent_notices_ >= tuning::notices_per_tick;
  }

  bool on_tick() override {
    if (const char* fault = stalled()) {
      reject(failure(Errc::unavailable, "the client {} for {} ms", fault, tuning::patience.count()));
      return true;
    }
    const Millis now = loop()->awake();
    if (std::exchange(recent_notices_, 0) >= tuning::notices_per_tick) await_bytes();
    watch_body(now);
    if (!open()) return true;
    watch_replies(now);
    if ((offer_ || replies_.offered()) && presence_.doubt(server_->lapses, now)) send(Kind::nudge, 0, {});
    if (!trusted() || !outbox().empty()) return true;
    if (!owes_sign_of_life_ && unanswered_ == 0 && !receiving())
      return replies_.unconfirmed_for(now).has_value();
    // Thousands may be waiting for a turn, so they hear less often the longer they have waited.
    if (queued_at_ && now - std::max(spoke_at_, *queued_at_) <
                          std::max(2 * tuning::tick, tuning::pulse_delay(spoke_at_ - *queued_at_)))
      return true;
    send(Kind::pulse, 0, {});
    return true;
  }

  void watch_body(Millis now) {
    if (!body_began_) {
      // It waits for memory, which may be the client's own doing.
      if (body_turn_ && lagging()) body_turn_.reset();
      return;
    }
    if (holding_back()) body_.start(now, heard_bytes_);
    const Millis stopped = body_.stalled(now, heard_bytes_);
    if (stopped >= tuning::turn_patience || now - *body_began_ >= tuning::longest_turn) {
      if (!std::exchange(body_lapsed_, true)) server_->lapses.note(handle_->client());
      body_turn_.reset();
    }
    if (stopped >= tuning::memory_patience && server_->budget.contended())
      reject({Errc::unavailable, "the client left a message unfinished while others waited for its memory"});
  }

  void watch_replies(Millis now) {
    Millis stopped = presence_.silence(now);
    if (const auto unconfirmed = replies_.unconfirmed_for(now)) {
      const std::uint64_t total = delivered();
      if (!reply_) reply_.emplace().start(now - std::min(*unconfirmed, tuning::tick), total);
      const Millis stalled = reply_->stalled(now, total);
      if (stalled >= tuning::turn_patience && !std::exchange(reply_lapsed_, true))
        server_->lapses.note(handle_->client());
      stopped = std::max(stopped, stalled);
    }
    replies_.expire_turns(now);
    const auto& short_of_memory = server_->hooks.short_of_memory;
    if (stopped < tuning::memory_patience || !short_of_memory || !short_of_memory()) return;
    for (const std::uint64_t call : replies_.shed()) {
      --unanswered_;
      send_failure(call, "the client stopped reading while others waited for its replies' memory");
    }
  }

  /// What the client has failed to do for too long, if anything.
  const char* stalled() {
    if (!trusted()) return age() >= tuning::patience ? "left the handshake unfinished" : nullptr;
    if (receiving() && !holding_back() && read_stall() >= tuning::patience)
      return "left a message unfinished";
    if (replies_.unconfirmed_for(loop()->awake()) >= 2 * tuning::keepalive) return "read nothing";
    const auto unread = [&] { return !outbox().empty() && write_stall() >= tuning::patience; };
    // A socket reports room only once it has plenty, which a slow link can take long to make.
    if (unread()) flush();
    return unread() ? "read nothing" : nullptr;
  }

  void on_ended(const Status&) override {
    body_turn_.reset();
    replies_ = {};
    if (trusted() && server_->hooks.on_close) server_->hooks.on_close(handle_->id());
  }

  const std::shared_ptr<Server> server_;
  std::shared_ptr<Handle> handle_;
  std::uint64_t stranger_ticket_ = 0;
  std::size_t unanswered_ = 0;
  std::size_t unanswered_head_bytes_ = 0;
  std::size_t recent_notices_ = 0;
  std::uint64_t heard_bytes_ = 0;
  bool owes_sign_of_life_ = false;
  bool asking_ = false;
  Millis spoke_at_{};

  struct Offer {
    std::size_t bytes;
    Priority priority;
    bool queued = false;
  };
  std::optional<Offer> offer_;       ///< A paced body that has no turn yet.
  std::optional<Millis> queued_at_;  ///< While a paced body waits for its turn and its memory.
  std::optional<Instant> invited_;   ///< From then until its first byte.
  std::shared_ptr<Window::Turn> body_turn_;
  std::optional<Millis> body_began_;  ///< While a body has its memory, and is not whole.
  Headway body_;
  bool body_lapsed_ = false;

  PacedReplies replies_;
  std::optional<Headway> reply_;  ///< Of the oldest that is unconfirmed.
  bool reply_lapsed_ = false;
  Presence presence_;
};

void Handle::notify(Outgoing notice) {
  if (const Status sizes = check_sizes(notice); !sizes.ok()) raise(sizes);
  post([notice = std::move(notice)](ServerConnection& to) mutable { to.notify(std::move(notice)); });
}

void Handle::resume(std::function<void()> work) {
  post([work = std::move(work)](const ServerConnection& to) {
    if (to.open()) work();
  });
}

void Handle::answer(std::uint64_t call, std::size_t head_bytes, Result<Outgoing> result) const {
  post([call, head_bytes, result = std::move(result)](ServerConnection& to) mutable {
    to.answer(call, head_bytes, std::move(result));
  });
}

void Handle::grant(std::size_t bytes, Budget::Share share) const {
  if (loop_->is_current()) {
    const auto connection = connection_.lock();
    if (connection && connection->asking()) return connection->grant(bytes, std::move(share));
  }
  post(
      [bytes, share = std::move(share)](ServerConnection& to) mutable { to.grant(bytes, std::move(share)); });
}

}  // namespace

OnAccept make_server(std::shared_ptr<const Identity> identity, const std::string& host, ServerHooks hooks) {
  if (identity->credential.id != CredentialId::node)
    fail(Errc::refused, "a node needs the cluster's secret, not a client's credential");
  TlsContext tls = server_context(identity->secret, host);
  return [server = std::make_shared<Server>(std::move(identity), std::move(tls), std::move(hooks))](
             const std::shared_ptr<Loop>& loop, std::unique_ptr<Stream> stream) {
    std::make_shared<ServerConnection>(loop, server)->start(std::move(stream));
  };
}

}  // namespace cairn::net
