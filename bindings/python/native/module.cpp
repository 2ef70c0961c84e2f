#include <openssl/crypto.h>

#include "classes.hpp"
#include "client/context/at_exit.hpp"
#include "client/launch/communicators.hpp"
#include "client/launch/launcher.hpp"

PYBIND11_MODULE(_native, module) {
  using namespace cairn::python;
  // A daemon thread's Store is never destroyed, so its connections may still be in use during exit.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  prepare_calls();
  module.attr("VERSION") = CAIRN_VERSION;
  module.def("token_to_offer", &cairn::client::token_to_offer);
  module.def("own_root", &cairn::client::own_root);
  module.def("note_root", &cairn::client::note_root);
  module.def("check_world_of_one", &cairn::client::check_world_of_one);
  module.def("count_unawaited_failure", &cairn::client::count_unawaited_failure);
  module.def("tell_unawaited_failures", &cairn::client::tell_unawaited_failures);
  module.def("tell_unsaved_commits", &cairn::client::tell_unsaved_commits);
  module.def("abort_what_commits_wait_for", &cairn::client::abort_what_commits_wait_for,
             py::call_guard<Unlocked>());
  define_array(module);
  define_version(module);
  define_transaction(module);
  define_run(module);
  define_store(module);
}
