#include "cli/job/buffer.hpp"

#include <unistd.h>

#include "base/units.hpp"
#include "catalog/head.hpp"
#include "cli/admin/members.hpp"
#include "cli/common/output.hpp"
#include "cli/common/waiting.hpp"
#include "cli/job/closing.hpp"
#include "cli/job/losses.hpp"
#include "client/cluster/poll.hpp"
#include "client/cluster/recover.hpp"
#include "client/cluster/running_job.hpp"

namespace cairn::cli::job {
namespace {

namespace fs = std::filesystem;
namespace query = commit::query;

constexpr Millis longest_failover = 30s;
/// With no further node up for this long, the command starts without the rest.
constexpr Millis longest_lag = 3s;

std::map<std::string, std::string> archive_variables() {
  std::map<std::string, std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string variable = *entry;
    const std::size_t equals = variable.find('=');
    if (variable.starts_with("AWS_")) variables[variable.substr(0, equals)] = variable.substr(equals + 1);
  }
  return variables;
}

Versions unpersisted(client::Session& session) {
  Versions versions;
  for (std::uint64_t order = 0;;) {
    const auto page = session.ask(query::Unpersisted{order}, {1s}).records;
    if (page.empty()) return versions;
    for (const commit::Record& record : page) {
      if (!record.is_aside()) versions[record.run].insert(record.version);
    }
    order = page.back().order;
  }
}

}  // namespace

JobBuffer::SharedFolder::SharedFolder(const ArchiveConfig& archive, Incarnation incarnation, bool brief) {
  // It has one host, and may be there to prune an archive that is full.
  if (brief) {
    path = local.emplace(temporary_folder()).path();
    return;
  }
  path = client::job_folder(archive, incarnation);
  // Whoever had the earlier ones has lost the archive.
  std::error_code ignored;
  for (const auto& [number, earlier] : client::job_folders(archive)) {
    if (number <= incarnation) fs::remove_all(earlier, ignored);
  }
  if (fs::exists(fs::symlink_status(path))) fail(Errc::refused, "{} is in the way", path.string());
  create_private_folder(path);
}

