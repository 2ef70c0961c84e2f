#include "commit/versions/loan.hpp"

#include "commit/core/look_portions.hpp"
#include "commit/ledger/losses.hpp"

namespace cairn::commit {
namespace {

// Purges go by the age of files, and some come after a week.
constexpr std::chrono::days oldest_lender{3};
constexpr Millis least_patience = 3s;
constexpr std::uint64_t packs_per_ms = 100;

}  // namespace

void Loan::advance(CoordinatorState& state, const Record& heir) {
  if (found_ && std::exchange(revisions_, state.ledger.revisions()) != state.ledger.revisions() &&
      lender_has_loss(state.ledger, heir.run, known_losses_))
    doubt();
  // The base may have been mended in the archive, where no repair could have brought back what was lacking.
  const auto revision = state.ledger.at(heir.base->txn).revision;
  if (std::exchange(base_revision_, revision) != revision && (!lacking_.empty() || (search_ && exact_))) {
    lacking_.clear();
    doubt();
  }
  if (found_) return;
  const bool indexed = heir.root.valid();
  // What holds that one up may be nothing that the heir borrows.
  if (indexed && !exact_ && !trouble().ok()) search_.reset();
  if (!search_ && (!offer_ || (indexed && (!exact_ || state.now >= began_ + timing::task_retry))))
    start(state, heir);
  if (!search_) return;
  if (search_->advance(state.tasks, state.now)) return conclude(state, heir);
  slow_ = state.now - began_ > patience_;
  if (slow_ && !offer_) offer_ = Status{Errc::unavailable, "the archive does not show its data"};
}

void Loan::start(CoordinatorState& state, const Record& heir) {
  exact_ = heir.root.valid();
  const Record& subject = exact_ ? heir : state.ledger.at(heir.base->txn);
  search_.emplace(
      subject.root, 0, look_parts(subject, state.roster.up_nodes().size()),
      [subject, own = !exact_, corrupt = corrupt_writers(state.ledger, heir.run)](const Portion& portion) {
        return LoanTask{look_portion(subject, portion.part, portion.parts), own, corrupt};
      });
  // This node may be why an earlier search was slow.
  if (!slow_ && (!offer_ || offer_->code != Errc::unavailable)) search_->prefer(state.settings.self);
  patience_ = least_patience + Millis(packs_of(state.ledger.at(heir.base->txn)) / packs_per_ms);
  search_->move_on_after(patience_);
  began_ = state.now;
  known_losses_ = losses_of(state.ledger, heir.run);
}

bool Loan::lender_has_loss(const Ledger& ledger, const std::string& run, const Losses& apart_from) const {
  std::set<VersionId> lenders;
  for (const TxnId txn : lenders_) {
    if (const Record* lender = ledger.find(txn)) lenders.insert(lender->version);
  }
  const auto extent = [](const ArchiveLoss& loss) { return std::tuple(loss.first, loss.last, loss.corrupt); };
  return std::ranges::any_of(losses_of(ledger, run), [&](const auto& entry) {
    const auto& [txn, loss] = entry;
    if (apart_from.contains(txn) && extent(apart_from.at(txn)) == extent(loss)) return false;
    const auto lender = lenders.lower_bound(loss.first);
    return lender != lenders.end() && *lender <= loss.last;
  });
}

void Loan::conclude(const CoordinatorState& state, const Record& heir) {
  const PackFindings& findings = search_->findings();
  lenders_ = findings.lenders;
  const auto is_old = [&](TxnId txn) {
    const Record* lender = state.ledger.find(txn);
    return lender == nullptr || state.wall - lender->times.decided > oldest_lender;
  };
  Status flaw;
  if (std::ranges::any_of(findings.lenders, is_old))
    flaw = failure(Errc::refused, "some of its data is over {} days old", oldest_lender.count());
  if (lender_has_loss(state.ledger, heir.run, {}))
    flaw = {Errc::refused, "some of its data is from a version that is damaged in the archive"};
  if (!findings.lacking.empty()) flaw = {Errc::refused, "some of its data is safe in neither tier"};
  if (!offer_) offer_ = flaw;

  found_ = (exact_ || findings.lacking.empty()) && !lender_has_loss(state.ledger, heir.run, known_losses_);
  holdings_ = search_->holdings();
  if (exact_) {
    for (const format::PackId& pack : findings.lacking) lacking_.insert(pack.txn);
  }
  search_.reset();
}

Status Loan::trouble() const {
  if (!search_ || (!slow_ && search_->trouble().ok())) return {};
  return failure(Errc::unavailable, "what it inherits has yet to be found in the buffer or the archive: {}",
                 search_->trouble().ok() ? "there is no answer" : search_->trouble().message);
}

}  // namespace cairn::commit
