#include "client/write/base_index.hpp"

#include "base/text.hpp"
#include "client/read/version_reader.hpp"
#include "client/segments/open_index.hpp"
#include "client/tree/tree.hpp"
#include "format/entry.hpp"

namespace cairn::client {

const format::IndexReader& BaseIndex::index() {
  if (!index_) {
    record_ = context_.session.ask(commit::query::Open{run_, version_}, patience_).records.at(0);
    index_.emplace(open_index(segments_, record_->root, &context_.pages));
  }
  return *index_;
}

bool BaseIndex::has_any_below(const std::string& prefix) {
  return index().scan(prefix, format::prefix_end(prefix))->next();
}

const std::map<std::string, std::string, std::less<>>& BaseIndex::hard_links() {
  if (hard_links_) return *hard_links_;
  decltype(hard_links_)::value_type links;
  for (std::uint32_t rank = 0; has(format::block_key(files::list_key(rank))); ++rank) {
    // The context outlives its writers.
    VersionReader reader({std::shared_ptr<void>(), &context_}, *record_, false);
    std::string bytes(reader.size_of(files::list_key(rank)), '\0');
    reader.read(std::array{ReadRequest{files::list_key(rank), 0, bytes.data(), bytes.size()}});
    auto list = attempt([&] { return files::decode_list(bytes); });
    if (!list.ok()) break;
    for (const files::Entry& entry : list.value().entries) {
      if (entry.kind != files::Kind::file) listed_.insert(entry.path);
      if (entry.kind == files::Kind::symbolic_link &&
          !has_any_below(format::block_key(files::erased_key(entry.path))))
        symbolic_links_.insert(entry.path);
      if (entry.kind == files::Kind::file || entry.kind == files::Kind::hard_link) files_.insert(entry.path);
      if (entry.kind == files::Kind::hard_link && !has(format::block_key(entry.path)) &&
          !has_any_below(format::block_key(files::erased_key(entry.path))))
        links.emplace(entry.path, entry.target);
    }
  }
  return hard_links_.emplace(std::move(links));
}

std::optional<std::string> BaseIndex::other_name_below(const std::string& start, const Erasures& erasures) {
  hard_links();
  for (auto name = listed_.lower_bound(start); name != listed_.end() && name->starts_with(start); ++name) {
    if (!lists_dropped_ && !has_any_below(format::block_key(files::erased_key(*name)))) return *name;
  }
  const std::string prefix = format::block_key(start);
  for (const auto entries = index().scan(prefix, format::prefix_end(prefix)); entries->next();) {
    const auto name = format::block_named_by(entries->key());
    if (name && !erasures.contains(entries->key())) return std::string(*name);
  }
  return std::nullopt;
}

bool BaseIndex::take_listed(std::string_view path) {
  if (lists_dropped_) return false;
  hard_links();
  symbolic_links_.erase(std::string(path));
  return listed_.erase(std::string(path)) > 0;
}

void BaseIndex::fail_lacks(std::string_view what) const {
  fail(Errc::not_found, "the base, version {} of run {}, has no {} to erase", version_, quote(run_), what);
}

}  // namespace cairn::client
