// The end that answers: one connection for each accepted stream. server.cpp has its messages and its life,
// and server_turns.cpp its share of the link and of memory.
#pragma once

#include "base/budget.hpp"
#include "net/client_health.hpp"
#include "net/connection.hpp"
#include "net/distances.hpp"
#include "net/paced_replies.hpp"
#include "net/processes.hpp"

namespace cairn::net {

struct Server {
  const std::shared_ptr<const Identity> identity;
  const TlsContext tls;
  const ServerHooks hooks;
  Budget budget{hooks.body_budget_bytes};
  /// Half is for large heads, which wait for it. Small ones and replies cannot wait, so they are only
  /// counted.
  Budget large_heads{hooks.head_budget_bytes / 2};
  const std::shared_ptr<std::atomic<std::size_t>> counted_bytes =
      std::make_shared<std::atomic<std::size_t>>();
  const std::size_t most_handshakes =
      std::max(hooks.handshake_budget_bytes / tuning::handshake_bytes, tuning::least_handshakes);
  Budget handshakes{most_handshakes};
  std::atomic<Instant> crowded_until{Instant::min()};  ///< A while after a handshake had to wait.
  std::atomic<Instant> memory_granted{};               ///< For a body, last.
  const std::shared_ptr<Window> outflow = std::make_shared<Window>(
      Window::Shape{.least_bytes = tuning::least_outflow_bytes, .memory = tuning::outflow_memory});
  Lapses lapses;
  Distances distances;
  Processes processes;
  std::atomic<std::int64_t> waiting = 0;  ///< Connections that hear nothing but pulses.
  Seats seats{hooks.descriptors};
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
  Instant process_heard() const override { return *heard_; }
  void note_heard() const { heard_->store(Clock::now(), std::memory_order_relaxed); }
  Vitals& vitals() { return vitals_; }
  Signs signs(Millis silence) override;
  void notify(Outgoing notice) override;
  void resume(std::function<void()> work) override;
  /// Comes before any other thread sees the handle.
  void trust(CredentialId credential, Owner client, Processes::Heard heard) {
    heard_ = std::move(heard);
    credential_ = credential;
    client_ = client;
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
  Processes::Heard heard_;
  Vitals vitals_;
};

class ServerConnection final : public Connection {
 public:
  ServerConnection(std::shared_ptr<Loop> loop, const std::shared_ptr<Server>& server)
      : Connection(std::move(loop), Role::server, server->identity), server_(server) {}

  void start(std::unique_ptr<Stream> stream);
  void answer(std::uint64_t call, std::size_t head_bytes, Result<Outgoing> result);
  /// Whether a grant that comes now comes from inside this connection's own request for it.
  bool asking() const { return asking_; }

  void grant(std::size_t bytes, Budget::Share share);

 private:
  Vitals& vitals() override { return handle_->vitals(); }
  std::optional<NodeName> own_name() const override { return server_->hooks.name; }
  void on_trusted(const Caller& caller) override;
  void on_closed() override;
  void on_message(Message message) override;
  void note_fate(const Message& message);
  void drop_call(std::uint64_t call);
  void send_failure(std::uint64_t call, const char* why);

  using Use = std::function<void(ServerConnection&, std::shared_ptr<Window::Turn>)>;

  /// `use` gets no turn if the client has meanwhile gone silent or begun to lag, and must then ask again.
  void ask_for_turn(Window& window, std::size_t bytes, Priority priority, const Use& use,
                    std::uint8_t precedence);
  bool lagging() const { return server_->lapses.lagging(handle_->client()); }
  bool absent() const { return presence_.absent(loop()->awake()); }

  /// Tells the window how much longer than on an empty link a round trip to this client `took`.
  void note_trip(Window& window, std::size_t bytes, std::chrono::microseconds took,
                 const Stream::RoundTrip& trip);

  void offer_reply();
  void send_reply(std::shared_ptr<Window::Turn> turn);
  void confirm_reply();
  /// The same as `delivered`, and tells the link's gauge.
  std::uint64_t gauge_delivered();
  void time_body(std::chrono::microseconds held);
  bool has_room_for_tls() override;
  void watch_handshake();
  void on_head_needed(std::size_t bytes) override;
  void watch_head(Millis now);
  /// Counts a head for as long as the result lives. Null if this connection, which holds `held`, may have no
  /// more.
  Budget::Share count_head(std::size_t bytes, std::size_t held);
  void on_body_needed(std::size_t bytes, Priority priority) override;
  void queue_body();
  void take_body_turn(std::uint64_t offer, std::shared_ptr<Window::Turn> turn);
  void ask_for_memory(std::size_t bytes);
  void on_bytes_heard(std::size_t bytes) override;
  bool listening() const override { return presence_.awaited(); }
  bool awaits_pass() const override { return offer_ && offer_->may_pass_early; }

  std::size_t unhurried_bytes() const override;
  void on_message_queued() override;
  bool backlogged() const override;
  bool on_tick() override;
  void pulse(Millis now);
  void end_wait();
  void watch_body(Millis now);
  void watch_replies(Millis now);
  /// What the client has failed to do for too long, if anything.
  const char* stalled();
  void on_ended(const Status&) override;

  const std::shared_ptr<Server> server_;
  std::shared_ptr<Handle> handle_;
  std::shared_ptr<Window> inflow_, outflow_;  ///< Of its card, once it is trusted.
  std::uint64_t seat_ = 0;
  std::size_t unanswered_ = 0;
  std::map<std::uint64_t, std::stop_source> in_work_;  ///< The calls that a handler has.
  std::vector<std::uint64_t> claimed_calls_;  ///< The last whose bodies came, though they could have passed.
  std::size_t unanswered_head_bytes_ = 0;
  std::size_t recent_notices_ = 0;
  std::uint64_t heard_bytes_ = 0;
  std::uint64_t gauged_bytes_ = 0;
  std::uint32_t losses_ = 0;  ///< Before the transfer that is being timed.
  bool owes_sign_of_life_ = false;
  bool asking_ = false;
  std::optional<Millis> waiting_since_;  ///< While it hears nothing but pulses.
  Millis quiet_until_{};                 ///< As its last message has promised.

  bool awaits_tls_room_ = false;
  Budget::Share handshake_share_;
  Millis handshake_began_{};
  Budget::Share head_share_;  ///< Of the message being read.
  Headway head_;

  struct Offered {
    std::size_t bytes;
    Priority priority;
    bool may_pass_early;
    bool queued = false;
  };
  std::uint64_t offers_ = 0;
  std::size_t asked_turns_ = 0;      ///< Those of offers that have passed stay in the window's line.
  std::optional<Offered> offer_;     ///< A paced body that has no turn yet.
  std::optional<Millis> queued_at_;  ///< While a paced body waits for its turn and its memory.
  std::optional<Instant> invited_;   ///< From then until its first byte.
  std::optional<std::chrono::microseconds> body_trip_;  ///< That time, until the client has told its part.
  std::shared_ptr<Window::Turn> body_turn_;
  std::optional<Millis> body_began_;  ///< While a body has its memory, and is not whole.
  std::size_t body_bytes_ = 0;        ///< Of the last that had a turn.
  Headway body_;
  Lapses::Noted body_lapse_;

  PacedReplies replies_;
  std::optional<Headway> reply_;  ///< Of the oldest that is unconfirmed.
  Lapses::Noted reply_lapse_;
  Presence presence_;
};

}  // namespace cairn::net
