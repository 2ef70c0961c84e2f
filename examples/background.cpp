// Saves a version every 10 steps while it computes, and goes on if one fails. See docs/guides/background.md.
#include <cairn/cairn.hpp>

#include <iostream>
#include <utility>
#include <vector>

namespace {

void report(const std::optional<cairn::Commit>& commit) {
  if (const auto why = commit ? commit->failure() : std::nullopt) std::cerr << "not saved: " << *why << '\n';
}

}  // namespace

int main() try {
  const auto run = cairn::Store::connect().run("background");

  std::vector<double> heat(64 * 64, 1000.0);
  std::int64_t step = 0;
  if (const auto saved = run.restart()) {
    saved->get("heat", 0, heat.data(), heat.size() * sizeof(double));
    step = saved->info().step.value_or(0);
  }

  std::optional<cairn::Commit> last;
  for (const auto end = step + 30; step < end;) {
    for (double& cell : heat) cell *= 0.99;
    if (++step % 10 != 0) continue;
    report(std::exchange(last, {}));
    try {
      cairn::WriteOptions options;
      options.step = step;
      auto transaction = run.begin_next({}, options);
      transaction.put("heat", heat, {64, 64});
      last = transaction.commit_async();
    } catch (const cairn::Error& error) {
      if (error.code() == cairn::Errc::refused) throw;  // As when another job has taken the run.
      std::cerr << "not saved: " << error.what() << '\n';
    }
  }
  if (!last) return 1;
  last->wait();  // No later checkpoint can make up for this one.
  std::cout << "saved step " << step << " at " << heat[0] << " K\n";
} catch (const cairn::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
