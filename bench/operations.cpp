// Times the library's operations against a running cluster, and checks what they return. It uses only the
// public API, so that bench/local.py can link it with any build. Prints a name and seconds on each line.
#include <cairn/cairn.hpp>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <random>

namespace {

using Bytes = std::vector<char>;

void timed(const std::string& name, const std::function<void()>& work, std::size_t repeats = 1) {
  const auto began = std::chrono::steady_clock::now();
  work();
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  std::printf("%s %g\n", name.c_str(), took.count() / static_cast<double>(repeats));
}

void expect(bool right, const char* what) {
  if (!right) throw std::runtime_error(std::string("wrong result from ") + what);
}

/// Random hexadecimal digits, which compress to a half at best.
Bytes digits(std::size_t size) {
  Bytes bytes(size);
  std::mt19937_64 random(size);
  std::uint64_t bits = 0;
  for (std::size_t at = 0; at < size; ++at, bits >>= 4) {
    if (at % 16 == 0) bits = random();
    bytes[at] = "0123456789abcdef"[bits % 16];
  }
  return bytes;
}

void time_blocks(const cairn::Store& store, const std::string& name, std::size_t count, std::size_t size) {
  const Bytes written = digits(count * size);
  Bytes read(written.size());
  std::vector<cairn::ReadRequest> blocks;
  blocks.reserve(count);
  for (std::size_t i = 0; i < count; ++i)
    blocks.push_back({"patch/" + std::to_string(i), 0, &read[i * size], size});

  const cairn::Run run = store.run(name);
  timed(name + ".put", [&] {
    cairn::Transaction transaction = run.begin(1);
    for (std::size_t i = 0; i < count; ++i) transaction.put(blocks[i].key, &written[i * size], size);
    transaction.commit();
  });
  const cairn::Version version = run.open(1);
  std::size_t listed = 0;
  timed(name + ".list", [&] { version.list("", [&](const cairn::BlockInfo&) { ++listed; }); });
  expect(listed == count, "list");

  for (const char* order : {"", "_shuffled"}) {
    std::fill(read.begin(), read.end(), 0);
    timed((name + ".get_many").append(order), [&] { version.get_many(blocks); });
    expect(read == written, "get_many");
    if (count == 1) break;

    const std::size_t gets = std::min<std::size_t>(count, 5000);
    const auto get_cells = [&] {
      for (std::size_t i = 0; i < gets; ++i) {
        std::uint64_t cell = 0;
        version.get(blocks[i].key, 0, cell);
        expect(std::memcmp(&cell, blocks[i].into, sizeof cell) == 0, "get");
      }
    };
    timed((name + ".get").append(order), get_cells, gets);
    std::shuffle(blocks.begin(), blocks.end(), std::mt19937_64(count));
  }
}

}  // namespace

int main() {
  try {
    const cairn::Store store = cairn::Store::connect();
    time_blocks(store, "1x1KB", 1, 1000);
    time_blocks(store, "1x1GB", 1, 1'000'000'000);
    time_blocks(store, "10Kx20KB", 10'000, 20'000);
    time_blocks(store, "1Mx200B", 1'000'000, 200);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
