#include "commit/protocol/records.hpp"

#include <ranges>

#include "base/text.hpp"

namespace cairn::commit {

std::string explain(const ArchiveLoss& loss) {
  using enum ArchiveLoss::Outlook;
  return fmt::format("the archive has lost some of its data, which {}",
                     loss.outlook == draining         ? "is being drained again"
                     : loss.outlook == only_in_buffer ? "only the buffer has, and cannot drain again"
                                                      : "the buffer lacks too");
}

bool Record::is_multiple_of(std::uint64_t unit) const {
  const auto bits = step ? static_cast<std::uint64_t>(*step) : version;
  return unit > 0 && (step && *step < 0 ? 0 - bits : bits) % unit == 0;
}

VersionInfo describe(const Record& record) {
  const bool has_loss = record.readable() && record.loss;
  const bool unreadable = has_loss && record.loss->outlook == ArchiveLoss::Outlook::unreadable;
  return {.version = record.version,
          .state = unreadable ? State::lost
                   : has_loss ? State::committed
                              : record.state,
          .unfit = record.unfit,
          .pinned = record.pinned,
          .bytes = record.totals.bytes,
          .stored_bytes = record.totals.stored_bytes,
          .blocks = record.totals.blocks,
          .ranks = record.ranks,
          .job = record.job,
          .attempt = record.attempt,
          .attributes = record.attributes.unpack(),
          .reason = has_loss            ? explain(*record.loss)
                    : record.skipped()  ? "skipped by the run's rule"
                    : record.is_aside() ? "superseded, and to be skipped once its room is needed"
                                        : record.ending.message,
          .step = record.step,
          .time = record.time,
          .base = record.named_base(),
          .times = record.times,
          .parent = record.parent,
          .abandoned = record.abandoned};
}

std::string name_of(const Record& record) {
  return fmt::format("version {} of run {}", record.version, quote(given_name(record.run)));
}

Status why_pruned(const Record& record, std::string_view hint) {
  return failure(Errc::not_found, "{} has been {}{}", name_of(record),
                 record.skipped() ? "skipped by the run's drain rule, and pruned" : "pruned", hint);
}

void check(const Record& record) {
  if (record.txn == TxnId::none || record.state > State::pruned || record.state == State::finished ||
      (record.state == State::open && record.ranks == 0) ||
      ((record.readable() || record.state == State::pruned) && !record.root.valid()) ||
      record.passage > Passage::first || (record.swept && record.state != State::pruned) ||
      (record.base && record.base->version >= record.version) || record.parent >= record.version ||
      (record.fork &&
       (record.fork->version > record.version || record.fork->parent >= record.fork->version))) {
    fail(Errc::corrupt, "the record of {} is damaged", name_of(record));
  }
}

LogPayload parse_log_payload(std::string_view bytes) {
  auto payload = decode_stored<LogPayload>(bytes);
  for (const Record& record :
       std::views::join(std::array{std::span(payload.records), std::span(payload.copies)})) {
    check(record);
    if (record.state != State::persisted && record.state != State::lost && record.state != State::pruned) {
      fail(Errc::corrupt, "the archive's log shows {} as {}", name_of(record), name_of(record.state));
    }
  }
  for (const Record& record : payload.places) {
    check(record);
    if (record.state != State::committed)
      fail(Errc::corrupt, "the archive's log keeps a place for {}, which is {}", name_of(record),
           name_of(record.state));
  }
  return payload;
}

}  // namespace cairn::commit
