#include "cli/job/claim.hpp"

#include "archive/log.hpp"
#include "archive/reserve.hpp"
#include "archive/takeover.hpp"
#include "base/text.hpp"
#include "base/threads.hpp"
#include "cli/common/output.hpp"
#include "cli/job/losses.hpp"
#include "node/identity/cluster_line.hpp"
#include "node/recovery/living_holder.hpp"

namespace cairn::cli::job {
namespace {

constexpr std::string_view brief_note = "brief";

/// Returns whether no cluster has used it. One that has a log is not written, as it may be full.
bool begin_log(archive::Archive& archive, const archive::Patience& patience) {
  auto begun = attempt([&] { return archive::has_log(archive, patience); });
  // A directory with no log refuses to be read.
  if (begun.code() == Errc::refused || !begun.value()) return archive::initialise_log(archive, patience);
  return archive::awaits_first_cluster(archive, patience);
}

}  // namespace

Claim::Claim(const ArchiveConfig& place, const Terms& terms, const std::stop_token& stop)
    : place_(place),
      archive_(archive::open(place)),
      counter_{.holder = archive::Holder::job,
               .name = terms.holder,
               .note = std::string(terms.brief ? brief_note : "")} {
  const archive::Patience patience{terms.timeout, stop};
  is_first_ = begin_log(*archive_, patience);
  take(terms, patience);
  archive::write_with_reserve(*archive_, patience,
                              [&] { archive::write_counter(*archive_, place_, counter_, patience); });
  // If a successor wins all the same, the buffer finds that out before it acknowledges anything.
  renewer_ = start_thread([this](const std::stop_token& ended) {
    while (sleep_for(archive::counter_period, ended)) {
      (void)attempt([&] {
        const archive::Patience brief{archive::counter_period, ended};
        ++counter_.beat;
        if (archive::check_claims(*archive_, counter_.incarnation, brief))
          archive::write_counter(*archive_, place_, counter_, brief);
      });
    }
  });
}

Claim::~Claim() {
  renewer_ = {};
  if (may_serve_) return;
  counter_.released = true;
  // Without this, the next job only waits some seconds.
  (void)attempt([this] { archive::write_counter(*archive_, place_, counter_, {5s}); });
}

bool Claim::archive_answers() const {
  return attempt([this] { return archive::read_counter(*archive_, counter_.incarnation, {2s}); }).ok();
}

void Claim::take(const Terms& terms, const archive::Patience& patience) {
  for (const Instant began = Clock::now();;) {
    refuse_site(patience);
    archive::write_with_reserve(*archive_, patience, [&] {
      counter_.incarnation = archive::reserve_incarnation(*archive_, 0, patience);
    });
    if (incarnation_of(make_txn(counter_.incarnation, 0)) != counter_.incarnation)
      fail(Errc::refused,
           "{} has had all the jobs that it can number. It can still be read; go on in a new one",
           place_.url);
    enum class Step : std::uint8_t { racing, asking, judging } step = Step::racing;
    const auto taken = attempt([&] {
      archive::take_over(*archive_, counter_.incarnation, patience, [&](const auto& last) {
        step = Step::asking;
        node::demand_holder_is_gone(last, {}, terms.even_if_paused, patience.stop);
        step = Step::judging;
        judge(terms, patience);
        step = Step::racing;
      });
    });
    if (taken.ok()) return;
    if (step == Step::judging || taken.code() != Errc::refused) raise(taken.failure());
    if (await_end(terms, began, patience)) continue;
    const auto holder = archive::latest_counter(*archive_, patience);
    const std::string user = holder ? printable(holder->name) : "another job";
    if (step == Step::asking)
      fail(Errc::refused, "{} is in use by {}: {}", place_.url, user, taken.failure().message);
    fail(Errc::refused, "{} is in use by {}, and one job has an archive at a time. {}", place_.url, user,
         terms.brief ? "Try again once that job has started its command, or has ended"
                     : "Give this job an --archive of its own, or wait for that one with --wait TIME");
  }
}

/// Returns whether to try again.
bool Claim::await_end(const Terms& terms, Instant began, const archive::Patience& patience) {
  std::optional<archive::Counter> seen;
  for (Instant changed = Clock::now();; sleep_for(Millis(100 + random_u64() % 200), patience.stop)) {
    check_stop(patience.stop);
    const auto holder = archive::latest_counter(*archive_, patience);
    const bool passing = !holder || holder->released || holder->note == brief_note;
    if (Clock::now() - began >= std::max(terms.wait, passing ? terms.timeout : 0ms)) return false;
    if (std::exchange(seen, holder) != holder) changed = Clock::now();
    if (!holder || holder->released || Clock::now() - changed > archive::holder_lease) return true;
  }
}

// A site's cluster commits through an outage of its archive, so its silence proves nothing.
void Claim::refuse_site(const archive::Patience& patience) {
  const Incarnation logged = archive::highest_incarnation(*archive_, patience);
  const auto last = archive::latest_counter(*archive_, patience);
  if (last ? last->holder == archive::Holder::job && last->incarnation >= logged
           : is_first_ && logged == 0 && !node::awaits_other_founder(*archive_, "", patience))
    return;
  fail(Errc::refused,
       "{} belongs to {}, which `cairn job` never takes over. Use that cluster through its CAIRN_CONFIG, or "
       "give "
       "this job an --archive of its own",
       place_.url, last && last->holder == archive::Holder::site ? describe(*last) : "a standing cluster");
}

void Claim::judge(const Terms& terms, const archive::Patience& patience) {
  refuse_site(patience);
  const std::optional<Versions> lost = find_losses(*archive_, patience);
  follows_loss_ = lost.has_value();
  if (!lost) return;
  // A command between jobs has confirmed nothing before its end.
  const auto killed =
      archive::read_counter(*archive_, archive::highest_incarnation(*archive_, patience), patience);
  if (killed && killed->note == brief_note) return;
  const std::string news = fmt::format(
      "the last job on {}{} did not end cleanly. {}", place_.url,
      killed ? fmt::format(", {},", printable(killed->name)) : "",
      lost->empty()
          ? "No version is known to be lost, but a commit in its last seconds cannot be ruled out."
          : fmt::format("These had committed, and were lost before they were persisted:{}\nA later commit in "
                        "its last seconds cannot be ruled out.",
                        list_versions(*lost)));
  if (terms.accepts_loss) return tell(news);
  fail(Errc::refused, "{} To go on from what the archive has, {}", news,
       terms.brief
           ? fmt::format("first run: cairn job --archive {} --accept-loss -- true", shell_word(place_.url))
           : "add --accept-loss");
}

}  // namespace cairn::cli::job
