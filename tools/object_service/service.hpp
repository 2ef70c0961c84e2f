// Takes each request of a connection through authentication and faults to its operation.
#pragma once

#include <filesystem>
#include <functional>

#include "conditions.hpp"
#include "connection.hpp"

namespace cairn::object_service {

/// The control endpoint looks like a bucket, under a name that S3 allows no real one.
constexpr const char* control_bucket = "_control";

class Service {
 public:
  /// Deletes the unfinished uploads of an earlier run. Throws Invalid if the folder does not exist.
  Service(std::filesystem::path folder, archive::Credentials credentials);

  /// Returns when the connection is over. Safe on many threads.
  /// Calls `proved` after its first signed request.
  void serve(Connection& connection, const std::function<void()>& proved);

  Conditions conditions;

 private:
  void handle(Connection& connection, const Request& request);
  void control(Connection& connection, const Request& request, const std::string& command);
  /// Returns whether a fault has answered in the operation's place.
  bool intercept(Connection& connection, const Request& request);

  const std::filesystem::path folder_;
  const archive::Credentials credentials_;
};

}  // namespace cairn::object_service
