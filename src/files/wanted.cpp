#include "files/wanted.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/result.hpp"
#include "base/text.hpp"

namespace cairn::files {
namespace {

using Sources = std::map<std::string_view, const Entry*>;

[[noreturn]] void refuse(std::string_view key, std::string_view why) {
  fail(Errc::invalid,
       "the key {} cannot be a file in the target: {}; nothing was written, and cairn get can read it",
       quote(key), why);
}

void check_path(std::string_view path, const Entry& source) {
  if (path.empty() && source.kind == Kind::folder) return;
  if (const std::string_view flaw = flaw_as_path(path); !flaw.empty()) refuse(source.path, flaw);
}

/// Which rank gets which saved folder: its own if the count of ranks is the same. Otherwise they go in turn.
class Deal {
 public:
  Deal(const SavedTree& tree, std::uint32_t ranks) : ranks_(ranks), in_turn_(tree.ranks != ranks) {
    for (std::uint32_t rank = 0; rank < tree.ranks; ++rank) {
      if (find(tree.entries, folder_of_rank(rank)) != nullptr) savers_.push_back(rank);
    }
  }

  std::size_t folders() const { return savers_.size(); }
  bool serves_all() const { return folders() >= ranks_; }
  /// The saved ranks whose folders that rank gets.
  std::set<std::uint32_t> of(std::uint32_t rank) const {
    std::set<std::uint32_t> own;
    if (!in_turn_ && std::ranges::binary_search(savers_, rank)) own.insert(rank);
    for (std::size_t turn = rank; in_turn_ && rank < ranks_ && turn < folders(); turn += ranks_)
      own.insert(savers_[turn]);
    return own;
  }

 private:
  std::uint32_t ranks_;
  bool in_turn_;
  std::vector<std::uint32_t> savers_;
};

/// As far as the launcher shows, whether the first of this host's ranks gets folders, and no other does.
bool suits_host(const Deal& deal, const Member& me) {
  const auto& which = me.which_on_host;
  return me.idle() == deal.of(me.participant.rank).empty() &&
         (me.ranks_on_host <= 1U || !deal.serves_all()) && std::ranges::all_of(which, [&](auto rank) {
           return deal.of(rank).empty() == (rank != which.front());
         });
}

// A program that is given an empty folder begins afresh.
void check_placing(const SavedTree& tree, const Member& me, const Deal& deal) {
  if (me.per == Per::rank ? deal.serves_all() : suits_host(deal, me)) return;
  fail(
      Errc::invalid,
      "{}: {} ranks saved {} folders. Restore with the ranks placed as then, or with at most {}, one rank on "
      "each host",
      me.per == Per::rank ? "some ranks would get no files"
                          : "the hosts have other ranks than when they saved",
      tree.ranks, deal.folders(), deal.folders());
}

std::string_view without_top(std::string_view path) {
  const std::size_t slash = path.find('/');
  return slash == std::string_view::npos ? "" : path.substr(slash + 1);
}

void add(Sources& sources, std::string_view path, const Entry& entry) {
  check_path(path, entry);
  const Entry* other = sources.emplace_hint(sources.end(), path, &entry)->second;
  if (other != &entry && (other->kind != Kind::folder || entry.kind != Kind::folder)) {
    fail(Errc::invalid, "{} and {} would be one file; restore with as many ranks as saved, or without --per",
         quote(other->path), quote(entry.path));
  }
}

void add_parents(Sources& sources) {
  sources.try_emplace("", nullptr);
  std::string_view known;
  // A parent sorts before its children, so this meets the ones that it adds.
  for (auto at = std::prev(sources.end()); at != sources.begin(); --at) {
    const std::string_view parent = parent_of(at->first);
    if (std::exchange(known, parent) == parent) continue;
    const Entry* above = sources.try_emplace(parent, nullptr).first->second;
    if (above != nullptr && above->kind != Kind::folder)
      refuse(above->path, "other keys need it to be a folder");
  }
}

}  // namespace

Wanted select(const SavedTree& tree, const Member& me) {
  const bool own_only = tree.per_rank && me.per != Per::job;
  Wanted wanted;
  std::set<std::uint32_t> own;
  if (own_only) {
    const Deal deal(tree, me.participant.ranks);
    check_placing(tree, me, deal);
    own = deal.of(me.participant.rank);
  }
  if (me.idle()) return {};

  Sources sources;
  for (const Entry& entry : tree.entries) {
    const auto rank = own_only ? rank_of_path(entry.path) : std::nullopt;
    if (rank && !own.contains(*rank)) continue;
    const Entry* linked = entry.kind == Kind::hard_link ? find(tree.entries, entry.target) : &entry;
    // A link goes with its file, if that was erased.
    if (linked != nullptr) add(sources, rank ? without_top(entry.path) : entry.path, entry);
  }
  add_parents(sources);

  for (std::uint32_t rank = 0; rank < tree.excluded.size(); ++rank) {
    if (rank == 0 || own.contains(rank))
      std::ranges::copy(tree.excluded[rank], std::back_inserter(wanted.excluded));
  }
  wanted.entries.reserve(sources.size());
  for (const auto& [path, source] : sources) {
    wanted.sources.push_back(source);
    Entry& entry = wanted.entries.emplace_back(Entry{std::string(path), Kind::folder});
    if (source == nullptr) continue;
    entry = {std::move(entry.path), source->kind, source->properties, source->size, source->target};
    if (entry.kind != Kind::hard_link) continue;
    if (path != source->path) entry.target = std::string(without_top(entry.target));
    if (!sources.contains(entry.target)) refuse(source->path, "it links to a file that is not restored");
  }
  return wanted;
}

}  // namespace cairn::files
