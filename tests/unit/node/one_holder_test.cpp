// Clusters race for one archive, in simulated time, with the real Tenancy, gate and takeover. Each seed draws
// their pauses, failovers and outages. The model is one number: the last incarnation to have won.
#include <gmock/gmock.h>

#include <random>

#include "archive/incarnations.hpp"
#include "archive/names.hpp"
#include "commit/core/tenancy.hpp"
#include "node/recovery/living_holder.hpp"
#include "unit/node/memory_archive.hpp"
#include "unit/node/simulated_time.hpp"

namespace cairn::node {
namespace {

using archive::Holder;
using archive::holder_lease;
using archive::Patience;
using commit::Tenancy;
using Errand = commit::ArchiveErrand;

constexpr Millis tick = 50ms;
constexpr Millis faults_end = 60s;
constexpr Millis story_end = 110s;

struct Span {
  Millis from;
  Millis to;
};

bool overlaps(const std::vector<Span>& spans, Millis from, Millis to) {
  return std::ranges::any_of(spans, [&](const Span& span) { return span.from <= to && from < span.to; });
}

enum class Planted : std::uint8_t {
  nothing,
  no_wait,
  pauses_do_not_count,
  no_check_after_the_write,
  silence_is_death
};

struct Findings {
  int two_holders = 0;
  int acknowledged = 0;
  int in_outages = 0;
  int takeovers = 0;
  int refusals = 0;
  int stopped = 0;  ///< Holders that found a successor while they had something to say.
  int living_replaced = 0;
  int dead_spared = 0;
  int paused_spared = 0;
  int cut_off_replaced = 0;
};

/// What a successor meets at the addresses of one cluster, which has its incarnation as each port.
struct Nodes {
  /// For a successor that asks now.
  bool give_sign(bool even_if_paused, bool paused) const {
    return !cut_off && (paused ? !even_if_paused && 2 * living >= count : living > 0);
  }

  std::size_t count = 0;
  std::size_t living = 0;  ///< Its first ones.
  bool cut_off = false;    ///< From all successors. A stranger then has one port, and is silent.
  const std::vector<Span>* pauses = nullptr;
  std::optional<Millis> named_at;  ///< By its first counter.
  bool released = false;
};

struct World {
  Millis draw(Millis most) { return Millis(random() % (most.count() + 1)); }
  bool one_in(unsigned count) { return random() % count == 0; }
  std::vector<Span> draw_spans(unsigned most) {
    std::vector<Span> spans(random() % (most + 1));
    for (Span& span : spans) {
      span.from = draw(faults_end - 1s);
      span.to = std::min(faults_end, span.from + draw(one_in(2) ? 4s : 30s));
    }
    return spans;
  }

  std::mt19937_64 random;
  Planted planted;
  Findings& found;
  const bool asks;                                ///< Whether successors greet the holder's nodes.
  const Millis latency = one_in(2) ? 2ms : 60ms;  ///< The most, each way.
  const std::vector<Span> outages = one_in(2) ? draw_spans(1) : std::vector<Span>();
  MemoryArchive objects;
  Incarnation winner = 1;
  std::map<Incarnation, Nodes> nodes;
  SimulatedTime time;
};

/// One cluster's way to the archive. Others may act before each request takes effect, and before its answer.
class Route final : public archive::Archive {
 public:
  explicit Route(World& world) : cuts(world.outages), world_(world) {}

  bool is_paused() const { return overlaps(pauses, now(), now()); }
  bool was_cut(Millis since) const { return overlaps(cuts, since, now()); }
  void sleep(Millis time) {
    for (world_.time.sleep(time); is_paused();) world_.time.sleep(5 * tick);
  }

