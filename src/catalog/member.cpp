#include "catalog/member.hpp"

#include <fmt/format.h>
#include <netdb.h>

#include <array>
#include <fstream>

#include "base/file.hpp"
#include "catalog/catalog.hpp"
#include "catalog/etcd_release.hpp"

namespace cairn::catalog {
namespace {

constexpr Millis call_timeout = 500ms;
constexpr std::uintmax_t log_bytes = 8 * MiB;

/// etcd listens only on an address, not on a name.
std::string listen_url(const std::string& host, std::uint16_t port) {
  addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  std::array<char, NI_MAXHOST> numeric{};
  int error = getaddrinfo(host.c_str(), nullptr, &hints, &found);
  if (error == 0) {
    error = getnameinfo(found->ai_addr, found->ai_addrlen, numeric.data(), numeric.size(), nullptr, 0,
                        NI_NUMERICHOST);
    freeaddrinfo(found);
  }
  if (error != 0) fail(Errc::io, "cannot resolve {}: {}", host, gai_strerror(error));
  return "https://" + to_string(Address{numeric.data(), port});
}

/// Writes the member's credentials, and returns etcd's arguments.
std::vector<std::string> prepare(const ClusterConfig& config, const AddressBook& book, const Folder& folder,
                                 const Roster& roster, const Seat& seat) {
  const NodeConfig& node = config.nodes.at(seat.node);
  std::vector<std::string> arguments;
  const auto add = [&](std::string_view flag, const auto& value) {
    arguments.push_back(fmt::format("--{}={}", flag, value));
  };
  add("name", etcd::member_name(seat));
  add("data-dir", folder.member_data(seat.token).string());
  add("listen-peer-urls", listen_url(node.address.host, node.catalog_peer_port));
  add("listen-client-urls", listen_url(node.address.host, node.catalog_client_port));
  add("initial-advertise-peer-urls", etcd::peer_url(book, seat));
  add("advertise-client-urls", etcd::client_url(record_of(node)));

  // etcd ignores these three when it has data. Should the data vanish just now, "existing" makes it fail.
  const bool fresh = !folder.has_log(seat.token);
  std::vector<std::string> peers;
  for (const Seat& peer : fresh ? roster.seats : std::vector{seat})
    peers.push_back(etcd::member_name(peer) + "=" + etcd::peer_url(book, peer));
  add("initial-cluster", fmt::to_string(fmt::join(peers, ",")));
  add("initial-cluster-state", fresh && seat.voter ? "new" : "existing");
  add("initial-cluster-token", roster.catalog);

  const Credentials credentials = derive_credentials(config.secret, roster.catalog, node.address.host);
  const auto add_file = [&](const std::string& flag, std::string_view name, const std::string& text) {
    const auto file = folder.file(name);
    // Leaving a right file alone lets a member resume on a full disk.
    if (!exists(file) || read_file(file) != text) write_file_durably(file, text);
    add(flag, file.string());
    add("peer-" + flag, file.string());
  };
  add_file("trusted-ca-file", "authority.pem", credentials.authority);
  add_file("cert-file", "certificate.pem", credentials.certificate);
  add_file("key-file", "key.pem", credentials.key);
  add("client-cert-auth", true);
  add("peer-client-cert-auth", true);
  // A host with several interfaces need not connect from the address that it listens on.
  add("experimental-peer-skip-client-san-verification", true);

  add("heartbeat-interval", 40);
  add("election-timeout", 400);
  add("pre-vote", true);
  // This check refuses changes for 5 s after any member connects. decide_seats does its job.
  add("strict-reconfig-check", false);
  add("auto-compaction-mode", "periodic");
  add("auto-compaction-retention", "1m");
  add("snapshot-count", 5000);
  add("max-snapshots", 2);
  add("max-wals", 2);
  // No quota. Records are never dropped, so its alarm would end all writes for good.
  add("quota-backend-bytes", -1);
  add("max-request-bytes", atomic_bytes + MiB);
  add("logger", "zap");
  add("log-outputs", "stderr");
  // At "warn", every request through the gateway logs a line about its certificate.
  add("log-level", "error");
  return arguments;
}

}  // namespace

Member::Member(const ClusterConfig& config, const AddressBook& book, const Folder& folder,
               const Roster& roster, const Seat& seat)
    : book_(book),
      seat_(seat),
      log_(folder.file("etcd.log")),
      log_start_(exists(log_) ? file_size(log_) : 0),
      gateway_(config, book, seat.node, roster.catalog),
      child_(checked_etcd(find_program("etcd")), prepare(config, book, folder, roster, seat),
             {"GOMAXPROCS=4"}, log_) {}

Result<etcd::Json> Member::call(const etcd::Request& request) {
  return gateway_.call(seat_.node, request, call_timeout);
}

std::string Member::last_words() const {
  std::ifstream log(log_);
  log.seekg(static_cast<std::streamoff>(log_start_));
  std::string words = "it gave no reason";
  for (std::string line; std::getline(log, line);) {
    const auto entry = etcd::Json::parse(line, nullptr, false);
    if (entry.is_object() && (entry.value("level", "") == "fatal" || entry.value("level", "") == "panic"))
      words = entry.value("msg", "") + " " + entry.value("error", "");
    if (line.starts_with("panic:")) words = line;
  }
  return fmt::format("{} (see {})", words.substr(0, 300), log_.string());
}

std::optional<Member::Sighting> Member::look(const Roster& lasting) {
  std::error_code no_log;
  if (file_size(log_, no_log) > log_bytes && !no_log) {
    resize_file(log_, 0, no_log);
    log_start_ = 0;
  }

  auto listed_before = call(etcd::list_members());
  if (listed_before.ok()) {
    members_ = etcd::members_of(listed_before.value());
    // etcd runs on for a second after it has applied its own removal, and panics if asked for its status.
    if (!members_.ids.contains(seat_.token)) return std::nullopt;
  }
  auto status = call(etcd::status());
  if (!status.ok()) return std::nullopt;
  const etcd::MemberId leader = etcd::number_field(status.value(), "leader");
  Sighting sighting{.leads = leader == etcd::member_of(status.value())};
  if (!listed_before.ok()) return sighting;

  // The list does not say as of which index it is, so the index is read between two equal lists.
  auto listed_after = call(etcd::list_members());
  if (listed_after.ok() && etcd::members_of(listed_after.value()).seats == members_.seats)
    sighting.roster =
        Roster{.index = etcd::number_field(status.value(), "raftAppliedIndex"), .seats = members_.seats};

  if (leader == 0) return sighting;
  if (auto read = call(etcd::read_revision()); read.ok()) sighting.revision = etcd::revision_of(read.value());
  if (!sighting.roster || !sighting.revision) return sighting;

  // etcd syncs the fact that a change of voters committed only along with the next entry that it gets.
  sighting.lasting = sighting.roster->voters() == lasting.voters() || call(etcd::write_nothing()).ok();
  return sighting;
}

void Member::apply(const SeatChange& change, const Roster& roster) {
  if (change.kind == SeatChange::Kind::add_learner) {
    call(etcd::add_learner(etcd::peer_url(book_, change.seat))).value();
    return;
  }
  const auto id = members_.ids.find(change.seat.token);
  if (change.kind == SeatChange::Kind::hand_lead) {
    if (id != members_.ids.end()) (void)call(etcd::move_leader(id->second));
    return;
  }
  if (id == members_.ids.end()) fail(Errc::unavailable, "node {} has no such member", change.seat.node);
  if (change.kind == SeatChange::Kind::promote) call(etcd::note_promotion(roster)).value();
  call(change.kind == SeatChange::Kind::promote ? etcd::promote_member(id->second)
                                                : etcd::remove_member(id->second))
      .value();
}

}  // namespace cairn::catalog
