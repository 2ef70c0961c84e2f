#include "client/tiers/walk.hpp"

#include "client/segments/open_index.hpp"
#include "format/entry.hpp"

namespace cairn::client {

void for_segments(Context& context, const commit::Record& record,
                  const std::function<Finish(const format::SegmentRef&)>& start, std::uint32_t per_node) {
  SegmentReader reader(context.session, context.patience());
  std::deque<Finish> started;
  const auto visit = [&](const format::SegmentRef& segment) {
    started.push_back(start(segment));
    if (started.size() <= std::max(8U, per_node * context.session.links.size())) return;
    started.front()();
    started.pop_front();
  };
  const format::IndexReader index = open_index(reader, record.root, &context.pages);
  format::visit_segments(index, visit);
  format::visit_borrowed(index, visit);
  for (const Finish& finish : started) finish();
}

void check_not_pruned(Context& context, const commit::Record& record) {
  if (context.ask(commit::query::Open{record.run, record.version}).records.at(0).txn != record.txn)
    fail(Errc::not_found, "{} has been deleted meanwhile, and its ID used again", commit::name_of(record));
}

}  // namespace cairn::client