  void put_stream(const std::string& name, const archive::Content& content, const Patience& p) override {
    request(p, [&] { return world_.objects.put_stream(name, content, p), 0; });
  }
  std::string create(const std::string& name, const std::string& bytes, const Patience& p) override {
    return request(p, [&] {
      std::string held = world_.objects.create(name, bytes, p);
      if (name.ends_with(".verdict") && held == "won\n")
        world_.winner = std::max<Incarnation>(world_.winner, archive::number_after("incarnations/", name));
      return held;
    });
  }
  std::optional<std::string> get(const std::string& name, const Patience& p) override {
    return request(p, [&] { return world_.objects.get(name, p); });
  }
  bool read_ranges(const std::string& name, std::span<const archive::Range> ranges,
                   const Patience& p) override {
    return world_.objects.read_ranges(name, ranges, p);
  }
  std::optional<std::uint64_t> size_of(const std::string& name, const Patience& p) override {
    return request(p, [&] { return world_.objects.size_of(name, p); });
  }
  std::vector<std::string> list(const std::string& prefix, const Patience& p) override {
    return request(p, [&] { return world_.objects.list(prefix, p); });
  }
  std::vector<std::string> list_folders(const std::string&, const Patience&) override { return {}; }
  void remove_all(const std::vector<std::string>& names, const Patience& p) override {
    request(p, [&] { return world_.objects.remove_all(names, p), 0; });
  }

  std::vector<Span> pauses;
  std::vector<Span> cuts;

 private:
  Millis now() const { return world_.time.now(); }

  template <class Effect>
  std::invoke_result_t<Effect> request(const Patience& patience, const Effect& effect) {
    if (!SimulatedTime::in_actor()) return effect();
    const Millis end = now() + patience.without_progress;
    for (sleep(world_.draw(world_.latency)); was_cut(now()); sleep(10 * tick)) {
      if (now() >= end) fail(Errc::unavailable, "the archive does not answer");
    }
    auto result = effect();
    sleep(world_.draw(world_.latency));
    return result;
  }

  World& world_;
};

class Cluster {
 public:
  Cluster(World& world, bool first) : world_(world), way_(world) {
    if (world.one_in(4)) std::ranges::copy(world.draw_spans(1), std::back_inserter(way_.cuts));
    if (!world.one_in(4)) way_.pauses = world.draw_spans(2);
    if (first && !world.one_in(3)) way_.pauses.push_back({15s + world.draw(8s), 26s + world.draw(20s)});
    // A rival follows closely, as often as not.
    const Millis claims_at = world.one_in(2) ? 20s + world.draw(1s) : world.draw(faults_end - 10s);
    first ? found(1) : world.time.spawn([this, claims_at] { claim(claims_at); });
  }

  /// Does what TermHost does, for a client that commits all the time.
  void step() {
    if (!term_ || way_.is_paused() || released_) return;
    if (now() < faults_end && world_.one_in(600)) begin_term();
    Term& term = *term_;
    term.awake += tick;
    for (auto& [ticket, result] : std::exchange(term.results, {}))
      term.tenancy.hear(ticket, std::move(result));
    if (term.flush && now() >= term.flushed_at) end_flush();

    const bool holds = holds_archive();
    const bool halted = !term.ledger.cluster().halted.empty();
    if (holds && !halted && term.tenancy.may_commit() && !term.commits) commit();
    if (auto changes = term.gate.begin_flush()) {
      term.flush = std::move(changes);
      term.flushed_at = now() + world_.draw(2 * tick);
    }
    if (holds_archive() || world_.planted == Planted::no_check_after_the_write) {
      if (!term.gate.release().answers.empty()) acknowledge();
    }
    if (!halted) judge_service(holds);
    if (term.tenancy.superseded() && !term.gate.writing()) {
      world_.found.stopped += term.commits ? 1 : 0;
      begin_term();
    }
    if (own_.holder == Holder::job && holds && !halted && now() < faults_end && world_.one_in(1500))
      release();
  }

