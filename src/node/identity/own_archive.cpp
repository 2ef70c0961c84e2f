#include "node/identity/own_archive.hpp"

#include "archive/log.hpp"
#include "archive/names.hpp"
#include "archive/reserve.hpp"
#include "base/crc32c.hpp"
#include "catalog/head.hpp"
#include "node/identity/neighbours.hpp"

namespace cairn::node {
namespace {

constexpr Millis lookup_patience = 3s;
constexpr Millis tally_life = 10s;

enum class Vote : std::uint8_t {
  no,
  yes,
  stranger,  ///< No, from a node whose own archive has no entry of this cluster.
};

/// Asks a node whether it finds that probe in its archive.
struct SeesProbe {
  static constexpr std::uint16_t type = 141;
  using Reply = Vote;

  std::uint64_t number = 0;
};

struct HasUrl {
  static constexpr std::uint16_t type = 142;
  using Reply = Vote;

  std::string url;
};

/// Has the coordinator's node, which is connected to all, ask them HasUrl.
struct MostHaveUrl {
  static constexpr std::uint16_t type = 148;
  using Reply = bool;

  std::string url;
};

struct LogEnd {
  std::string url;
  Status trouble;
  std::uint64_t position = 0;  ///< Of the last entry. The first records nothing.
  std::uint32_t checksum = 0;
};

struct GetLogEnd {
  static constexpr std::uint16_t type = 147;
  using Reply = LogEnd;
};

std::uint32_t checksum_of(const archive::LogEntry& entry) { return crc32c(bytes_of(entry.payload)); }

/// Whether the log has come as far as the other one, and by the same way.
bool covers(archive::Archive& archive, const LogEnd& other, const archive::Patience& patience) {
  if (other.position == 0) return true;
  if (const auto entry = archive::read_log(archive, other.position, patience))
    return checksum_of(*entry) == other.checksum;
  return archive::last_entry(archive, patience).position >= other.position;
}

struct Tally {
  std::size_t asked = 0;
  std::size_t answered = 0;
  std::size_t yes = 0;
  std::size_t strangers = 0;

