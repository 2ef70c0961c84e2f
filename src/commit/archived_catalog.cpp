#include "commit/archived_catalog.hpp"

#include "commit/lookups.hpp"

namespace cairn::commit {
namespace {

Ledger fold(const Remains& remains) {
  Ledger ledger({});
  found(ledger, remains, Membership(limits::min_nodes));
  (void)ledger.take_changes();
  return ledger;
}

template <class... Kinds>
bool is_one_of(const Query& query) {
  return (std::holds_alternative<Kinds>(query) || ...);
}

}  // namespace

ArchivedCatalog::ArchivedCatalog(const Remains& remains) : ledger_(fold(remains)) {}

void ArchivedCatalog::check_answerable(const Query& query) {
  using namespace query;
  if (is_one_of<Newest, Next, Open, ByTxn, Versions, Runs>(query)) return;
  refuse_without_cluster(is_one_of<Outcome>(query) ? "telling how an attempt ended" : "this request");
}

Answer ArchivedCatalog::answer(const Query& query) const try {
  const Lookups lookups{ledger_, Grant::unlimited(CredentialId::owner)};
  const auto look_up = [&](const auto& question) -> Answer {
    if constexpr (requires { lookups(question); }) return lookups(question);
    refuse_without_cluster("this request");
  };
  return std::visit(look_up, query);
} catch (const NotFound& absent) {
  fail(Errc::not_found, "{} (in the archive, which has only what was persisted)", absent.what());
}

void refuse_without_cluster(std::string_view deed) {
  fail(Errc::refused, "{} needs a cluster; an archive alone is read-only", deed);
}

}  // namespace cairn::commit
