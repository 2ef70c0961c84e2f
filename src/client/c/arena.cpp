#include "client/c/arena.hpp"

namespace cairn::c {
namespace {

cairn_version_times times_of(const VersionTimes& times) {
  return {times.opened.count(),
          times.arrived.count(),
          times.finished.count(),
          times.decided.count(),
          times.persisted.count(),
          times.room_wait.count(),
          times.last_rank ? std::int64_t{*times.last_rank} : -1,
          times.last_host.c_str()};
}

}  // namespace

const cairn_version_info* Arena::view(const VersionInfo& info) {
  const auto attribute = [](const auto& pair) {
    return cairn_attribute{pair.first.c_str(), pair.second.c_str()};
  };
  return &keep(cairn_version_info{.version = info.version,
                                  .state = static_cast<cairn_state>(info.state),
                                  .buffered = info.buffered,
                                  .unfit = info.unfit,
                                  .pinned = info.pinned,
                                  .bytes = info.bytes,
                                  .stored_bytes = info.stored_bytes,
                                  .blocks = info.blocks,
                                  .ranks = info.ranks,
                                  .attempt = info.attempt,
                                  .job = info.job.c_str(),
                                  .reason = info.reason.c_str(),
                                  .attribute_count = info.attributes.size(),
                                  .attributes = array(info.attributes, attribute),
                                  .step = pointer_to(info.step),
                                  .time = pointer_to(info.time),
                                  .base = pointer_to(info.base),
                                  .times = &keep(times_of(info.times)),
                                  .parent = pointer_to(info.parent),
                                  .abandoned = info.abandoned});
}

cairn_name_list Arena::view(const std::vector<std::string>& names) {
  return {names.size(), array(names, [](const std::string& name) { return name.c_str(); })};
}

}  // namespace cairn::c

void cairn_free(const void* result) {
  if (result != nullptr) delete static_cast<cairn::c::Arena* const*>(result)[-1];
}
