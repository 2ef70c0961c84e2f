#include "service.hpp"

#include <thread>

#include "archive/names.hpp"
#include "authenticate.hpp"
#include "base/result.hpp"
#include "operations.hpp"

namespace cairn::object_service {
namespace {

using archive::FileTree;

/// A stranger holds a thread only briefly; a client that has signed may keep its connection idle.
constexpr Millis first_request_limit = 10s;
constexpr Millis idle_limit = 300s;

void dispatch(const Call& call) {
  const std::string& method = call.request.method;
  if (call.key.empty() && method == "GET") return list_objects(call);
  if (call.key.empty() && method == "POST" && call.request.query.contains("delete"))
    return delete_objects(call);
  // A query or a source would make it another operation, such as a part of an upload or a copy.
  const bool plain = call.request.query.size() == call.request.query.count("x-id") &&
                     !call.request.headers.contains("x-amz-copy-source");
  if (!call.key.empty() && plain) {
    if (!FileTree::can_hold(call.key)) throw S3Error(400, "InvalidArgument", "No file can have that key.");
    if (method == "GET" || method == "HEAD") return get_object(call);
    if (method == "PUT") return put_object(call);
    if (method == "DELETE") return delete_object(call);
  }
  throw S3Error(501, "NotImplemented", "That operation is not served.");
}

S3Error as_s3_error(const Error& error) {
  if (error.code() == Errc::invalid) return {400, "InvalidArgument", error.what()};
  if (error.code() == Errc::refused) return {403, "AccessDenied", error.what()};
  return {500, "InternalError", error.what()};
}

}  // namespace

Service::Service(std::filesystem::path folder, archive::Credentials credentials)
    : folder_(std::move(folder)), credentials_(std::move(credentials)) {
  if (!std::filesystem::is_directory(folder_)) fail(Errc::invalid, "there is no folder {}", folder_.string());
  for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
    try {
      if (const auto bucket = FileTree::open(entry.path())) bucket->sweep_uploads(0s);
    } catch (const Refused& error) {
      fmt::print(stderr, "cairn-object-service: {}\n", error.what());  // Such as lost+found.
    }
  }
}

void Service::serve(Connection& connection, const std::function<void()>& proved) {
  ++conditions.counters.connections;
  try {
    for (bool trusted = false;;) {
      try {
        const Request request = connection.read_request(trusted ? idle_limit : first_request_limit);
        authenticate(request, credentials_, std::chrono::seconds(conditions.skew_limit_s));
        if (!std::exchange(trusted, true)) proved();
        handle(connection, request);
      } catch (const S3Error& error) {
        if (error.status == 403) ++conditions.counters.denied;
        connection.send(error_reply(error));
      } catch (const Error& error) {
        connection.send(error_reply(as_s3_error(error)));
      }
      if (!trusted || !connection.reusable()) return connection.linger();
    }
  } catch (const HangUp&) {
    return;
  }
}

void Service::handle(Connection& connection, const Request& request) {
  const std::size_t slash = request.path.find('/', 1);
  const std::string name = request.path.substr(1, slash - 1);
  const std::string key = slash == std::string::npos ? "" : request.path.substr(slash + 1);
  if (name == control_bucket) return control(connection, request, key);

  ++conditions.counters.requests;
  if (request.headers.contains("expect")) ++conditions.counters.continues;
  std::this_thread::sleep_for(Millis(conditions.latency_ms));
  if (intercept(connection, request)) return;
  const auto bucket = archive::is_plain_path(name) ? FileTree::open(folder_ / name) : std::nullopt;
  if (!bucket) throw S3Error(404, "NoSuchBucket", "There is no such bucket.");
  dispatch({connection, request, conditions, *bucket, key});
}

void Service::control(Connection& connection, const Request& request, const std::string& command) {
  if (request.method == "PUT" && command == "fault") {
    conditions.change(request.query);
  } else if (request.method != "GET" || command != "stats") {
    throw S3Error(400, "InvalidRequest", "The control endpoint has GET stats and PUT fault.");
  }
  connection.send({200, {{"content-type", "application/json"}}, conditions.json()});
}

bool Service::intercept(Connection& connection, const Request& request) {
  if (conditions.strikes(Fault::outage)) throw HangUp();
  if (conditions.strikes(Fault::error)) throw S3Error(503, "SlowDown", "An injected fault.");
  const bool reads = request.method == "GET" || request.method == "HEAD";
  if (!(reads ? conditions.prefix_reads : conditions.prefix_writes).admits(request.path)) {
    ++conditions.counters.throttled;
    throw S3Error(503, "SlowDown", "This prefix has had too many requests.");
  }
  if (conditions.strikes(Fault::error_in_200)) throw S3Error(200, "InternalError", "An injected fault.");
  if (request.header("authorization").find("/eu-north-1/s3/") == std::string::npos &&
      conditions.strikes(Fault::other_region)) {
    Reply reply = error_reply({301, "PermanentRedirect", "The bucket is in another region."});
    reply.headers["x-amz-bucket-region"] = "eu-north-1";
    connection.send(reply);
    return true;
  }
  const auto ahead = std::chrono::system_clock::now() + 1h;
  if (request.header(archive::date_header) < archive::timestamp(ahead - 15min) &&
      conditions.strikes(Fault::clock_ahead)) {
    connection.send(error_reply({403, "RequestTimeTooSkewed", "An injected fault."}, ahead));
    return true;
  }
  if (!conditions.strikes(Fault::proxy_404)) return false;
  connection.send({404, {{"content-type", "text/html"}}, "<html><body>No route</body></html>"});
  return true;
}

}  // namespace cairn::object_service
