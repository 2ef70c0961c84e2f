// Keeps this process's writers and claims in touch with a home node, and moves them when it fails.
#pragma once

#include "client/session.hpp"
#include "commit/messages.hpp"

namespace cairn::client {

/// What a writer's threads keep up to date without a lock, for the next heartbeat.
struct Gauge {
  std::atomic<std::uint64_t> progress = 0;
  std::atomic<bool> held = false;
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
    /// Waits for the first verdict, and throws it unless it admits the party.
    commit::Verdict admission(Millis timeout);

   private:
    Home& home_;
    const commit::PartyId party_ = random_u128();
    const std::shared_ptr<Gauge> gauge_ = std::make_shared<Gauge>();
    std::condition_variable_any news_;  ///< Its own, as a process may hold hundreds of waiting ranks.
  };

  /// The session's network must stop before this is destroyed.
  explicit Home(Session& session) : session_(session), node_(session.contact()) {}

 private:
  struct Party {
    commit::Report report;
    std::shared_ptr<Gauge> gauge;
    std::function<void()> decided;
    std::condition_variable_any* news = nullptr;
    Standing standing;
    bool changed = false;
    Instant sent;
  };

  void send(Party& party);
  void hear(std::uint64_t moves, const net::Incoming& message);
  void broken(std::uint64_t moves, const Status& why);
  void move();
  void wake_all();
  void tick();

  Session& session_;
  mutable std::mutex mutex_;
  std::map<commit::PartyId, Party> parties_;
  bool ticking_ = false;

  NodeId node_;
  std::shared_ptr<net::Channel> channel_;
  /// Closing one at once would tell the old home that its writers have died.
  std::deque<std::pair<Instant, std::shared_ptr<net::Channel>>> former_channels_;
  std::uint64_t moves_ = 0;
  NodeSearch search_;
  std::optional<Millis>
      unanswered_;  ///< Counted in ticks, so that our own pause is not held against the home.
  Instant moved_;
  Instant in_touch_;
  Millis lease_ = 2s;
  Status trouble_{Errc::unavailable, "no node has answered"};
};

}  // namespace cairn::client
