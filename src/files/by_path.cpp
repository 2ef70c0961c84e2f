#include "files/by_path.hpp"

#include <set>

#include "base/result.hpp"
#include "base/text.hpp"
#include "client/tree/saved_tree.hpp"

namespace cairn::files {

void erase_pieces(Transaction& transaction, const Version& base, const std::vector<std::string>& paths) {
  if (!holds_tree(base)) return;
  for (const std::string& path : paths)
    base.stored().list(pieces_of(path), [&](const BlockInfo& piece) { transaction.erase(piece.key); });
}

void check_erasable(const Version& base, const std::vector<std::string>& paths) {
  if (paths.empty() || !holds_tree(base)) return;
  const std::set<std::string> erased(paths.begin(), paths.end());
  for (const Entry& entry : load_tree(base).entries) {
    const bool goes = entry.kind == Kind::hard_link && erased.contains(entry.target);
    if (entry.kind == Kind::file || erased.contains(entry.path) == goes) continue;
    fail(Errc::invalid, "{} is a {} in version {}, which --erase cannot {}; save the changed folder instead",
         quote(entry.path), entry.kind == Kind::folder ? "folder" : "link", base.id(),
         goes ? "keep without its file" : "remove");
  }
}

void check_has_bytes(const Version& version, const std::string& path) {
  if (!holds_tree(version)) return;
  const SavedTree tree = load_tree(version);
  const Entry* entry = find(tree.entries, path);
  if (entry == nullptr || file_behind(tree.entries, *entry) != nullptr) return;
  fail(Errc::not_found, "{} is a {} in version {}, so it has no bytes; cairn restore brings it back",
       quote(path), entry->kind == Kind::folder ? "folder" : "link", version.id());
}

}  // namespace cairn::files
