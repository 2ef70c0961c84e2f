#include "catalog/guarded_catalog.hpp"

#include <algorithm>
#include <span>

#include "base/serial.hpp"
#include "catalog/quorum.hpp"

namespace cairn::catalog {
namespace {

using etcd::Json;

constexpr std::uint32_t layout_format = 1;
constexpr std::string_view head_key = "head";
constexpr std::string_view office_key = "office";
constexpr std::string_view records_begin = "r/";
constexpr std::string_view records_end = "r0";
constexpr std::size_t first_page_records = 256;
constexpr std::size_t most_page_records = 10'000;
constexpr std::size_t page_bytes = 8 * MiB;

// How long a healthy member may take, before a second one is asked too.
constexpr Millis usual_request = 15ms;
constexpr Millis usual_page = 1s;
constexpr std::size_t usual_bytes_per_ms = 8 * KiB;

/// Every transaction replaces it, and every write is conditional on it.
struct Head {
  std::uint32_t format = layout_format;
  Term term = 0;
  NodeId node = 0;
  std::uint64_t claimant = 0;  ///< Tells the handles of one node apart.
  std::uint64_t sequence = 0;  ///< Transactions since the claim.

  bool operator==(const Head&) const = default;
};

std::optional<Head> head_in(const Json& range) {
  const auto value = etcd::value_of(range);
  if (!value) return std::nullopt;
  const auto head = serial::decode<Head>(*value);
  if (head.format > layout_format)
    fail(Errc::refused, "the catalog has format {}, which this release cannot read; upgrade Cairn",
         head.format);
  return head;
}

std::optional<Head> head_in_response(const Json& transaction) {
  return head_in(transaction.at("responses").at(0).at("response_range"));
}

[[noreturn]] void refuse(const std::optional<Head>& head) {
  if (!head) fail(Errc::refused, "the catalog has no such term");
  fail(Errc::refused, "node {} has taken term {} of the catalog", head->node, head->term);
}

/// etcd refuses a transaction that names a key twice, so only the last change to each is kept.
Json operations_for(std::span<const Change> changes) {
  std::map<std::string_view, const Change*> last;
  std::size_t bytes = 0;
  for (const Change& change : changes) last[change.key] = &change;
  Json operations = Json::array();
  for (const auto& [key, change] : last) {
    const std::string stored = std::string(records_begin) + change->key;
    operations.push_back(change->value ? etcd::put(stored, *change->value) : etcd::erase(stored));
    bytes += key.size() + (change->value ? change->value->size() : 0);
  }
  if (bytes > atomic_bytes)
    fail(Errc::invalid, "{} bytes are too many for one catalog transaction; the limit is {}", bytes,
         atomic_bytes);
  return operations;
}

class GuardedCatalog final : public Catalog {
 public:
  GuardedCatalog(const ClusterConfig& config, const AddressBook& book, NodeId self, Bulletin& bulletin)
      : config_(config), book_(book), self_(self), bulletin_(bulletin) {}

  Office office(std::stop_token stop) override {
    const Roster roster = bulletin_.read().saved;
    if (!roster.exists())
      fail(Errc::unavailable, "the catalog is unavailable: too few of its members have been heard");
    if (!quorum_ || quorum_->catalog() != roster.catalog)
      quorum_ = std::make_unique<Quorum>(config_, book_, self_, roster.catalog, bulletin_);
    const auto head = head_in(quorum_->ask(etcd::read(head_key), usual_request, stop));
    if (!head) return {Term{roster.incarnation} << 32, std::nullopt, roster.incarnation};
    return {head->term, head->node, roster.incarnation};
  }

  std::map<std::string, std::string> peek(std::stop_token stop) override {
    office(stop);
    return load(stop);
  }

  std::pair<Office, std::map<std::string, std::string>> claim(const Office& seen,
                                                              std::stop_token stop) override {
    // Reading first also keeps a catalog that is below the floor from being raised to it.
    const Office now = office(stop);
    if (now.incarnation != seen.incarnation || now.term < seen.term)
      fail(Errc::refused, "the catalog has no term {}; it is at {}", seen.term, now.term);
    const Head claimed{.term = seen.term + 1, .node = self_, .claimant = claimant_};
    advance(seen.node ? etcd::if_equal(office_key, std::to_string(seen.term)) : etcd::if_absent(office_key),
            Json::array({etcd::put(office_key, std::to_string(claimed.term))}), claimed, stop);
    unfinished_.reset();
    auto records = load(stop);
    // The pages fit together if nobody has written since the claim.
    confirm(stop);
    return {Office{claimed.term, self_, now.incarnation}, std::move(records)};
  }

