#include "commit/versions/crowd.hpp"

#include "commit/protocol/timing.hpp"
#include "commit/protocol/validate.hpp"

namespace cairn::commit {

bool is_from_crowd(const Ask& ask, std::size_t nodes) {
  constexpr std::size_t crowd_per_node = 8;
  const auto* meet = std::get_if<query::Meet>(&ask.query);
  return meet != nullptr && meet->ranks >= crowd_per_node * nodes;
}

void Crowd::add(Ask ask, Callback<Answer> reply) {
  auto& meet = std::get<query::Meet>(ask.query);
  check_meet(meet);
  auto callers = std::exchange(meet.others, {});
  callers.emplace(std::exchange(meet.rank, 0), std::exchange(meet.call, 0));
  const Millis sent = std::exchange(ask.sent, {});
  // The coordinator looks at the holds only once in a beat.
  const Millis hold = std::exchange(ask.hold, ask.hold - ask.hold % timing::node_beat);

  Joint& joint = joints_.try_emplace(serial::encode(ask), ask).first->second;
  std::get<query::Meet>(joint.ask.query).others.merge(callers);
  joint.ask.sent = std::max(joint.ask.sent, sent);
  joint.ask.hold = std::max(joint.ask.hold, hold);
  joint.replies.push_back(std::move(reply));
}

std::vector<Crowd::Joint> Crowd::take() {
  std::vector<Joint> taken;
  for (auto& [common, joint] : std::exchange(joints_, {})) {
    auto& meet = std::get<query::Meet>(joint.ask.query);
    std::tie(meet.rank, meet.call) = meet.others.extract(meet.others.begin()).value();
    taken.push_back(std::move(joint));
  }
  return taken;
}

}  // namespace cairn::commit
