// The library in a program that traps every floating-point exception.
#include <cfenv>
#include <cmath>

#include "api.hpp"
#include "base/units.hpp"

namespace {

void use_every_kind_of_call(const std::vector<double>& smooth, cairn::StoreOptions::Effort effort) {
  const auto store = cairn::Store::connect({.threads = 2, .effort = effort});
  const auto run = store.run(run_name() + std::to_string(static_cast<int>(effort)));
  const cairn::Box box{{0}, {std::ssize(smooth)}};
  constexpr std::size_t blocks = 300;
  for (const cairn::VersionId id : {1, 2, 3}) {
    auto tx = run.begin_next({}, {.step = id, .time = 0.5, .reuse = 1});
    for (std::size_t i = 0; i < blocks; ++i) tx.put(std::to_string(i), noise(id * i, 1024));
    tx.put_borrowed("lent", smooth.data(), 8 * smooth.size());
    tx.put_box("u", box, {smooth.data(), cairn::Type::f64});
    tx.commit_async().wait();
  }
  const cairn::Version version = run.restart().value();
  for (const std::size_t stride : {77, 1}) {
    for (std::size_t i = 0; i < blocks; ++i) read_words(version, std::to_string(i * stride % blocks));
  }
  const int traps = fegetexcept();
  version.stream("lent", 0, {}, [&](const void*, std::size_t) { EXPECT_EQ(fegetexcept(), traps); });
  EXPECT_EQ(keys(version, "").size(), blocks + 1);
  std::vector<double> back(smooth.size());
  version.array("u").read(box, {back.data(), cairn::Type::f64});
  run.history("u", {7});
  run.history_many("u", {box});
  run.advise(MiB);
  run.persist(3);
  run.evict(3);
  run.stage(3);
  run.verify(3);
  run.prune({.keep_last = 1});
  run.versions();
  store.status();
}

TEST(HostModes, NoCallTripsATrap) {
  std::vector<double> smooth(100'000);
  for (std::size_t i = 0; i < smooth.size(); ++i) smooth[i] = std::sin(1e-3 * static_cast<double>(i));
  std::fenv_t before;
  std::feholdexcept(&before);
  feenableexcept(FE_ALL_EXCEPT);
  cairn::Store::connect({.threads = 3});
  for (const auto effort : {cairn::StoreOptions::Effort::automatic, cairn::StoreOptions::Effort::best})
    use_every_kind_of_call(smooth, effort);
  // Messages have these, as when a put has waited.
  EXPECT_NE(cairn::format_size(64 * MiB) + cairn::format_roughly(std::chrono::milliseconds(1234)), "");
  std::fesetenv(&before);
}

}  // namespace
