// SCR with a file for each rank. The variant is its kind of redundancy, such as XOR. own_hosts.sh runs it.
#if __has_include(<scr.h>)
#include <fcntl.h>
#include <mpi.h>
#include <scr.h>
#include <unistd.h>

#include <array>

#include "base/file.hpp"
#include "base/result.hpp"
#include "peer.hpp"

namespace cairn::peers {
namespace {

void check(int code, const char* call) {
  if (code != SCR_SUCCESS) fail(Errc::io, "{} failed", call);
}

class Scr final : public Peer {
 public:
  explicit Scr(const Setting& setting) : folder_(setting.folder) {
    for (const std::string& line :
         {"SCR_COPY_TYPE=" + setting.variant, "SCR_PREFIX=" + folder_.string(), std::string("SCR_FLUSH=0"),
          std::string("SCR_CACHE_BYPASS=0"), std::string("SCR_SET_SIZE=16")})
      SCR_Config(line.c_str());
    check(SCR_Init(), "SCR_Init");
  }
  ~Scr() override { SCR_Finalize(); }

  /// Its hosts' folders are in memory, so there is nothing to sync.
  void write(const Part& part) override {
    check(SCR_Start_output("version", SCR_FLAG_CHECKPOINT), "SCR_Start_output");
    const std::filesystem::path name = folder_ / fmt::format("rank-{}", part.rank());
    check(SCR_Route_file(name.c_str(), path_.data()), "SCR_Route_file");
    write_at(open_file(path_.data(), O_WRONLY | O_CREAT | O_EXCL), part.packed(), 0);
    check(SCR_Complete_output(1), "SCR_Complete_output");
  }

  void read(Part& part, unsigned) override { read_at(open_file(path_.data(), O_RDONLY), part.packed(), 0); }

 private:
  std::filesystem::path folder_;
  std::array<char, SCR_MAX_FILENAME> path_{};
};

}  // namespace

std::unique_ptr<Peer> make_peer(const Setting& setting) { return std::make_unique<Scr>(setting); }

}  // namespace cairn::peers
#endif
