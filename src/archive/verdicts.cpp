#include "archive/verdicts.hpp"

#include "archive/incarnations.hpp"

namespace cairn::archive {
namespace {

constexpr const char* won = "won\n";
constexpr const char* voided = "void\n";

std::string verdict_name(Incarnation incarnation) { return reservation_name(incarnation) + ".verdict"; }

}  // namespace

// A purge that has taken a verdict of "void" has taken the older reservation first.
bool win_verdict(Archive& archive, Incarnation incarnation, const Patience& patience) {
  const auto reserved = [&] { return archive.size_of(reservation_name(incarnation), patience).has_value(); };
  return reserved() && archive.create(verdict_name(incarnation), won, patience) == won && reserved();
}

bool void_recovery(Archive& archive, Incarnation incarnation, const Patience& patience) {
  return archive.create(verdict_name(incarnation), voided, patience) == voided;
}

bool has_won(Archive& archive, Incarnation incarnation, const Patience& patience) {
  return archive.get(verdict_name(incarnation), patience).value_or(voided) != voided;
}

bool is_void(Archive& archive, Incarnation incarnation, const Patience& patience) {
  return archive.get(verdict_name(incarnation), patience) == voided;
}

Incarnation settle_recoveries(Archive& archive, Incarnation own, Incarnation known, bool overrule,
                              const Patience& patience) {
  // Older releases wrote no verdicts, and a purge may take one.
  const Incarnation entered = highest_incarnation(archive, patience);
  const Incarnation decided = std::max({entered, own, Incarnation{1}});
  // A listing may omit objects.
  Incarnation last = std::max({decided, known, list_incarnations(archive, patience).reserved});
  while (archive.size_of(reservation_name(last + 1), patience)) ++last;

  std::vector<Incarnation> undecided;
  for (Incarnation number = last; number > decided; --number) {
    const auto verdict = archive.get(verdict_name(number), patience);
    if (!verdict) {
      undecided.push_back(number);
    } else if (*verdict != voided) {
      return number;
    }
  }
  if (!overrule || entered > own) return entered;
  for (const Incarnation number : undecided) {
    if (!void_recovery(archive, number, patience)) return number;
  }
  return entered;
}

}  // namespace cairn::archive
