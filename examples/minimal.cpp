// Saves a version every 10 steps. Run it again, and it goes on from the newest that is not marked unfit.
#include <cairn/cairn.hpp>

#include <iostream>
#include <vector>

int main() try {
  const auto run = cairn::Store::connect().run("minimal");  // $CAIRN_CONFIG names the cluster.

  std::vector<double> heat(64 * 64, 1000.0);
  std::int64_t step = 0;
  if (const auto saved = run.restart()) {  // Empty only if there surely is none.
    saved->get("heat", 0, heat.data(), heat.size() * sizeof(double));
    step = saved->info().step.value_or(saved->id());
  }

  for (const auto end = step + 30; step < end;) {
    for (double& cell : heat) cell *= 0.99;
    if (++step % 10 != 0) continue;
    try {
      cairn::WriteOptions options;
      options.step = step;
      auto transaction = run.begin_next({}, options);  // The store chooses the ID.
      transaction.put("heat", heat, {64, 64});
      transaction.commit();
      std::cout << "saved step " << step << " at " << heat[0] << " K\n";
    } catch (const cairn::Error& error) {
      // The next checkpoint makes up for this one, unless there is none or another job has taken the run.
      if (step == end || error.code() == cairn::Errc::refused) throw;
      std::cerr << "not saved: " << error.what() << '\n';
    }
  }
} catch (const cairn::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
