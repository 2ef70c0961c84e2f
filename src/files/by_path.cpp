#include "files/by_path.hpp"

#include "base/result.hpp"
#include "base/text.hpp"
#include "client/tree/saved_tree.hpp"

namespace cairn::files {

void erase_pieces(Transaction& transaction, const Version& base, const std::vector<std::string>& paths) {
  if (!holds_tree(base)) return;
  for (const std::string& path : paths)
    base.stored().list(pieces_of(path), [&](const BlockInfo& piece) { transaction.erase(piece.key); });
}

std::set<std::string> keys_to_erase(const Version& base, const std::vector<std::string>& paths) {
  std::set<std::string> erased(paths.begin(), paths.end());
  for (const Entry& entry : holds_tree(base) ? load_tree(base).entries : std::vector<Entry>()) {
    if (entry.kind == Kind::file) continue;
    const bool goes = entry.kind == Kind::hard_link && erased.contains(entry.target);
    if (erased.contains(entry.path) != goes) {
      fail(Errc::invalid,
           "{} is a {} in version {}, which --erase cannot {}; save the changed folder instead",
           quote(entry.path), entry.kind == Kind::folder ? "folder" : "link", base.id(),
           goes ? "keep without its file" : "remove");
    }
  }
  for (const std::string& key : erased) {
    if (!base.stat(key)) fail(Errc::invalid, "version {} has no key {} to erase", base.id(), quote(key));
  }
  return erased;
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
