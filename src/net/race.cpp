#include "net/race.hpp"

namespace cairn::net {
namespace {

struct Race : std::enable_shared_from_this<Race> {
  Race(Loop& loop, std::shared_ptr<Paths> paths, std::vector<Path> runners, std::uint16_t port,
       std::uint8_t point, Callback<Winner> done)
      : loop(loop),
        paths(std::move(paths)),
        runners(std::move(runners)),
        port(port),
        point(point),
        done(std::move(done)) {}

  void start(std::size_t index) {
    if (!done || index != dials.size() || index == runners.size()) return;
    const auto weak = weak_from_this();
    const auto ended = [weak, index](Result<std::unique_ptr<Stream>> stream) {
      if (const auto self = weak.lock()) self->end(index, std::move(stream));
    };
    dials.push_back(dial(loop, {runners[index].to, port}, point, ended, runners[index].from));
    if (dials.size() == runners.size()) return;
    const bool slower = paths->is_spare(runners[index + 1]) && !paths->is_spare(runners[index]);
    loop.schedule(slower ? tuning::head_start_on_spare : tuning::head_start, [weak, index] {
      if (const auto self = weak.lock()) self->start(index + 1);
    });
  }

  void end(std::size_t index, Result<std::unique_ptr<Stream>> stream) {
    if (stream.ok()) paths->note_answer(runners[index], Clock::now());
    if (!done) return;
    if (stream.ok()) {
      for (std::size_t earlier = 0; earlier < index; ++earlier)
        paths->note_lost(runners[earlier], Clock::now());
      return std::exchange(done, nullptr)(Winner{runners[index], std::move(stream.value())});
    }
    failures.push_back(stream.failure());
    failures.size() == runners.size() ? std::exchange(done, nullptr)(failures.front()) : start(dials.size());
  }

  Loop& loop;
  const std::shared_ptr<Paths> paths;
  const std::vector<Path> runners;
  const std::uint16_t port;
  const std::uint8_t point;
  Callback<Winner> done;  ///< Null once it is decided.
  std::vector<std::shared_ptr<void>> dials;
  std::vector<Status> failures;
};

}  // namespace

std::shared_ptr<void> race(Loop& loop, std::shared_ptr<Paths> paths, std::vector<Path> runners,
                           std::uint16_t port, std::uint8_t point, Callback<Winner> done) {
  auto begun =
      std::make_shared<Race>(loop, std::move(paths), std::move(runners), port, point, std::move(done));
  begun->start(0);
  return begun;
}

}  // namespace cairn::net