JobBuffer::SharedFolder::~SharedFolder() {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

JobBuffer::JobBuffer(Request request, const Signals& signals, std::unique_ptr<Crew> crew)
    : request_(std::move(request)),
      signals_(signals),
      claim_(request_.fresh.archive, request_.terms, signals.stop()),
      shared_(request_.fresh.archive, claim_.job().incarnation, request_.terms.brief),
      crew_(std::move(crew)) {
  const Progress progress("starting the buffer");
  if (!crew_) launch_crew();
  const Layout layout = lay_out(crew_->gather(request_.terms.timeout, [&] { check_stop(signals_.stop()); }),
                                request_.wishes, request_.fresh.protection);
  for (const auto& [why, hosts] : layout.unusable)
    tell(fmt::format("no node runs on {}: {}", name_hosts(hosts), why));

  const ClusterConfig config = configure(layout);
  claim_.nodes_start();
  crew_->start(layout.nodes_of_hosts, config);
  session_.emplace(config.for_clients(), 1);
  await_service(config.nodes.size());
  claim_.buffer_serves();
  await_nodes(config.nodes.size());
  if (claim_.follows_loss()) {
    // The log has kept the places of versions that later ones had passed.
    const client::Patience patience{request_.terms.timeout};
    client::recover(*session_, patience, {.stopped = crew_->roll().gone});
    client::confirm_report(*session_, patience);
  }
  write_file_durably(client_file(), to_toml(config.for_clients()));
  const bool is_news =
      claim_.is_first() || layout.nodes_of_hosts.size() > 1 || request_.allocation.hosts().size() > 1;
  if (layout.hosts < limits::min_nodes && is_news && !request_.terms.brief) {
    tell(fmt::format("with a buffer on {}, a version does not survive the loss of {} until it is persisted",
                     layout.hosts == 1 ? "one host" : fmt::format("only {} hosts", layout.hosts),
                     layout.hosts == 1 ? "that host" : "a host"));
  }
}

void JobBuffer::launch_crew() {
  Invitation invitation{
      .tls = request_.fresh.tls, .folder = request_.folder, .interface = request_.interface};
  invitation.scheduled = request_.allocation.has_scheduler();
  if (invitation.interface.empty() && request_.allocation.is_private()) invitation.interface = "lo";
  if (request_.fresh.archive.url.starts_with("s3://")) invitation.variables = archive_variables();
  crew_ = std::make_unique<Crew>(request_.allocation, shared_.path, invitation);
}

fs::path JobBuffer::client_file() const { return shared_.path / client::job_client_file; }

ClusterConfig JobBuffer::configure(const Layout& layout) {
  ClusterConfig config = request_.fresh;
  config.nodes = layout.nodes;
  config.node_memory_bytes = layout.node_memory_bytes;
  config.job = claim_.job();
  write_file_durably(shared_.path / cluster_file, to_toml(config));
  return config;
}

void JobBuffer::await_service(std::size_t nodes) {
  Status trouble;
  const auto serves = [&] {
    // To end now would count as a loss, so a signal waits until the buffer can be closed.
    if (signals_.interrupts() > 1) check_stop(signals_.stop());
    // The catalog is founded on a quorum of the first five.
    const Crew::Roll roll = crew_->roll();
    const std::size_t seats = std::min(nodes, catalog::first_seats);
    if (const std::size_t lost = std::ranges::count_if(roll.gone, [=](NodeId node) { return node < seats; });
        seats - lost < catalog::quorum && !roll.ended.empty() && roll.ended.begin()->first < seats)
      fail(Errc::io, "node {} does not start: {}", roll.ended.begin()->first, roll.ended.begin()->second);
    auto answer = attempt([&] { return session_->ask(query::Health{}, {0ms}).health; });
    if (!answer.ok()) trouble = answer.failure();
    if (trouble.message == commit::superseded_message)
      fail(Errc::refused, "another job has taken {} while this one was starting", request_.fresh.archive.url);
    return answer.ok() && !answer.value().awaits_archive;
  };
  if (!client::poll(request_.terms.timeout, serves))
    fail(Errc::unavailable, "the buffer does not serve after {}: {}", format_duration(request_.terms.timeout),
         trouble.message);
}

// A first checkpoint that found only the quickest nodes would fill them, and then need repair.
void JobBuffer::await_nodes(std::size_t count) {
  std::size_t up = 0;
  Instant end = after(longest_lag);
  client::poll(request_.terms.timeout, [&] {
    (void)attempt([&] { return session_->ask(query::Health{}, {0ms}); });
    const std::size_t now = count - session_->links.map()->down_nodes().size();
    if (now > up) end = after(longest_lag);
    up = std::max(up, now);
    return now + crew_->roll().gone.size() >= count || Clock::now() >= end ||
           signals_.stop().stop_requested();
  });
}

Crew::Roll JobBuffer::call_roll() {
  Crew::Roll roll = crew_->roll();
  HostList died;
  std::ranges::copy_if(roll.dead, std::back_inserter(died),
                       [this](const auto& host) { return !told_dead_.contains(host); });
  told_dead_ = {roll.dead.begin(), roll.dead.end()};
  if (!died.empty()) tell("no more answers from " + name_hosts(died));
  for (const auto& [node, why] : roll.ended) {
    if (told_ended_.insert(node).second) tell(fmt::format("node {} is gone: {}", node, why));
  }
  return roll;
}

void JobBuffer::close(const std::function<bool()>& is_late) {
  const Progress progress("persisting");
  await_archive(is_late);
  std::error_code ignored;
  fs::remove(client_file(), ignored);
  claim_.buffer_closed();
  const auto left = attempt(
      [this] { leave_handover(*session_, session_->links.map()->coordinator, request_.terms.timeout); });
  if (!left.ok()) {
    tell(
        "every version is persisted, but the archive could not be told so, and the next job needs "
        "--accept-loss: " +
        left.failure().message);
  }
}

// An archive that is out may return, so only the buffer's own loss ends the wait.
void JobBuffer::await_archive(const std::function<bool()>& is_late) {
  const int interrupts = std::min(signals_.interrupts(), 1);
  Instant hopeful = Clock::now();
  Instant next_look = after(1s);
  std::uint64_t backlog = UINT64_MAX;
  Commentary commentary;
  const auto give_up = [&](const std::string& why) {
    auto waiting = attempt([this] { return unpersisted(*session_); });
    fail(Errc::unavailable, "the job ends before all is persisted, as {}. {}", why,
         waiting.ok() && !waiting.value().empty() ? "These are lost:" + list_versions(waiting.value())
                                                  : "The next job names what is lost");
  };
  client::poll(Millis::max(), [&] {
    auto answer = attempt([&] { return session_->ask(query::WindUp{is_late(), true}, {0ms}); });
    if (has_closed(answer)) return true;
    if (!answer.ok() && answer.failure().message == commit::superseded_message)
      give_up("another job has taken its archive");
    if (signals_.interrupts() > interrupts) give_up("it was interrupted");
    if (Clock::now() < next_look) return false;

    next_look = after(1s);
    const Crew::Roll roll = call_roll();
    auto health = attempt([&] { return session_->ask(query::Health{}, {0ms}).health; });
    commentary.note(health.ok() ? health.value().problems : std::vector{health.failure().message});
    const bool broken = answer.ok() ? !answer.value().stuck.empty()
                                    : std::cmp_greater(roll.gone.size(), request_.fresh.protection.margin());
    const bool advances = health.ok() && health.value().activity.drain.left_bytes < backlog;
    if (!broken || advances || !claim_.archive_answers()) hopeful = Clock::now();
    if (health.ok()) backlog = std::min(backlog, health.value().activity.drain.left_bytes);
    if (Clock::now() - hopeful > (roll.may_return ? longest_cut : longest_failover))
      give_up("too many of its nodes are gone");
    return false;
  });
}

}  // namespace cairn::cli::job