  void write(const std::vector<Change>& changes, std::stop_token stop) override {
    require_term();
    const std::size_t digest = std::hash<std::string>()(serial::encode(changes));
    if (unfinished_ && unfinished_->digest != digest)
      fail(Errc::invalid, "a catalog write whose outcome is unknown must be repeated before any other");
    std::size_t done = unfinished_ ? unfinished_->done : 0;
    do {
      const auto batch = std::span(changes).subspan(done, std::min(atomic_changes, changes.size() - done));
      unfinished_.reset();
      Json operations = operations_for(batch);
      unfinished_ = Unfinished{digest, done};
      Head next = head_;
      ++next.sequence;
      advance(etcd::if_equal(head_key, serial::encode(head_)), std::move(operations), next, stop);
      done += batch.size();
    } while (done < changes.size());
    unfinished_.reset();
  }

  void confirm(std::stop_token stop) override {
    require_term();
    const auto head = head_in_response(quorum_->ask(etcd::read_through_log(head_key), usual_request, stop));
    if (!head || head->term != head_.term || head->claimant != claimant_) refuse(head);
  }

 private:
  /// A write that threw Unavailable.
  struct Unfinished {
    std::size_t digest = 0;
    std::size_t done = 0;  ///< Changes that are guarded.
  };

  void require_term() const {
    if (head_.term == 0) fail(Errc::refused, "this node has claimed no term of the catalog");
  }

  /// Applies the operations and sets the head, unless an earlier copy of this request has, and guards that.
  void advance(const Json& condition, Json operations, const Head& next, const std::stop_token& stop) {
    operations.push_back(etcd::put(head_key, serial::encode(next)));
    const auto request = etcd::transaction(condition, std::move(operations), etcd::get(head_key));
    const Json reply =
        quorum_->ask(request, usual_request + Millis(request.body.size() / usual_bytes_per_ms), stop);
    if (!reply.value("succeeded", false)) {
      const auto found = head_in_response(reply);
      if (found != next) refuse(found);
    }
    const auto shows_next = [&](const Json& range) {
      const auto found = head_in(range);
      if (found && found->term > next.term) refuse(found);
      return found == next;
    };
    quorum_->guard(reply, head_key, shows_next, stop);
    head_ = next;
  }

  std::map<std::string, std::string> load(const std::stop_token& stop) {
    std::map<std::string, std::string> records;
    std::size_t limit = first_page_records;
    for (std::string from(records_begin);;) {
      const Json page = quorum_->ask(etcd::read_range(from, records_end, limit), usual_page, stop);
      if (!page.contains("kvs")) return records;
      std::size_t bytes = 0;
      for (const Json& record : page.at("kvs")) {
        from = etcd::bytes_field(record, "key");
        std::string value = etcd::bytes_field(record, "value");
        bytes += from.size() + value.size();
        records.emplace_hint(records.end(), from.substr(records_begin.size()), std::move(value));
      }
      if (!page.value("more", false)) return records;
      from.push_back('\0');
      limit = next_page(page.at("kvs").size(), bytes);
    }
  }

  const ClusterConfig& config_;
  const AddressBook& book_;
  NodeId self_;
  Bulletin& bulletin_;
  std::uint64_t claimant_ = random_u64();
  std::unique_ptr<Quorum> quorum_;
  Head head_;  ///< The last one that this handle guarded.
  std::optional<Unfinished> unfinished_;
};

}  // namespace

std::size_t next_page(std::size_t records, std::size_t bytes) {
  return std::clamp<std::size_t>(page_bytes * records / std::max<std::size_t>(bytes, 1), 1,
                                 most_page_records);
}

std::unique_ptr<Catalog> open_guarded(const ClusterConfig& config, const AddressBook& book, NodeId self,
                                      Bulletin& bulletin) {
  return std::make_unique<GuardedCatalog>(config, book, self, bulletin);
}

}  // namespace cairn::catalog
