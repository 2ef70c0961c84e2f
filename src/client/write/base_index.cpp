#include "client/write/base_index.hpp"

#include "base/text.hpp"
#include "client/read/open_index.hpp"
#include "format/entry.hpp"

namespace cairn::client {

const format::IndexReader& BaseIndex::index() {
  if (!index_) {
    const commit::Record base = context_.ask(commit::query::Open{run_, version_}).records.at(0);
    index_.emplace(open_index(segments_, base.root, &context_.pages));
  }
  return *index_;
}

bool BaseIndex::has_any_below(const std::string& prefix) {
  return index().scan(prefix, format::prefix_end(prefix))->next();
}

void BaseIndex::fail_lacks(std::string_view what) const {
  fail(Errc::not_found, "the base, version {} of run {}, has no {} to erase", version_, quote(run_), what);
}

}  // namespace cairn::client
