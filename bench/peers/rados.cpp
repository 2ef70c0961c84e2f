// Ceph RADOS: each rank's packed blocks as large objects, a few at a time, in the pool that ceph.py makes.
// The variant is the path of ceph.conf. RADOS acknowledges a write when all of its shards are on disk.
#if __has_include(<rados/librados.h>)
#include <rados/librados.h>

#include <deque>

#include "base/result.hpp"
#include "peer.hpp"

namespace cairn::peers {
namespace {

/// Two whole stripes of the pool, so that only a rank's last object is padded.
constexpr std::size_t object_bytes = 2 * 14 * 256 * KiB;
constexpr std::size_t objects_in_flight = 4;

void checked(int returned) {
  errno = -returned;
  if (returned < 0) fail_errno("RADOS failed");
}

class Rados final : public Peer {
 public:
  explicit Rados(const Setting& setting) {
    checked(rados_create(&cluster_, nullptr));
    checked(rados_conf_read_file(cluster_, setting.variant.c_str()));
    checked(rados_connect(cluster_));
    checked(rados_ioctx_create(cluster_, "versions", &pool_));
    // A request waits until its placement group is active. These reach all groups, and open the connections.
    for (int i = 0; i < 64; ++i) {
      const int found =
          rados_stat(pool_, fmt::format("absent-{}-{}", setting.rank, i).c_str(), nullptr, nullptr);
      if (found != -ENOENT) checked(found);
    }
  }

  ~Rados() override {
    rados_ioctx_destroy(pool_);
    rados_shutdown(cluster_);
  }

  void write(const Part& part) override {
    for_each_object(part, [&](const char* name, rados_completion_t done, char* bytes, std::size_t size) {
      return rados_aio_write_full(pool_, name, done, bytes, size);
    });
  }

  void read(Part& part, unsigned) override {
    for_each_object(part, [&](const char* name, rados_completion_t done, char* bytes, std::size_t size) {
      return rados_aio_read(pool_, name, done, bytes, size, 0);
    });
  }

 private:
  template <class Start>
  static void for_each_object(const Part& part, Start start) {
    std::deque<rados_completion_t> under_way;
    const auto finish_oldest = [&] {
      checked(rados_aio_wait_for_complete(under_way.front()));
      checked(rados_aio_get_return_value(under_way.front()));
      rados_aio_release(under_way.front());
      under_way.pop_front();
    };
    const ByteSpan bytes = part.packed();
    for (std::size_t at = 0; at < bytes.size(); at += object_bytes) {
      if (under_way.size() == objects_in_flight) finish_oldest();
      checked(rados_aio_create_completion2(nullptr, nullptr, &under_way.emplace_back()));
      checked(start(fmt::format("{}-{}", part.rank(), at).c_str(), under_way.back(),
                    reinterpret_cast<char*>(&bytes[at]), std::min(object_bytes, bytes.size() - at)));
    }
    while (!under_way.empty()) finish_oldest();
  }

  rados_t cluster_ = nullptr;
  rados_ioctx_t pool_ = nullptr;
};

}  // namespace

std::unique_ptr<Peer> make_peer(const Setting& setting) { return std::make_unique<Rados>(setting); }

}  // namespace cairn::peers
#endif
