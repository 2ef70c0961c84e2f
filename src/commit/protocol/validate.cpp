#include "commit/protocol/validate.hpp"

#include "base/text.hpp"
#include "commit/protocol/origin.hpp"

namespace cairn::commit {
namespace {

void check_name(const char* what, std::string_view name, std::size_t most) {
  if (name.empty()) fail(Errc::invalid, "the {} is empty", what);
  if (name.size() > most) {
    fail(Errc::invalid, "the {} {} has {} bytes; the limit is {}", what, quote(name), name.size(), most);
  }
  if (name.find('\0') != std::string_view::npos) {
    fail(Errc::invalid, "the {} {} contains a zero byte", what, quote(name));
  }
}

void check_writing(const Writing& writing) {
  check_rank(writing.rank, writing.ranks);
  if (writing.options.deadline <= 0ms) fail(Errc::invalid, "the deadline must be above zero");
  if (writing.options.base && writing.options.reuse > 0)
    fail(Errc::invalid, "a version cannot have both a base and the option reuse");
  if (writing.options.from && writing.options.history == History::afresh)
    fail(Errc::invalid, "a version that starts afresh continues none, so it cannot have the option from");
  std::size_t bytes = 0;
  for (const auto& [name, value] : writing.options.attributes) bytes += name.size() + value.size();
  std::size_t agreed_bytes = 0;
  for (const auto& [name, value] : writing.options.agreed) agreed_bytes += name.size() + value.size();
  if (agreed_bytes > limits::attribute_bytes)
    fail(Errc::invalid, "the agreed facts have {} bytes; the limit is {}", agreed_bytes,
         limits::attribute_bytes);
  if (bytes > limits::attribute_bytes) {
    fail(Errc::invalid, "the attributes have {} bytes; the limit is {}, so put large ones in a block", bytes,
         limits::attribute_bytes);
  }
}

}  // namespace

void check_run_name(std::string_view run) { check_name("run name", run, limits::run_name_bytes); }

void check_job_token(std::string_view job) { check_name("job token", job, limits::job_token_bytes); }

void check_rank(std::uint32_t rank, std::uint32_t ranks) {
  if (ranks == 0 || ranks > limits::ranks) {
    fail(Errc::invalid, "the rank count is {}; it must be from 1 to {}", ranks, limits::ranks);
  }
  if (rank >= ranks) {
    fail(Errc::invalid, "rank {} is not among {} ranks, which count from 0", rank, ranks);
  }
}

void check_origin(std::string_view origin) {
  if (!origin.empty()) check_name("name of the batch job", origin, limits::job_token_bytes);
}

void check_ancestors(const std::set<std::string>& origins, const std::vector<std::uint64_t>& folder) {
  if (std::max(origins.size(), folder.size()) > most_ancestors)
    fail(Errc::invalid, "a command names over {} ancestors", most_ancestors);
  std::ranges::for_each(origins, check_origin);
}

void check_key(std::string_view key) { check_name("key", key, limits::key_bytes); }

void check_array_name(std::string_view array) { check_name("array name", array, limits::array_name_bytes); }

void check_holdings(const std::vector<Holding>& holdings) {
  for (const Holding& holding : holdings) {
    if (!holding.placement.has_data()) fail(Errc::invalid, "a receipt names a segment with no data shard");
    for (const Holder& holder : holding.holders) {
      if (holder.slot >= widest_stripe || (holding.placement.slots >> holder.slot & 1) == 0)
        fail(Errc::invalid, "a receipt names a holder of a slot that has no shard");
    }
  }
}

void check_report(const Report& report) {
  check_run_name(report.run);
  check_job_token(report.job);
  check_origin(report.origin);
  check_ancestors(report.ancestors, report.folder);
  if (report.writing) check_writing(*report.writing);
}

void check_meet(const query::Meet& query) {
  check_run_name(query.run);
  check_job_token(query.job);
  check_origin(query.origin);
  check_rank(query.rank, query.ranks);
  if (!query.others.empty()) check_rank(query.others.rbegin()->first, query.ranks);
  if (query.agenda.claims && !query.agenda.goes_back)
    fail(Errc::invalid, "a meeting that claims must go back");
  if (std::max(query.agenda.subject.size(), query.objection.message.size()) > limits::reason_bytes)
    fail(Errc::invalid, "a meeting's subject or objection has over {} bytes", limits::reason_bytes);
}

}  // namespace cairn::commit
