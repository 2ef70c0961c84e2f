// ADIOS2's BP5 engine: a variable for each block, and a data file for each rank. BP5 never syncs, so its
// files are synced after it has closed them.
#if __has_include(<adios2_c.h>)
#include <adios2_c.h>

#include "base/result.hpp"
#include "peer.hpp"

namespace cairn::peers {
namespace {

void checked(adios2_error error) {
  if (error != adios2_error_none) fail(Errc::io, "ADIOS2 failed with error {}", static_cast<int>(error));
}

template <class Handle>
Handle* checked(Handle* handle) {
  if (handle == nullptr) fail(Errc::io, "ADIOS2 returned no handle");
  return handle;
}

adios2_type adios_type(Type type) {
  constexpr adios2_type types[] = {adios2_type_uint8_t,  adios2_type_int8_t,   adios2_type_uint8_t,
                                   adios2_type_int16_t,  adios2_type_uint16_t, adios2_type_int32_t,
                                   adios2_type_uint32_t, adios2_type_int64_t,  adios2_type_uint64_t,
                                   adios2_type_float,    adios2_type_double};
  return types[static_cast<std::size_t>(type)];
}

class Adios final : public Peer {
 public:
  explicit Adios(const Setting& setting) : setting_(setting), file_(setting.folder / "version.bp") {
    checked(adios2_set_engine(output_, "BP5"));
    checked(adios2_set_parameter(output_, "AggregationType", "EveryoneWrites"));
    checked(adios2_set_parameter(output_, "NumSubFiles", std::to_string(setting.ranks).c_str()));
    // No minimum and maximum for each block, and no copy of the caller's memory.
    checked(adios2_set_parameter(output_, "StatsLevel", "0"));
    checked(adios2_set_parameter(output_, "MinDeferredSize", "4096"));
  }

  ~Adios() override { adios2_finalize(adios_); }

  void write(const Part& part) override {
    adios2_engine* engine = checked(adios2_open(output_, file_.c_str(), adios2_mode_write));
    adios2_step_status status{};
    checked(adios2_begin_step(engine, adios2_step_mode_append, -1, &status));
    for (const auto& block : part.blocks()) {
      checked(adios2_put(engine, define(block), block.bytes.data(), adios2_mode_deferred));
    }
    checked(adios2_end_step(engine));
    checked(adios2_close(engine));
    sync_together(setting_);
  }

  void read(Part& part, unsigned) override {
    adios2_io* input = checked(adios2_declare_io(adios_, "input"));
    adios2_engine* engine = checked(adios2_open(input, file_.c_str(), adios2_mode_readRandomAccess));
    for (const auto& block : part.blocks()) {
      adios2_variable* variable = checked(adios2_inquire_variable(input, block.key.c_str()));
      checked(adios2_set_block_selection(variable, 0));
      checked(adios2_get(engine, variable, block.bytes.data(), adios2_mode_deferred));
    }
    checked(adios2_perform_gets(engine));
    checked(adios2_close(engine));
  }

  bool packs() const override { return false; }

 private:
  adios2_variable* define(const Part::Block& block) {
    std::vector<std::size_t> count(block.layout.shape.begin(), block.layout.shape.end());
    if (count.empty()) count = {block.bytes.size() / size_of(block.layout.type)};
    return checked(adios2_define_variable(output_, block.key.c_str(), adios_type(block.layout.type),
                                          count.size(), nullptr, nullptr, count.data(),
                                          adios2_constant_dims_true));
  }

  Setting setting_;
  std::filesystem::path file_;
  adios2_adios* adios_ = checked(adios2_init_mpi(MPI_COMM_WORLD));
  adios2_io* output_ = checked(adios2_declare_io(adios_, "output"));
};

}  // namespace

std::unique_ptr<Peer> make_peer(const Setting& setting) { return std::make_unique<Adios>(setting); }

}  // namespace cairn::peers
#endif
