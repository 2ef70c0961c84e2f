#include "client/cluster/bare_archive.hpp"

#include "archive/incarnations.hpp"
#include "client/cluster/archived_frames.hpp"
#include "client/cluster/record_copies.hpp"

namespace cairn::client {
namespace {

// A reader that has been idle may be waiting for an entry that a purge has since taken.
constexpr Millis longest_unproved = 10s;

/// A purge takes entries too, but leaves a later one, or a head that is as late.
bool log_goes_on_from(archive::Archive& archive, const archive::NumberedEntry& last,
                      const archive::Patience& patience) {
  auto there = attempt([&] { return archive::read_log(archive, last.position, patience); });
  if (there.code() != Errc::corrupt && there.value()) return there.value() == last.entry;
  const archive::Incarnations listed = archive::list_incarnations(archive, patience);
  const auto latest = archive::latest_entry(archive, listed, 0, 0, patience);
  return latest && latest->position >= last.position;
}

}  // namespace

BareArchive::BareArchive(const ArchiveConfig& config) : url_(config.url), archive_(archive::open(config)) {}

archive::Patience BareArchive::patience(Millis timeout) const {
  return {std::max<Millis>(timeout, 1s), stopping_.get_token()};
}

commit::Answer BareArchive::ask(const commit::Query& query, Millis timeout) {
  commit::ArchivedCatalog::check_answerable(query);
  const auto answer = [&](bool prove_end) {
    catch_up(prove_end, patience(timeout));
    look_beyond_log(patience(timeout));
    const std::lock_guard lock(mutex_);
    if (!catalog_) catalog_.emplace(remains_);
    return catalog_->answer(query);
  };
  // These come in loops. If they find a version, or have none to show yet, they deny nothing.
  if (std::holds_alternative<commit::query::Open>(query) ||
      std::holds_alternative<commit::query::Next>(query)) {
    auto quick = attempt([&] { return answer(false); });
    if (quick.code() != Errc::not_found) return std::move(quick.value());
  }
  return answer(true);
}

// The lock is never held during a request, so no caller waits for another's timeout.
void BareArchive::catch_up(bool prove_end, const archive::Patience& patience) {
  std::unique_lock lock(mutex_);
  std::uint64_t position = remains_.log_position;
  prove_end |= Clock::now() - proved_end_ >= longest_unproved;
  const auto last = last_taken_;
  lock.unlock();
  // One request shows that nothing is new, unless an entry has gone missing. That takes several to rule out.
  if (position > 0 && !prove_end && !archive::read_log(*archive_, position, patience)) return;
  if (last && !log_goes_on_from(*archive_, *last, patience))
    fail(Errc::lost, "{} has gone back to an older state since it was opened; open it again", url_);

  const auto take = [&](const archive::LogEntry& entry) {
    const std::lock_guard taking(mutex_);
    if (position++ != remains_.log_position) return;
    remains_.take(entry.incarnation, entry.payload);
    last_taken_ = std::make_shared<archive::NumberedEntry>(archive::NumberedEntry{position - 1, entry});
    catalog_.reset();
  };
  const auto skip = [&](std::uint64_t next) {
    const std::lock_guard taking(mutex_);
    position = next;
    if (next <= remains_.log_position) return;
    remains_.skip(next);
    catalog_.reset();
  };
  const Instant began = Clock::now();
  if (archive::scan_log(*archive_, position, patience, take, skip) == 0)
    fail(Errc::refused, "{} is not an archive, as it has no log; check the bucket and the prefix", url_);
  lock.lock();
  proved_end_ = began;
}

// It takes a listing of the archive's folders, so it is done at first, and then only for a new gap.
void BareArchive::look_beyond_log(const archive::Patience& patience) {
  const auto gap_end = [this] { return remains_.gap ? remains_.gap->next : 0; };
  std::unique_lock lock(mutex_);
  if (looked_for_ && *looked_for_ >= gap_end()) return;
  const commit::Settled settled = remains_.settled();
  lock.unlock();
  commit::Unlogged found = find_unlogged(*archive_, settled, patience);
  // A cluster may have persisted them meanwhile.
  if (!found.records.empty()) catch_up(true, patience);
  lock.lock();
  remains_.take_unlogged(std::move(found));
  looked_for_ = gap_end();
  catalog_.reset();
}

Status BareArchive::check_log(Millis timeout) {
  catch_up(true, patience(timeout));
  look_beyond_log(patience(timeout));
  const std::lock_guard lock(mutex_);
  if (remains_.gap) return {Errc::corrupt, remains_.gap->describe()};
  if (remains_.unlogged.log_has_its_end || remains_.lasting.empty()) return {};
  return {
      Errc::corrupt,
      "the archive's incarnations/ lacks the log's latest head, so a recovery would not trust its rules and "
      "credentials; if it is a backup, copy again"};
}

std::future<Result<Buffer>> BareArchive::in_background(std::function<Buffer()> read) {
  const auto promise = std::make_shared<std::promise<Result<Buffer>>>();
  auto future = promise->get_future();
  fetches_.run([promise, read = std::move(read)] { promise->set_value(attempt(read)); });
  return future;
}

std::future<Result<Buffer>> BareArchive::start(const format::FrameRef& range, Millis timeout) {
  return in_background([=, this] { return download(*archive_, range, patience(timeout)); });
}

std::future<Result<Buffer>> BareArchive::start_unchecked(const format::FrameRef& range, Millis timeout) {
  return in_background([=, this] {
    const format::SegmentId& id = range.segment.id;
    return archive_
        ->get_range(object_name(id.pack), id.offset + range.offset, range.length, patience(timeout))
        .value_or(Buffer());
  });
}

}  // namespace cairn::client
