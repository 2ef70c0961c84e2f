// Goes through all the segments that a version needs, with several requests under way.
#pragma once

#include "base/interrupt.hpp"
#include "client/context/context.hpp"
#include "client/segments/segment_reader.hpp"

namespace cairn::client {

constexpr std::uint32_t most_full_owners = 2;

using Finish = std::function<void()>;

/// Calls `start` for each segment that the version needs, and later the function that it returned, with
/// about `per_node` segments for each node in between.
void for_segments(Context& context, const commit::Record& record,
                  const std::function<Finish(const format::SegmentRef&)>& start, std::uint32_t per_node = 4);

/// Throws NotFound if the version has been pruned meanwhile. What is missing is then no damage.
void check_not_pruned(Context& context, const commit::Record& record);

/// Sends the request to the segment's owner, and when waited for, to others if that one cannot be reached.
/// It also goes around a few that have no room. `asked` gets the node that was asked last.
template <class Request>
std::function<Result<typename Request::Reply>()> call_owner(
    Context& context, const format::SegmentRef& segment,
    const std::shared_ptr<NodeId>& asked = std::make_shared<NodeId>()) {
  Links& links = context.session.links;
  const auto send = [&links, segment, asked](std::uint32_t tries, Millis patience) {
    *asked = owner_of(links, segment.id, tries / 2);
    return links.start(*asked, Lane::bulk_read, Request{segment, patience}).share();
  };
  return [&context, send, first = send(0, context.options.timeout)] {
    Retry retry(context.patience());
    Result<typename Request::Reply> result = await(first);
    for (std::uint32_t tries = 1, full = 0;; ++tries) {
      if (result.code() == Errc::buffer_full && ++full <= most_full_owners) {
        tries += tries % 2;
      } else if (result.code() == Errc::unavailable) {
        retry.again(result.failure());
      } else {
        return result;
      }
      result = await(send(tries, retry.left()));
    }
  };
}

/// The same for a request whose reply says nothing.
template <class Request>
std::function<Status()> ask_owner(Context& context, const format::SegmentRef& segment) {
  return [reply = call_owner<Request>(context, segment)] {
    const Result<Done> result = reply();
    return result.ok() ? Status{} : result.failure();
  };
}

}  // namespace cairn::client
