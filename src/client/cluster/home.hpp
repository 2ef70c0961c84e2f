// Keeps this process's writers and claims in touch with a home node. While the home is late, it goes on
// getting the heartbeats, and other nodes are tried beside it. The first that is in touch with a
// coordinator becomes the home.
#pragma once

#include "client/cluster/session.hpp"
#include "commit/protocol/messages.hpp"

namespace cairn::client {

/// What a writer's threads keep up to date without a lock, for the next heartbeat.
struct Gauge {
  std::atomic<std::uint64_t> progress = 0;
  std::atomic<bool> held = false;
  std::atomic<bool> queued = false;
};

/// What a party has heard so far.
struct Standing {
  std::optional<commit::Verdict> verdict;
  Term admitted_in = 0;
  NodeId home = 0;
  std::uint64_t moves = 0;  ///< Changes of home.
  bool home_has_keys = false;

  bool decided() const { return verdict && verdict->final(); }
};

class Home {
 public:
  /// One party's place. It leaves when this is destroyed.
  class Seat {
   public:
    /// `decided` is called once, on a network thread, when a final verdict comes.
    Seat(Home& home, commit::Report report, std::function<void()> decided = {});
    ~Seat();
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;

    commit::PartyId party() const { return party_; }
    const std::shared_ptr<Gauge>& gauge() const { return gauge_; }
    Standing standing() const;

    /// Changes the report. It is sent now if `change` returns true, and with the next heartbeat if not.
    void update(const std::function<bool(commit::Writing&, const Standing&)>& change);
    /// Returns when `ready` holds or `limit` has passed. Throws Unavailable once no coordinator has been in
    /// reach for the patience's timeout, counted from `began` at the earliest.
    Standing wait(const std::function<bool(const Standing&)>& ready, const Patience& patience,
                  Millis limit = Millis::max(), Instant began = Clock::now());
    /// Looks for another home, unless it has changed since `began`.
    void leave(const Standing& began);
    /// Waits for the first verdict, and throws it unless it admits the party.
    commit::Verdict admission(Millis timeout);

   private:
    Home& home_;
    const commit::PartyId party_ = random_u128();
    const std::shared_ptr<Gauge> gauge_ = std::make_shared<Gauge>();
    std::condition_variable_any news_;  ///< Its own, as a process may hold hundreds of waiting ranks.
  };

  /// The session's network must stop before this is destroyed.
  explicit Home(Session& session) : session_(session) {}

 private:
  struct Party {
    commit::Report report;
    std::shared_ptr<Gauge> gauge;
    std::function<void()> decided;
    std::condition_variable_any* news = nullptr;
    Standing standing;
    bool changed = false;
    Instant sent;
    std::optional<Millis> answered_in;  ///< Empty while that report has no answer.
  };

  /// A channel to a node that is, was or may become the home.
  struct Contact {
    NodeId node = 0;
    std::uint64_t number = 0;
    std::shared_ptr<net::Channel> channel;
    Instant expires;  ///< Unless it is the home.
  };

  Contact contact(NodeId node);
  void send(Party& party);
  void hear(std::uint64_t number, const net::Incoming& message);
  void broken(std::uint64_t number, NodeId node, const Status& why);
  void try_another();
  /// Moves there if the candidate is in touch.
  void ask(const Contact& candidate);
  void move_to(std::uint64_t number);
  Signs home_signs() const { return home_.channel->signs(unanswered_.value_or(0ms)); }
  /// Whether the home has left a report unanswered for so long that another node is tried.
  bool home_is_late() const;
  void wake_all();
  Millis beat_of(const commit::Writing& writing) const;
  void tick_within(Millis time);
  void tick(Instant due);

  Session& session_;
  mutable std::mutex mutex_;
  std::map<commit::PartyId, Party> parties_;
  Instant next_tick_ = Instant::max();  ///< Any other timer is void.

  Contact home_;
  std::deque<Contact> candidates_;
  /// Closing one tells it that its writers have died, so that waits until a later home has long had them.
  std::deque<Contact> former_homes_;
  std::uint64_t contacts_ = 0;
  std::uint64_t moves_ = 0;
  NodeSearch search_;
  /// Both are counted in ticks, so that our own pause is not held against the home.
  std::optional<Millis> unanswered_;
  Millis until_try_{0};
  Millis slowest_answer_{0};  ///< Of late.
  bool home_in_touch_ = true;
  bool home_broken_ = false;  ///< Then any node that answers is a better one.
  Instant in_touch_;
  commit::Date date_;
  Millis lease_ = ClusterConfig().lease;
  Status trouble_{Errc::unavailable, "no node has answered"};
};

}  // namespace cairn::client