  void judge_end() const {
    if (!term_ || released_ || world_.planted != Planted::nothing) return;
    const bool serves = last_acknowledged_ > now() - 1s;
    EXPECT_EQ(serves, own_.incarnation == world_.winner) << "incarnation " << own_.incarnation;
    EXPECT_EQ(term_->ledger.cluster().halted.empty(), serves);
    EXPECT_FALSE(serves && term_->ledger.cluster().tally.ran_on);
  }

 private:
  struct Term {
    Term(const archive::Counter& own, const catalog::Records& records, Millis now)
        : ledger(records), tenancy(own, ledger), begun(now) {}

    commit::Ledger ledger;
    commit::ReplyGate gate;
    Tenancy tenancy;
    Millis begun;
    Millis awake{0};
    std::vector<std::pair<std::uint64_t, Result<commit::ErrandResult>>> results;
    std::optional<std::vector<catalog::Change>> flush;
    Millis flushed_at{0};
    bool commits = false;
  };

  Millis now() const { return world_.time.now(); }

  void claim(Millis at) {
    way_.sleep(at);
    const archive::Timer timer{
        [this] { return Instant(now()); },
        [this](Millis time, const std::stop_token&) { return way_.sleep(time), true; }};
    const auto won = attempt([&] {
      const Incarnation next = archive::reserve_incarnation(way_, 0, {});
      if (world_.planted == Planted::no_wait) {
        archive::Takeover(way_, next, {}, timer).win({});
      } else if (world_.asks) {
        take_over_after_asking(next, timer);
      } else {
        archive::take_over(way_, next, {}, {}, timer);
      }
      found(next);
    });
    world_.found.takeovers += won.ok() ? 1 : 0;
    world_.found.refusals += won.code() == Errc::refused ? 1 : 0;
  }

  net::Greeted greet(const std::set<Address>& addresses) const {
    net::Greeted heard;
    std::size_t number = 0;
    for (const Address& address : addresses) {
      const Nodes& nodes = world_.nodes.at(address.port);
      const bool lives = number++ < nodes.living && !nodes.cut_off;
      if (lives ? overlaps(*nodes.pauses, now(), now()) : nodes.cut_off && number == 1) {
        heard.silent.insert(address);
      } else if (lives) {
        heard.answers[address] = {};
      }
    }
    return heard;
  }

  void take_over_after_asking(Incarnation next, const archive::Timer& timer) {
    const bool even_if_paused = world_.one_in(4);
    const Millis began = now();
    Incarnation holder = 0;
    bool has_sign = false;
    const auto ask = [&](const std::optional<archive::Counter>& last) {
      const Nodes& nodes = world_.nodes[holder = world_.winner];
      const bool is_named = nodes.named_at && nodes.named_at < began && !nodes.released;
      const bool paused = is_named && overlaps(*nodes.pauses, now(), now());
      has_sign = is_named && nodes.give_sign(even_if_paused, paused);
      auto gone = attempt([&] {
        demand_holder_is_gone(last, {}, even_if_paused || world_.planted == Planted::silence_is_death, {},
                              [&](const auto& addresses, auto&&...) { return greet(addresses); });
      });
      world_.found.dead_spared += !gone.ok() && is_named && !has_sign ? 1 : 0;
      world_.found.paused_spared += !gone.ok() && paused ? 1 : 0;
      gone.value();
    };
    archive::take_over(way_, next, {}, ask, timer);
    world_.found.living_replaced += has_sign ? 1 : 0;
    world_.found.cut_off_replaced += world_.nodes[holder].cut_off ? 1 : 0;
  }

  void place_nodes() {
    Nodes& nodes = world_.nodes[own_.incarnation];
    nodes = {.count = 4 + world_.random() % 5, .cut_off = world_.one_in(3), .pauses = &way_.pauses};
    nodes.living = world_.one_in(2) ? nodes.count : world_.random() % nodes.count;
    own_.node_key = "key";
    while (own_.addresses.size() < nodes.count)
      own_.addresses.insert(fmt::format("host{}:{}", own_.addresses.size(), own_.incarnation));
  }

