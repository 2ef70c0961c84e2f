// Writes small blocks, or reads them back in one order and one way. bench/interfaces/reads.py runs it.
//
//   read_loops RUN BLOCKS BYTES LAYOUT write
//   read_loops RUN BLOCKS BYTES LAYOUT open|restart|ARCHIVE ORDER loop|threads|queue|many|list [MOST]
//
// A read prints its blocks, seconds, CPU seconds, bytes received, packets sent, and a call's p50, p99 and
// worst.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <cairn/cairn.hpp>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <ctime>
#include <numeric>
#include <random>
#include <thread>

namespace {

using Numbers = std::vector<std::size_t>;
constexpr std::uint32_t writers = 4;

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

/// The bytes received and the packets of data sent.
std::pair<std::uint64_t, std::uint64_t> traffic() {
  std::uint64_t bytes = 0;
  std::uint64_t packets = 0;
  for (int socket = 0; socket < 1024; ++socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) continue;
    bytes += info.tcpi_bytes_received;
    packets += info.tcpi_data_segs_out;
  }
  return {bytes, packets};
}

template <class Work>
void on_threads(std::uint32_t count, const Work& work) {
  std::vector<std::jthread> threads(count);
  for (std::uint32_t i = 0; i < count; ++i) threads[i] = std::jthread(work, i);
}

struct Blocks {
  std::string run;
  std::size_t count, values;
  /// Each writer has a stretch of the keys (`sorted`), every fourth (`dealt`), or any (`shuffled`).
  std::string layout;

  static std::string key(std::size_t block) { return "block/" + std::to_string(10'000'000 + block); }
  /// A wave with noise in its low bits, which compresses by about 1.4.
  double value(std::size_t block, std::size_t i) const {
    const std::size_t at = block * values + i;
    return 2 + std::sin(1e-3 * static_cast<double>(at)) +
           1e-9 * static_cast<double>(at * at * 2654435761 % 65521);
  }

  Numbers in_order(const std::string& order) const {
    Numbers all(count);
    std::iota(all.begin(), all.end(), 0);
    std::mt19937_64 random(order.size());
    if (order == "written" || order == "reverse") all = in_order(layout);
    if (order == "reverse") std::ranges::reverse(all);
    if (order == "dealt")
      std::ranges::sort(all, {}, [](std::size_t block) { return std::pair(block % writers, block); });
    if (order == "shuffled" || order == "random" || order == "skewed") std::ranges::shuffle(all, random);
    if (order == "skewed") {  // Zipf's law.
      std::uniform_real_distribution<double> power;
      std::ranges::generate(all, [&, ranked = all] {
        return ranked[static_cast<std::size_t>(std::pow(count, power(random))) - 1];
      });
    }
    if (order.starts_with("stride"))
      std::erase_if(all,
                    [ranks = std::stoul(order.substr(6))](std::size_t block) { return block % ranks != 1; });
    if (order.starts_with("share"))
      std::erase_if(all, [&, ranks = std::stoul(order.substr(5))](std::size_t block) {
        return block * ranks / count != 1;
      });
    return all;
  }

  void write() const {
    const Numbers order = in_order(layout);
    on_threads(writers, [&](std::uint32_t rank) {
      auto transaction = cairn::Store::connect().run(run).begin(1, {rank, writers, "writers"});
      std::vector<double> block(values);
      for (std::size_t i = count * rank / writers; i < count * (rank + 1) / writers; ++i) {
        for (std::size_t j = 0; j < values; ++j) block[j] = value(order[i], j);
        transaction.put(key(order[i]), block);
      }
      transaction.commit();
    });
  }

  void read(const std::string& source, const Numbers& order, const std::string& way) const {
    std::vector<double> back(order.size() * values);
    std::vector<cairn::ReadRequest> requests(order.size());
    for (std::size_t i = 0; i < order.size(); ++i)
      requests[i] = {key(order[i]), 0, &back[i * values], values * 8};
    std::vector<double> calls(order.size());
    const bool restart = source == "restart";
    const cairn::Run opened =
        cairn::Store::connect({.archive = restart || source == "open" ? "" : source}).run(run);
    const cairn::Version version = restart ? opened.restart({0, 1, "", 0, true}).value() : opened.open(1);

    const double began = now();
    const std::clock_t cpu = std::clock();
    const auto loop = [&](std::size_t from, std::size_t to) {
      for (double last = now(); from < to; last += calls[from++]) {
        version.get(requests[from].key, 0, requests[from].into, values * 8);
        calls[from] = now() - last;
      }
    };
    std::size_t listed = 0;
    if (way == "loop") loop(0, order.size());
    if (way == "threads")
      on_threads(3, [&](std::size_t i) { loop(order.size() * i / 3, order.size() * (i + 1) / 3); });
    if (way == "queue") {
      cairn::GetQueue queue = version.queue();
      for (const cairn::ReadRequest& request : requests)
        queue.get(request.key, 0, request.into, request.size);
      queue.wait();
    }
    if (way == "many") version.get_many(requests);
    if (way == "list") version.list("", [&](const cairn::BlockInfo&) { ++listed; });
    const double took = now() - began;
    const double worked = static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC;

    for (std::size_t i = 0; i < back.size(); ++i) {
      if (way == "list" ? listed != count : back[i] != value(order[i / values], i % values))
        throw std::runtime_error("a read was wrong");
    }
    std::ranges::sort(calls);
    const auto [bytes, packets] = traffic();
    std::printf("%zu %g %g %lu %lu %g %g %g\n", order.size(), took, worked, bytes, packets,
                calls[calls.size() / 2], calls[calls.size() * 99 / 100], calls.back());
  }
};

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const Blocks blocks{words.at(0), std::stoul(words.at(1)), std::stoul(words.at(2)) / 8, words.at(3)};
  if (words.at(4) == "write") return blocks.write(), 0;
  Numbers order = blocks.in_order(words.at(5));
  if (words.size() > 7) order.resize(std::min(order.size(), std::stoul(words[7])));
  blocks.read(words[4], order, words.at(6));
}
