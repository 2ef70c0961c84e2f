#include "node/index/range_keys.hpp"

#include "format/entry.hpp"
#include "node/index/hubs.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;
using Cursors = std::vector<std::unique_ptr<format::Cursor>>;

constexpr std::size_t least_page_bytes = 16 * KiB;

// One list's entries in a range. The next page is on its way while this one is read.
class RemoteCursor : public format::Cursor {
 public:
  RemoteCursor(client::Links& links, NodeId home, FetchKeys request, std::optional<KeyPage> first = {})
      : links_(links), home_(home), request_(std::move(request)) {
    first ? open(std::move(*first)) : fetch();
  }

  bool next() override {
    while (!run_ || !run_->next()) {
      if (!coming_.valid()) return false;
      open(std::move(coming_.get().value()));
    }
    return true;
  }
  std::string_view key() const override { return run_->key(); }
  std::string_view value() const override { return run_->value(); }

 private:
  void fetch() { coming_ = links_.start(home_, Lane::small, request_, index_wait(links_)); }
  void open(KeyPage page) {
    std::string from = request_.from;
    if (page.next) {
      request_.from = *page.next;
      fetch();
    }
    run_ = read_page(std::move(page), std::move(from), request_.to);
  }

  client::Links& links_;
  NodeId home_;
  FetchKeys request_;
  std::future<Result<KeyPage>> coming_;
  std::unique_ptr<format::Cursor> run_;
};

// Names a node's copy of a range of one round's lists, whose own names are random.
std::uint64_t copy_of(const KeyRange& keys, const std::vector<RemoteList>& round) {
  const std::hash<std::string> hash;
  return mix(mix(round.at(0).second ^ hash(keys.from)) + hash(keys.to));
}

void fetch_round(Resources& node, const KeyRange& keys, const std::vector<RemoteList>& round, Cursors& into) {
  const std::size_t page_bytes = page_bytes_for(node, round.size() * keys.rounds.size());
  for (const auto& [home, list] : round)
    into.push_back(
        std::make_unique<RemoteCursor>(node.links(), home, FetchKeys{list, keys.from, keys.to, page_bytes}));
}

}  // namespace

std::size_t page_bytes_for(const Resources& node, std::size_t lists) {
  return std::max(node.memory.merging_keys / (ranges_per_node * 2 * std::max<std::size_t>(lists, 1)),
                  least_page_bytes);
}

Cursors gather_keys(Resources& node, const MergeKeys& hub, commit::HoldingSet& holdings) {
  const std::size_t page_bytes = page_bytes_for(node, hub.neighbours.size());
  std::vector<std::future<Result<MergedKeys>>> replies;
  replies.reserve(hub.neighbours.size());
  for (const commit::KeySource& source : hub.neighbours) {
    const MergeKeys request{source.writers, 0, source.revised, 1, page_bytes, {}, hub.series};
    replies.push_back(node.links().start(source.home, Lane::small, request, index_wait(node.links())));
  }
  Cursors keys;
  for (auto reply = replies.begin(); const commit::KeySource& source : hub.neighbours) {
    MergedKeys merged = std::move(reply++->get().value());
    holdings.add(merged.holdings);
    keys.push_back(std::make_unique<RemoteCursor>(node.links(), source.home,
                                                  FetchKeys{.list = merged.list, .bytes = page_bytes},
                                                  std::move(merged.first)));
  }
  return keys;
}

KeyRange prefix_erasures(KeyRange keys) {
  keys.from = format::prefix_erasure_key({});
  keys.to = format::prefix_end(keys.from);
  return keys;
}

void RangeKeys::fetch_ahead(const KeyRange& keys) {
  for (const std::vector<RemoteList>& round : keys.rounds) {
    const std::uint64_t copy = copy_of(keys, round);
    if (const std::lock_guard lock(mutex_); shelf_.read(copy) || !coming_.insert(copy).second) continue;
    // It also ends if the job is dropped.
    const std::shared_ptr<void> coming(nullptr, [this, copy](void*) {
      const std::lock_guard lock(mutex_);
      coming_.erase(copy);
      copied_.notify_all();
    });
    copying_.run([this, keys, round, copy, coming] {
      (void)attempt([&] {
        Cursors lists;
        fetch_round(node_, keys, round, lists);
        shelf_.copy(copy, keys.series, *format::merge(std::move(lists)), node_.stop());
      });
    });
  }
}

std::unique_ptr<format::Cursor> RangeKeys::read(const KeyRange& keys, const std::string& run) {
  Cursors lists;
  if (!run.empty()) lists.push_back(format::read_run(run));
  // The last round has no copy, and is fetched while the others' are awaited.
  for (auto round = keys.rounds.rbegin(); round != keys.rounds.rend(); ++round) {
    const std::uint64_t copy = copy_of(keys, *round);
    std::unique_lock lock(mutex_);
    copied_.wait(lock, node_.stop(), [&] { return !coming_.contains(copy); });
    lock.unlock();
    if (auto entries = shelf_.read(copy)) {
      lists.push_back(std::move(entries));
    } else {
      fetch_round(node_, keys, *round, lists);
    }
  }
  return format::merge(std::move(lists));
}

}  // namespace cairn::node