  void found(Incarnation incarnation) {
    own_ = {incarnation, 100 + incarnation};
    own_.holder = world_.one_in(2) ? Holder::job : Holder::site;
    if (world_.asks) place_nodes();
    begin_term();
  }

  void begin_term() {
    ++own_.term;
    term_ = std::make_shared<Term>(own_, records_, now());
  }

  void end_flush() {
    for (catalog::Change& change : *term_->flush) records_[change.key] = change.value.value();
    term_->flush.reset();
    term_->gate.end_flush();
  }

  void release() {
    released_ = world_.nodes[own_.incarnation].released = true;
    archive::Counter last = own_;
    last.released = true;
    world_.time.spawn([this, last] { (void)attempt([&] { archive::write_counter(way_, {}, last, {}); }); });
  }

  bool holds_archive() {
    Term& term = *term_;
    const Millis lived = world_.planted == Planted::pauses_do_not_count ? term.awake : now() - term.begun;
    const bool holds = term.tenancy.advance({lived, term.awake}, false, term.gate);
    for (const Tenancy::Order& order : term.tenancy.take_orders()) {
      world_.time.spawn([this, order, term = term_] {
        term->results.emplace_back(order.ticket, attempt([&] { return run(order.errand); }));
      });
    }
    return holds;
  }

  commit::ErrandResult run(const Errand& errand) {
    const Patience patience{holder_lease};
    const Incarnation own = own_.incarnation;
    if (errand.kind == Errand::Kind::refuse_claims)
      return {.superseded = !archive::refuse_claims(way_, own, errand.claims, patience)};
    if (errand.kind == Errand::Kind::raise) {
      EXPECT_LE(errand.counter.count, commit::Ledger(records_).cluster().tally.count);
      archive::write_counter(way_, {}, errand.counter, patience);
      last_raised_ = now();
      if (auto& named_at = world_.nodes[own].named_at; !named_at) named_at = now();
      return {};
    }
    const auto claims = archive::look_for_claims(way_, own, errand.claims, false, patience);
    const auto counter = archive::read_counter(way_, own, patience);
    return {claims, counter ? std::optional(counter->count) : std::nullopt};
  }

  void commit() {
    if (own_.holder == Holder::job && world_.planted == Planted::nothing)
      EXPECT_LT(now(), last_raised_ + holder_lease);
    term_->commits = true;
    term_->ledger.save(term_->ledger.cluster());
    term_->gate.add(term_->ledger.take_changes());
    term_->gate.add(1, commit::Answer{});
  }

  void acknowledge() {
    term_->commits = false;
    last_acknowledged_ = now();
    ++world_.found.acknowledged;
    world_.found.in_outages += way_.was_cut(now()) && now() > last_raised_ + holder_lease ? 1 : 0;
    // A site's cluster learns that an outage is over from its next look.
    const bool excused = own_.holder == Holder::site && way_.was_cut(now() - 2s);
    const bool was_paused_since = own_.holder == Holder::site && way_.was_cut(now() - holder_lease) &&
                                  overlaps(way_.pauses, now() - holder_lease, now());
    if (own_.incarnation < world_.winner && !excused && !was_paused_since) ++world_.found.two_holders;
  }

