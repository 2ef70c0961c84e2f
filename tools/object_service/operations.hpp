// The S3 operations, on one bucket. Each answers its request, or throws before it has begun to.
#pragma once

#include "conditions.hpp"
#include "connection.hpp"

namespace cairn::object_service {

struct Call {
  Connection& connection;
  const Request& request;
  Conditions& conditions;
  const archive::FileTree& bucket;
  std::string key;

  /// Sends the reply to work that has been done, unless a fault loses it.
  void answer(const Reply& reply) const;
};

void put_object(const Call& call);
/// GET and HEAD.
void get_object(const Call& call);
void delete_object(const Call& call);
void delete_objects(const Call& call);
void list_objects(const Call& call);

Reply error_reply(const S3Error& error,
                  std::chrono::system_clock::time_point now = std::chrono::system_clock::now());

}  // namespace cairn::object_service
