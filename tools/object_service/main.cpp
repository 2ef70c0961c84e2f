// A stand-in for S3 with a bandwidth cap, counters and faults, for tests and the demo.
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <csignal>

#include "archive/s3_bucket.hpp"
#include "listener.hpp"

namespace cairn::object_service {
namespace {

archive::Credentials credentials_from_environment() {
  archive::Credentials credentials{archive::process_environment("AWS_ACCESS_KEY_ID"),
                                   archive::process_environment("AWS_SECRET_ACCESS_KEY")};
  if (credentials.access_key.empty() || credentials.secret_key.empty()) {
    fail(Errc::invalid, "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  return credentials;
}

archive::Query parse_settings(const std::vector<std::string>& words) {
  archive::Query settings;
  for (const std::string& word : words) {
    const std::size_t equals = word.find('=');
    if (equals == std::string::npos) fail(Errc::invalid, "a setting must be NAME=VALUE, not \"{}\"", word);
    settings[word.substr(0, equals)] = word.substr(equals + 1);
  }
  return settings;
}

/// Prints the service's answer.
void call_control(const std::string& endpoint, const archive::S3Request& request) {
  // Left empty, it would mean AWS.
  if (endpoint.empty()) fail(Errc::invalid, "--endpoint must be the service's URL");
  const archive::Credentials credentials = credentials_from_environment();
  archive::S3Bucket control({.url = fmt::format("s3://{}", control_bucket),
                             .endpoint = endpoint,
                             .region = "us-east-1",
                             .access_key = credentials.access_key,
                             .secret_key = credentials.secret_key,
                             .tls = Tls::off});
  archive::Retrier effort({});
  const archive::HttpReply reply = control.send(request, effort);
  if (reply.status != 200) control.reject(request, reply);
  fmt::print("{}", reply.body);
}

int run(int argc, char** argv) {
  std::string folder;
  std::string address;
  std::string rate = "0";
  std::string latency_ms = "0";
  std::string certificate;
  std::string endpoint;
  std::vector<std::string> settings;

  CLI::App app("Serves a folder as a subset of S3. Keys: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.");
  app.add_option("--folder", folder, "Each folder in it is a bucket")->type_name("DIR");
  app.add_option("--listen", address, "Port 0 picks a free one")->type_name("HOST:PORT");
  app.add_option("--rate", rate, "For all clients and both directions; 0 is no cap")
      ->type_name("BYTES_PER_S");
  app.add_option("--latency-ms", latency_ms, "Added to each request")->type_name("N");
  app.add_option("--certificate", certificate, "Serve HTTPS with this certificate and private key")
      ->type_name("FILE");
  CLI::App* stats = app.add_subcommand("stats", "Print a running service's counters as JSON");
  CLI::App* fault = app.add_subcommand("fault", "Change a running service's faults, rate or latency");
  for (CLI::App* command : {stats, fault})
    command->add_option("--endpoint", endpoint)->type_name("URL")->required();
  fault
      ->add_option("settings", settings,
                   fmt::format("clear=1, rate=N, latency_ms=N, stream_rate=N, prefix_reads=N, "
                               "prefix_writes=N, skew_limit_s=N, or a chance from 0 to 1 for {}",
                               fmt::join(fault_names, ", ")))
      ->type_name("NAME=VALUE")
      ->required();
  app.require_subcommand(0, 1);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  if (*stats) {
    call_control(endpoint, {.method = "GET", .name = "stats"});
  } else if (*fault) {
    call_control(endpoint, {.method = "PUT", .name = "fault", .query = parse_settings(settings)});
  } else {
    if (folder.empty() || address.empty()) fail(Errc::invalid, "give --folder and --listen, or see --help");
    // All that was acknowledged is durable already, so there is nothing to wind down.
    std::signal(SIGTERM, [](int) { std::_Exit(0); });
    std::signal(SIGPIPE, SIG_IGN);
    Service service(folder, credentials_from_environment());
    service.conditions.change({{"rate", rate}, {"latency_ms", latency_ms}});
    serve_for_ever(service, address, certificate.empty() ? nullptr : load_certificate(certificate));
  }
  return 0;
}

}  // namespace
}  // namespace cairn::object_service

int main(int argc, char** argv) {
  try {
    return cairn::object_service::run(argc, argv);
  } catch (...) {
    const cairn::Status status = cairn::current_failure();
    fmt::print(stderr, "cairn-object-service: {}\n", status.message);
    return status.code == cairn::Errc::invalid ? 2 : 1;
  }
}
