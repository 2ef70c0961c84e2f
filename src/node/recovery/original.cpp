#include "node/recovery/original.hpp"

#include "archive/incarnations.hpp"
#include "archive/reserve.hpp"
#include "archive/verdicts.hpp"
#include "base/text.hpp"
#include "node/identity/lineage.hpp"
#include "node/recovery/living_holder.hpp"

namespace cairn::node {
namespace {

constexpr Millis answer_wait = 10s;

}  // namespace

std::optional<ArchiveConfig> way_to_original(const archive::Counter& counter, const ArchiveConfig& own) {
  if (counter.url.starts_with('/')) return ArchiveConfig{.url = counter.url};
  if (!own.url.starts_with("s3://") || counter.endpoint != own.endpoint) return std::nullopt;
  ArchiveConfig way = own;
  way.url = counter.url;
  return way;
}

Original::Original(archive::Archive& copy, const ArchiveConfig& config, Incarnation reserved, bool trial,
                   const archive::Patience& patience) {
  const std::optional<archive::Counter> counter = archive::latest_counter(copy, patience);
  if (!counter) return;
  const auto is_no_copy = [&] {
    if (!trial) return;
    fail(Errc::refused,
         "{} is the archive that {} has served from, and a trial would replace that one. Set the url to a "
         "copy, "
         "or leave out --trial",
         quote(config.url), describe(*counter));
  };
  if (counter->url == config.url && counter->endpoint == config.endpoint) {
    is_no_copy();
    return;
  }
  url_ = quote(counter->url) + (counter->endpoint.empty() ? "" : " at " + quote(counter->endpoint));
  const std::string reservation = archive::reservation_name(reserved);
  const std::optional<std::string> mark = copy.get(reservation, patience);
  bool is_same = false;
  // Nothing is written there unless its log names the cluster that has written the copy.
  auto answers = attempt([&] {
    const std::optional<ArchiveConfig> way = way_to_original(*counter, config);
    if (!way) fail(Errc::refused, "this cluster's keys are not for that server");
    const archive::Patience brief{answer_wait, patience.stop};
    archive_ = archive::open(*way);
    is_same = archive_->get(reservation, brief) == mark;
    if (owner_of_log(*archive_, {counter->incarnation, counter->founding}, brief) != LogOwner::same)
      fail(Errc::refused, "it no longer has that cluster's log");
  });
  check_stop(patience.stop);
  if (is_same) is_no_copy(), url_.clear();
  if (is_same || trial) return;
  if (!answers.ok()) {
    report_ = fmt::format(
        "This archive is a copy of {}, which was left as it is ({}). Keep the old hosts from starting on it",
        url_, printable(answers.failure().message));
    return;
  }
  explain([&] {
    archive::write_with_reserve(*archive_, patience,
                                [&] { claim_ = archive::reserve_incarnation(*archive_, 0, patience); });
    takeover_.emplace(*archive_, claim_, patience);
  });
}

Original::~Original() {
  if (claim_ != 0) (void)attempt([&] { return archive::void_recovery(*archive_, claim_, {2s}); });
}

void Original::explain(const std::function<void()>& step) const {
  if (url_.empty()) return step();
  if (const auto done = attempt(step); !done.ok()) {
    fail(done.code(),
         "this archive is a copy of {}, which must be taken over too, unless this is a `recover --trial`: {}",
         url_, done.failure().message);
  }
}

void Original::wait(Millis least, const std::set<Address>& own, bool even_if_paused,
                    const archive::Patience& patience) const {
  if (!takeover_) return;
  explain([&] {
    takeover_->wait(least, patience);
    demand_holder_is_gone(takeover_->counter(), own, even_if_paused, patience.stop);
  });
}

void Original::win(const archive::Patience& patience) {
  if (!takeover_) return;
  explain([&] { takeover_->win(patience); });
  claim_ = 0;
  report_ = fmt::format("This archive is a copy of {}, whose cluster no longer serves", url_);
}

}  // namespace cairn::node