  void judge_service(bool holds) {
    if (world_.planted != Planted::nothing) return;
    const Term& term = *term_;
    EXPECT_NE(term.tenancy.standing(), Tenancy::Standing::behind);
    const bool settled = now() > term.begun + 5s && !overlaps(way_.pauses, now() - holder_lease, now());
    const bool reaches = !way_.was_cut(now() - 2 * holder_lease);
    // A holder that is well never waits for the archive. A site's does not in an outage either, but after it
    // until it has refused the claims and looked again.
    if (has_claims()) last_claimed_ = now();
    if (settled && own_.incarnation == world_.winner && (reaches || now() > last_claimed_ + 1s))
      EXPECT_TRUE(holds || (own_.holder == Holder::job && !reaches)) << "at " << now().count();
    // The catalog says so before it serves on without the counter.
    if (settled && holds && own_.holder == Holder::site &&
        now() > std::max(last_raised_, term.begun) + 2 * holder_lease &&
        !overlaps(way_.pauses, now() - 2 * holder_lease, now()))
      EXPECT_TRUE(term.ledger.cluster().tally.ran_on);
    // Nor is one replaced that has always been awake, and could reach the archive whenever others could.
    if (way_.pauses.empty() && way_.cuts.size() == world_.outages.size() && own_.incarnation == 1)
      EXPECT_EQ(world_.winner, 1);
  }

  bool has_claims() const {
    const Incarnation known = std::max(own_.incarnation, term_->ledger.cluster().tally.void_claims);
    return world_.objects.get(archive::reservation_name(known + 1), {}).has_value();
  }

  World& world_;
  Route way_;
  archive::Counter own_;
  catalog::Records records_;
  std::shared_ptr<Term> term_;
  bool released_ = false;
  Millis last_acknowledged_{0};
  Millis last_raised_{0};
  Millis last_claimed_{0};
};

void play(std::uint64_t seed, Planted planted, Findings& found, bool asks = false) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  World world{std::mt19937_64(seed), planted, found, asks};
  archive::initialise_log(world.objects, {});
  archive::append_log(world.objects, 1, {1, ""}, {});
  std::list<Cluster> clusters;
  for (std::size_t count = 2 + world.random() % 3; clusters.size() < count;)
    clusters.emplace_back(world, clusters.empty());
  for (Millis now = tick; now <= story_end && !testing::Test::HasFailure(); now += tick) {
    world.time.run_until(now);
    for (Cluster& cluster : clusters) cluster.step();
  }
  if (!testing::Test::HasFailure()) std::ranges::for_each(clusters, &Cluster::judge_end);
  world.time.end();
}

// --gtest_shuffle, with --gtest_repeat, draws other seeds.
TEST(OneHolder, NoRaceOrPauseLetsTwoClustersAcknowledge) {
  const std::uint64_t first =
      GTEST_FLAG_GET(shuffle) ? 1000 * testing::UnitTest::GetInstance()->random_seed() : 0;
  Findings found;
  for (std::uint64_t seed = first; seed < first + 60 && !HasFailure(); ++seed) {
    play(seed, Planted::nothing, found);
    EXPECT_EQ(found.two_holders, 0) << "seed " << seed;
  }
  if (first != 0) return;
  EXPECT_THAT(
      (std::array{found.acknowledged, found.in_outages, found.takeovers, found.refusals, found.stopped}),
      testing::Each(testing::Gt(0)));
}

TEST(OneHolder, OnlyAHolderThatGivesNoSignIsReplaced) {
  Findings found;
  for (std::uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    play(seed, Planted::nothing, found, true);
    EXPECT_THAT((std::array{found.two_holders, found.living_replaced, found.dead_spared}), testing::Each(0))
        << "seed " << seed;
  }
  EXPECT_THAT((std::array{found.paused_spared, found.cut_off_replaced}), testing::Each(testing::Gt(0)));
  for (std::uint64_t seed = 0; seed < 60 && found.living_replaced == 0; ++seed)
    play(seed, Planted::silence_is_death, found, true);
  EXPECT_GT(found.living_replaced, 0);
}

TEST(OneHolder, TheModelFindsPlantedFaults) {
  for (const Planted planted :
       {Planted::no_wait, Planted::pauses_do_not_count, Planted::no_check_after_the_write}) {
    Findings found;
    for (std::uint64_t seed = 0; seed < 100 && found.two_holders == 0; ++seed) play(seed, planted, found);
    EXPECT_GT(found.two_holders, 0) << static_cast<int>(planted);
  }
}

}  // namespace
}  // namespace cairn::node
