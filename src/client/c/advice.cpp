#include "client/c/handles.hpp"

using namespace cairn::c;

cairn_code cairn_advise(const cairn_run* run, uint64_t bytes, cairn_advice* advice) {
  return guarded([&] {
    const cairn::Advice ours = of(run).advise(bytes);
    write_sized({0, ours.fits, ours.must_wait, ours.wait ? ours.wait->count() : -1, ours.free_bytes}, advice,
                "cairn_advice");
  });
}
