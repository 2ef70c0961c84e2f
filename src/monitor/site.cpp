#include "monitor/site.hpp"

#include "client/cluster/status.hpp"
#include "monitor/json.hpp"
#include "monitor/page.hpp"

namespace cairn::monitor {
namespace {

constexpr int most_waiting = 32;
constexpr std::uint32_t runs_on_page = 50;
constexpr std::uint32_t versions_on_page = 200;
// Each run is a few series, and a centre sees new runs without end.
constexpr std::uint32_t runs_in_metrics = 100;

HttpReply refusal(const Status& why) {
  if (why.code == Errc::unavailable)
    return {.status = 503, .body = "The credential cannot be checked now.\n"};
  return {.status = 401,
          .body = "Give a credential's secret as the password, with any user name, or as a bearer token.\n"};
}

}  // namespace

/// A credential's check may end after the site has gone, so it shares this.
class Site::Desk {
 public:
  using Reply = std::function<void(HttpReply)>;

  Desk(NodeId self, client::Session& session, const Metrics& metrics, Hooks given)
      : hooks(std::move(given)), self_(self), session_(session), metrics_(metrics) {}

  void serve(const std::string& path, CredentialId caller, const Reply& reply) {
    if (path != "/status.json" && path != "/metrics")
      return reply(page_file(path).value_or(
          HttpReply{.status = 404, .body = "There are /, /status.json and /metrics.\n"}));
    if (++waiting_ > most_waiting)
      return --waiting_, reply({.status = 503, .body = "Too many requests wait.\n"});
    // A status waits for nodes that are down, which must not delay a scrape.
    (path == "/metrics" ? scrapes_ : statuses_).run([=, this] {
      auto made = attempt([&] { return path == "/metrics" ? metrics(caller) : status(caller); });
      --waiting_;
      reply(made.ok() ? std::move(made.value()) : refusal(made.failure()));
    });
  }

  void stop() {
    scrapes_.stop();
    statuses_.stop();
  }

  const Hooks hooks;

 private:
  HttpReply status(CredentialId caller) {
    return {200, "application/json",
            dump(json_of(client::survey_cluster(
                session_, {.runs = runs_on_page, .timeline = versions_on_page}, caller))) +
                "\n"};
  }

  HttpReply metrics(CredentialId caller) {
    const protocol::NodeReport report = hooks.report();
    std::optional<commit::Health> health;
    if (report.in_touch && session_.links.map()->coordinator == self_) {
      auto answer = attempt(
          [&] { return session_.ask(commit::query::Health{{.runs = runs_in_metrics}}, {2s}, caller); });
      if (answer.ok()) health = std::move(answer.value().health);
    }
    return {200, "text/plain; version=0.0.4; charset=utf-8",
            metrics_.render(report, health ? &*health : nullptr, *session_.links.map())};
  }

  NodeId self_;
  client::Session& session_;
  const Metrics& metrics_;
  std::atomic<int> waiting_ = 0;
  Pool scrapes_{1};
  Pool statuses_{2};
};

Site::Site(const ClusterConfig& config, NodeId self, client::Session& session, const Metrics& metrics,
           Hooks hooks)
    : desk_(std::make_shared<Desk>(self, session, metrics, std::move(hooks))),
      server_({config.nodes[self].address.host, config.http_port_of(self)}, config.tls,
              net::server_context(config.secret, config.nodes[self].address.host),
              [desk = desk_](const HttpRequest& request, const Desk::Reply& reply) {
                desk->hooks.authenticate(request.secret, [desk, path = request.path,
                                                          reply](Result<commit::Grant> grant) {
                  grant.ok() ? desk->serve(path, grant.value().id, reply) : reply(refusal(grant.failure()));
                });
              }) {}

Site::~Site() { desk_->stop(); }

std::string page_url(const ClusterConfig& config, NodeId node) {
  const NodeConfig& own = config.nodes[node];
  const std::uint16_t port = config.http_port_of(node);
  if (port == 0) return {};
  const std::string& host = own.address.host;
  const bool local = host.starts_with("127.") || host == "::1" || host == "localhost";
  return fmt::format("{}://{}/", needs_tls(config.tls, local) ? "https" : "http",
                     to_string(Address{host, port}));
}

}  // namespace cairn::monitor