  bool passes() const { return yes >= catalog::quorum && 2 * yes > answered; }
  /// Enough for an archive that has the cluster's log. Otherwise two wrong urls among four would stop all.
  bool outlasts_strangers() const { return 2 * yes >= asked && yes + strangers == asked; }
};

template <class Question>
Tally poll(client::Links& links, const Question& question, Millis silence) {
  Tally tally;
  for (auto& reply : links.ask_all(question, {10s, silence})) {
    tally.asked += reply.code() == Errc::not_found ? 0 : 1;
    if (!reply.ok()) continue;
    ++tally.answered;
    tally.yes += reply.value() == Vote::yes ? 1 : 0;
    tally.strangers += reply.value() == Vote::stranger ? 1 : 0;
  }
  return tally;
}

std::string probe_name(const SeesProbe& probe) {
  return fmt::format("{}probe-{:016x}", archive::incarnations_prefix, probe.number);
}

}  // namespace

// A node that cannot reach its archive says no. Or two nodes with one wrong url would be most in an outage.
OwnArchive::OwnArchive(Resources& node, net::Router& router) : node_(node) {
  net::serve_now<HasUrl>(router, [this](const HasUrl& other) {
    if (other.url == node_.config.archive.url) return Vote::yes;
    return stranger_ ? Vote::stranger : Vote::no;
  });
  net::serve_on<MostHaveUrl>(tallies_, router, [this](const MostHaveUrl& other) {
    if (other.url != node_.config.archive.url) return false;
    if (Clock::now() >= tally_ends_) {
      most_have_url_ = poll(node_.links(), HasUrl{other.url}, 500ms).passes();
      tally_ends_ = after(tally_life);
    }
    return most_have_url_;
  });
  net::serve_on<SeesProbe>(lookups_, router, [this](const SeesProbe& probe) {
    auto size =
        attempt([&] { return node_.archive->size_of(probe_name(probe), {lookup_patience, node_.stop()}); });
    return size.ok() && size.value() ? Vote::yes : Vote::no;
  });
  net::serve_on<GetLogEnd>(lookups_, router, [this](GetLogEnd) -> LogEnd {
    const std::string& url = node_.config.archive.url;
    auto last = attempt([&] { return archive::last_entry(*node_.archive, {lookup_patience, node_.stop()}); });
    if (!last.ok()) return {url, last.failure()};
    return {url, {}, last.value().position, checksum_of(last.value().entry)};
  });
}

LogOwner OwnArchive::owner(const archive::Patience& patience) {
  const auto map = node_.links().map();
  const ClusterName name = map->founding != 0
                               ? ClusterName{static_cast<Incarnation>(map->stamp.term >> 32), map->founding}
                               : read_name(node_.own().folder);
  if (name.founding == 0) return LogOwner::none;
  if (name.founding == seen_founding_) return LogOwner::same;
  const LogOwner found = owner_of_log(*node_.archive, name, patience);
  if (found == LogOwner::same) seen_founding_ = name.founding;
  stranger_ = found == LogOwner::none || found == LogOwner::other;
  return found;
}

bool OwnArchive::names_cluster(const archive::Patience& patience) {
  return owner(patience) == LogOwner::same;
}

void OwnArchive::confirm(const archive::Patience& patience) {
  const LogOwner found = owner(patience);
  if (found != LogOwner::same && found != LogOwner::later) confirm_shared(patience);
}

void OwnArchive::confirm_url(const archive::Patience& patience) {
  if (url_confirmed_) return;
  // All nodes come here at the first drain, and would connect with each other.
  if (const auto map = node_.links().map(); map->nodes.size() > most_all_neighbours) {
    auto most = await(node_.links().start(map->coordinator, client::Lane::small,
                                          MostHaveUrl{node_.config.archive.url},
                                          {.timeout = 20s, .silence = 2s, .patient = true}));
    if (most.ok() && most.value()) return void(url_confirmed_ = true);
  }
  const Tally same = poll(node_.links(), HasUrl{node_.config.archive.url}, 500ms);
  if (!same.passes() && !(names_cluster(patience) && same.outlasts_strangers())) confirm_shared(patience);
  url_confirmed_ = true;
}

void OwnArchive::confirm_latest(const archive::Patience& patience) {
  const std::string& url = node_.config.archive.url;
  auto ends = node_.links().ask_all(GetLogEnd{}, {30s, 2s});
  // Its own end is covered, also where the head and the log differ on that entry.
  const archive::NumberedEntry own = archive::last_entry(*node_.archive, patience);
  std::set compared{std::pair(own.position, checksum_of(own.entry))};
  for (NodeId node = 0; node < ends.size(); ++node) {
    if (!ends[node].ok()) continue;
    const LogEnd& end = ends[node].value();
    std::string doubt;
    if (!end.trouble.ok() && end.url != url) {
      doubt = fmt::format("cannot be read ({}), and may have entries", end.trouble.message);
    } else if (compared.emplace(end.position, end.checksum).second &&
               !covers(*node_.archive, end, patience)) {
      doubt = "has entries";
    }
    if (doubt.empty()) continue;
    fail(Errc::refused,
         "the archive of node {}, {}, {} that the log of node {}, in {}, lacks; start all nodes with the url "
         "of the one to go on from",
         node, end.url, doubt, node_.self, url);
  }
  confirm_url(patience);
}

void OwnArchive::confirm_shared(const archive::Patience& patience) {
  const SeesProbe probe{random_u64()};
  archive::write_with_reserve(*node_.archive, patience, [&] {
    node_.archive->put(probe_name(probe), {Buffer::copy_of(bytes_of("\n"))}, patience);
  });
  const Tally seen = poll(node_.links(), probe, 2s);
  (void)attempt([&] { node_.archive->remove(probe_name(probe), patience); });
  if (seen.passes()) return;
  fail(
      Errc::unavailable,
      "the archive of node {}, {}, is seen by only {} of the {} nodes that answer; check its url, and theirs",
      node_.self, node_.config.archive.url, seen.yes, seen.answered);
}

}  // namespace cairn::node
