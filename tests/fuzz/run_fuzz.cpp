// Any bytes are a sorted run or a clean error, and a run survives being rebuilt and merged.
#include "format/sorted_run.hpp"
#include "unit/format/memory_index.hpp"

using namespace cairn;
using namespace cairn::format;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view run(reinterpret_cast<const char*>(data), size);
  auto read = attempt([&] { return drain(*view_run(run)); });
  require(read.ok() || read.code() == Errc::corrupt || read.code() == Errc::refused, "errors are clean");
  if (!read.ok()) return 0;

  RunBuilder builder;
  for (const auto& [key, value] : read.value()) builder.add(key, value);
  std::vector<std::unique_ptr<Cursor>> inputs;
  inputs.push_back(view_run(run));
  inputs.push_back(read_run(builder.finish()));
  Entries twice = read.value();
  twice.insert(twice.end(), read.value().begin(), read.value().end());
  require(drain(*merge(std::move(inputs))) == sorted(twice), "a merge is a stable sort");
  return 0;
}
