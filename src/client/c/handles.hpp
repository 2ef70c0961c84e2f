// What the C interface's opaque handles hold.
#pragma once

#include "client/c/arena.hpp"
#include "client/c/call.hpp"

struct cairn_store {
  cairn::Store store;
};

struct cairn_run {
  cairn::Run run;
};

struct cairn_transaction {
  cairn::Transaction transaction;
  std::optional<cairn::Commit> commit;
};

struct cairn_version {
  explicit cairn_version(cairn::Version opened)
      : version(std::move(opened)), info(arena.view(version.info())) {}

  cairn::Version version;
  cairn::c::Arena arena;
  const cairn_version_info* info;
};

struct cairn_queue {
  cairn::GetQueue queue;
};

struct cairn_array {
  cairn::Array array;
  cairn_array_info info;
};

namespace cairn::c {

template <class Handle>
Handle& opened(Handle* handle, const char* what) {
  if (handle == nullptr) fail(Errc::invalid, "the {} is not open", what);
  return *handle;
}

inline const Store& of(const cairn_store* handle) { return opened(handle, "store").store; }
inline const Run& of(const cairn_run* handle) { return opened(handle, "run").run; }
inline Transaction& of(cairn_transaction* handle) { return opened(handle, "transaction").transaction; }
inline const Version& of(const cairn_version* handle) { return opened(handle, "version").version; }
inline GetQueue& of(cairn_queue* handle) { return opened(handle, "queue").queue; }
inline const Array& of(const cairn_array* handle) { return opened(handle, "array").array; }

Participant participant_from(const cairn_participant* me);

}  // namespace cairn::c
