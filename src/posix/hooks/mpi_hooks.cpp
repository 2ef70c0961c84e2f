// The calls of MPI that start the job, order its writes, and hold its meetings.
#include <fcntl.h>

#include <cstring>
#include <thread>

#include "base/text.hpp"
#include "posix/hooks/hook.hpp"
#include "posix/hooks/process.hpp"
#include "posix/meeting.hpp"

namespace cairn::posix {
namespace {

/// An MPI_File, which is a pointer in both families.
using MpiFile = void*;

struct FileUse {
  bool for_all = false;
  bool writes = false;
  bool reads = false;
  Word group = 0;  ///< If only some ranks have opened it to write: a communicator of those.
};

/// The checkpoints' files that are open through MPI. The job's lock guards it.
std::map<MpiFile, FileUse>& mpi_files() {
  static auto* files = new std::map<MpiFile, FileUse>;
  return *files;
}

/// Only this thread holds meetings, so all ranks hold them in one order.
thread_local bool started_mpi = false;
thread_local bool is_in_hook = false;

/// MPI's calls use each other, and only the outermost counts.
class Outermost {
 public:
  Outermost() : was_(std::exchange(is_in_hook, true)) {}
  ~Outermost() { is_in_hook = was_; }
  Outermost(const Outermost&) = delete;
  Outermost& operator=(const Outermost&) = delete;

  explicit operator bool() const { return !was_ && !Inside::now(); }

 private:
  bool was_;
};

template <class Call>
int during(MpiCall about, const Call& call) {
  current_mpi_call = &about;
  const int code = call();
  current_mpi_call = nullptr;
  return code;
}

void* needed_from_mpi(const char* name) {
  const Inside inside;
  void* address = find_in_mpi(name);
  if (address == nullptr) stop(name, "the program has no shared MPI library with this call");
  return address;
}

bool is_of_all(const char* call, Word communicator) {
  return started_mpi && job_runs() &&
         with_job(call, [&](Job& job) { return job.mpi.spans_all(communicator); });
}

void check_thread(const char* call) {
  if (!started_mpi)
    stop(call, "the thread that called MPI_Init has opened this checkpoint, and must make this call too");
}

void hold_meeting(const char* call) {
  check_thread(call);
  with_job(call, [](Job& job) {
    check_children();
    meet(job);
  });
}

template <class Call>
int initialise(const Call& call) {
  const Outermost outermost;
  if (!outermost || !awaits_mpi()) return call();
  leave_environment();
  const int code = call();
  started_mpi = true;
  if (code == 0) start_job();
  return code;
}

/// Another rank may look at a stub's size as soon as it hears from this one. A meeting may hold the lock
/// while it waits for this very message, but it has published all.
void publish_sizes(const char* name) {
  while (has_unpublished_sizes && !Inside::now() && job_runs()) {
    if (const std::unique_lock lock(job_mutex(), std::try_to_lock); lock)
      return with_job(name, [](Job& job) { job.publish_sizes(); });
    std::this_thread::yield();
  }
}

bool has_writes_to_post() { return has_unposted_writes && !Inside::now() && job_runs(); }

/// It may also read what this one has written to a shared file.
void before_signal(const char* name) try {
  publish_sizes(name);
  if (!has_writes_to_post()) return;
  const Inside inside;
  current_job().unshared.post();
} catch (const std::exception& error) {
  stop(name, error.what());
}

/// For a call that no rank leaves before all have come.
template <class Call>
int meet_after(const char* name, Word communicator, const Call& call) {
  const Outermost outermost;
  // A meeting shares the writes, which spares the file system.
  if (outermost && has_writes_to_post() && is_of_all(name, communicator)) {
    publish_sizes(name);
  } else {
    before_signal(name);
  }
  if (!outermost || !started_mpi || !job_runs()) return call();
  const int code = call();
  if (code == 0 && is_of_all(name, communicator)) hold_meeting(name);
  return code;
}

/// For a call on a file that all ranks have open. What it does gets an epoch of its own.
template <class Call>
int meet_around(const char* name, MpiCall about, const Call& call) {
  hold_meeting(name);
  const int code = during(about, call);
  hold_meeting(name);
  return code;
}

std::optional<FileUse> use_of_file(const Outermost& outermost, MpiFile file) {
  if (!outermost || !job_runs()) return std::nullopt;
  const std::lock_guard lock(job_mutex());
  const auto found = mpi_files().find(file);
  return found == mpi_files().end() ? std::nullopt : std::optional(found->second);
}

/// For calls on a file's group. They may wait for other ranks, so they do not hold the lock.
template <class Work>
auto with_mpi(const char* call, const Work& work) try {
  const Mpi& mpi = *running_mpi();
  const Inside inside;
  return work(mpi);
} catch (const std::exception& error) {
  stop(call, error.what());
}

/// Without aggregation, a collective call would wait for no rank. But programs count on that, as when all
/// take the file's size and then write there, and so does ROMIO for the order of its shared pointer.
void wait_for_group(const char* call, const FileUse& use) {
  if (!use.writes) return;
  before_signal(call);
  if (use.for_all) check_thread(call);
  with_mpi(call, [&](const Mpi& mpi) { use.for_all ? mpi.barrier() : mpi.barrier(use.group); });
}

/// MPI-IO takes a kind of file system before a colon.
const char* without_prefix(const char* path) {
  const std::size_t letters = std::strspn(path, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ2");
  return letters > 1 && path[letters] == ':' ? path + letters + 1 : path;
}

using FileOpen = int (*)(Word, const char*, Word, Word, MpiFile*);

int open_mpi_file(FileOpen real, Word communicator, const char* path, Word mode, Word info, MpiFile* file) {
  constexpr const char* call = "MPI_File_open";
  const Outermost outermost;
  const auto name =
      outermost && path != nullptr ? name_for_call(call, AT_FDCWD, without_prefix(path)) : std::nullopt;
  if (!name || !with_job(call, [&](Job& job) { return job.names.matches(*name); }))
    return real(communicator, path, mode, info, file);

  FileUse use{is_of_all(call, communicator), (mode & mode_read_only) == 0, (mode & mode_write_only) == 0};
  const auto [plain_path, hints] = with_job(call, [&](Job& job) {
    if (use.writes && !use.for_all && job.settings.end == End::close) {
      fail(Errc::refused,
           "{} is not opened by all ranks, in the thread that called MPI_Init, so its close cannot end a "
           "checkpoint; give another --end",
           quote(*name));
    }
    return std::pair(job.mpi.abi().plain_prefix + std::string(without_prefix(path)),
                     use.writes ? job.mpi.with_independent_hints(info) : info);
  });
  const MpiCall about{.opens = true, .opens_for_all = use.for_all, .opens_write_only = !use.reads};
  const auto open = [&, path = plain_path.c_str(), hints = hints] {
    return real(communicator, path, mode, hints, file);
  };
  const int code = use.for_all ? meet_around(call, about, open) : during(about, open);
  if (code == 0 && use.writes && !use.for_all)
    use.group = with_mpi(call, [&](const Mpi& mpi) { return mpi.copy_of(communicator); });
  with_job(call, [&, hints = hints](Job& job) {
    if (use.writes) job.mpi.free_info(hints);
    if (code == 0) mpi_files()[*file] = use;
  });
  return code;
}

template <class Call>
int change_file(const char* name, MpiFile file, const Call& call, bool closes = false) {
  const Outermost outermost;
  const auto use = use_of_file(outermost, file);
  if (!use) return call();
  if (closes) with_job(name, [&](Job&) { mpi_files().erase(file); });
  if (closes && use->writes && !use->for_all)
    with_mpi(name, [&](const Mpi& mpi) { mpi.free_communicator(use->group); });
  return use->for_all ? meet_around(name, {}, call) : during({}, call);
}

/// A `collective` write is made by `own`, the independent call: Open MPI has aggregated against the hints.
template <class Call, class OwnCall>
int write_file(const char* name, MpiFile file, int count, Word type, bool collective, const Call& call,
               const OwnCall& own) {
  const Outermost outermost;
  const auto use = use_of_file(outermost, file);
  if (!use) return call();
  const bool orders = collective && use->for_all;
  if (orders) check_thread(name);
  if (orders && use->writes && use->reads) {
    hold_meeting(name);
  } else if (collective) {
    wait_for_group(name, *use);
  }
  const std::uint64_t bytes = with_job(name, [&](Job& job) {
    if (orders) ++job.epoch;
    return job.mpi.bytes_in(count, type);
  });
  const int code = during({.bytes = bytes}, own);
  if (orders) with_job(name, [](Job& job) { ++job.epoch; });
  return code;
}

/// For the other collective calls that move bytes.
template <class Call>
int in_step(const char* name, MpiFile file, const Call& call) {
  const Outermost outermost;
  const auto use = use_of_file(outermost, file);
  if (!use) return call();
  wait_for_group(name, *use);
  const int code = during({}, call);
  wait_for_group(name, *use);
  return code;
}

template <class Call, class OwnCall>
int read_together(const char* name, MpiFile file, const Call& call, const OwnCall& own) {
  const Outermost outermost;
  const auto use = use_of_file(outermost, file);
  if (!use || !use->writes) return call();
  if (use->for_all) hold_meeting(name);
  const int code = during({.follows_meeting = use->for_all}, own);
  if (use->for_all) with_job(name, [](Job& job) { ++job.epoch; });
  return code;
}

template <class Call>
int set_atomicity(MpiFile file, int atomic, const Call& call) {
  const Outermost outermost;
  if (const auto use = use_of_file(outermost, file); use && use->writes && atomic != 0)
    stop("MPI_File_set_atomicity",
         "ranks see each other's writes to a checkpoint only after a barrier; use one");
  return call();
}

template <class Call>
int finalise(const Call& call) {
  const Outermost outermost;
  if (outermost && job_runs()) finish_job();
  return call();
}

}  // namespace

#define NEXT(name)                                                                                   \
  ([] {                                                                                              \
    static const auto real = reinterpret_cast<decltype(&cairn_hook_##name)>(needed_from_mpi(#name)); \
    return real;                                                                                     \
  }())

#define FILE_TRANSFERS(P, form, parameters, ...)                                                             \
  HOOK(int, P##MPI_File_write##form, UNWRAP parameters) {                                                    \
    const auto call = [&] { return NEXT(P##MPI_File_write##form)(__VA_ARGS__); };                            \
    return write_file("MPI_File_write" #form, file, count, type, false, call, call);                         \
  }                                                                                                          \
  HOOK(int, P##MPI_File_write##form##_all, UNWRAP parameters) {                                              \
    return write_file(                                                                                       \
        "MPI_File_write" #form "_all", file, count, type, true,                                              \
        [&] { return NEXT(P##MPI_File_write##form##_all)(__VA_ARGS__); },                                    \
        [&] { return NEXT(P##MPI_File_write##form)(__VA_ARGS__); });                                         \
  }                                                                                                          \
  HOOK(int, P##MPI_File_read##form##_all, UNWRAP parameters) {                                               \
    return read_together(                                                                                    \
        "MPI_File_read" #form "_all", file, [&] { return NEXT(P##MPI_File_read##form##_all)(__VA_ARGS__); }, \
        [&] {                                                                                                \
          static const auto own = needed_from_mpi("PMPI_File_read" #form);                                   \
          return reinterpret_cast<decltype(&cairn_hook_##P##MPI_File_read##form##_all)>(own)(__VA_ARGS__);   \
        });                                                                                                  \
  }

#define IN_STEP(name)                                                          \
  HOOK(int, name, MpiFile file, Word a, Word b, Word c, Word d) {              \
    return in_step(#name, file, [&] { return NEXT(name)(file, a, b, c, d); }); \
  }

#define MPI_HOOKS(P)                                                                                         \
  HOOK(int, P##MPI_Init, int* count, char*** words) {                                                        \
    return initialise([&] { return NEXT(P##MPI_Init)(count, words); });                                      \
  }                                                                                                          \
  HOOK(int, P##MPI_Init_thread, int* count, char*** words, int wanted, int* given) {                         \
    return initialise([&] { return NEXT(P##MPI_Init_thread)(count, words, wanted, given); });                \
  }                                                                                                          \
  HOOK(int, P##MPI_Finalize) {                                                                               \
    return finalise([&] { return NEXT(P##MPI_Finalize)(); });                                                \
  }                                                                                                          \
  HOOK(int, P##MPI_Abort, Word communicator, int code) {                                                     \
    before_leaving("MPI_Abort");                                                                             \
    return NEXT(P##MPI_Abort)(communicator, code);                                                           \
  }                                                                                                          \
  HOOK(int, P##MPI_Barrier, Word communicator) {                                                             \
    return meet_after("MPI_Barrier", communicator, [&] { return NEXT(P##MPI_Barrier)(communicator); });      \
  }                                                                                                          \
  HOOK(int, P##MPI_Allreduce, void* in, void* out, int count, Word type, Word operation,                     \
       Word communicator) {                                                                                  \
    return meet_after("MPI_Allreduce", communicator, [&] {                                                   \
      return NEXT(P##MPI_Allreduce)(in, out, count, type, operation, communicator);                          \
    });                                                                                                      \
  }                                                                                                          \
  HOOK(int, P##MPI_File_open, Word communicator, const char* path, Word mode, Word info, MpiFile* file) {    \
    return open_mpi_file(NEXT(P##MPI_File_open), communicator, path, mode, info, file);                      \
  }                                                                                                          \
  HOOK(int, P##MPI_File_close, MpiFile* file) {                                                              \
    const auto call = [&] { return NEXT(P##MPI_File_close)(file); };                                         \
    return change_file("MPI_File_close", file == nullptr ? nullptr : *file, call, true);                     \
  }                                                                                                          \
  HOOK(int, P##MPI_File_sync, MpiFile file) {                                                                \
    return change_file("MPI_File_sync", file, [&] { return NEXT(P##MPI_File_sync)(file); });                 \
  }                                                                                                          \
  HOOK(int, P##MPI_File_set_size, MpiFile file, Word size) {                                                 \
    return change_file("MPI_File_set_size", file, [&] { return NEXT(P##MPI_File_set_size)(file, size); });   \
  }                                                                                                          \
  HOOK(int, P##MPI_File_preallocate, MpiFile file, Word size) {                                              \
    return change_file("MPI_File_preallocate", file,                                                         \
                       [&] { return NEXT(P##MPI_File_preallocate)(file, size); });                           \
  }                                                                                                          \
  IN_STEP(P##MPI_File_write_ordered)                                                                         \
  IN_STEP(P##MPI_File_write_ordered_begin)                                                                   \
  IN_STEP(P##MPI_File_read_ordered)                                                                          \
  IN_STEP(P##MPI_File_read_ordered_begin)                                                                    \
  IN_STEP(P##MPI_File_write_all_begin)                                                                       \
  IN_STEP(P##MPI_File_write_at_all_begin)                                                                    \
  HOOK(int, P##MPI_File_set_atomicity, MpiFile file, int atomic) {                                           \
    return set_atomicity(file, atomic, [&] { return NEXT(P##MPI_File_set_atomicity)(file, atomic); });       \
  }                                                                                                          \
  FILE_TRANSFERS(P, , (MpiFile file, void* cells, int count, Word type, void* status), file, cells, count,   \
                 type, status)                                                                               \
  FILE_TRANSFERS(P, _at, (MpiFile file, Word at, void* cells, int count, Word type, void* status), file, at, \
                 cells, count, type, status)

// None of these has over thirteen arguments. The words that a caller has not given are passed on, and never
// used.
#define SIGNAL_AS(name, when)                                                                             \
  HOOK(int, name, Word a, Word b, Word c, Word d, Word e, Word f, Word g, Word h, Word i, Word j, Word k, \
       Word l, Word m) {                                                                                  \
    if (when) before_signal(#name);                                                                       \
    return NEXT(name)(a, b, c, d, e, f, g, h, i, j, k, l, m);                                             \
  }
#define SIGNAL(name) SIGNAL_AS(MPI_##name, true) SIGNAL_AS(PMPI_##name, true)
// These seldom order ranks, so only a shared file pays for them. A receive ends a synchronous send.
#define RARE_SIGNAL(name) \
  SIGNAL_AS(MPI_##name, has_unposted_writes) SIGNAL_AS(PMPI_##name, has_unposted_writes)

// Fortran's bindings call the names with a P.
MPI_HOOKS()
MPI_HOOKS(P)
SIGNAL(Send)
SIGNAL(Bsend)
SIGNAL(Rsend)
SIGNAL(Ssend)
SIGNAL(Isend)
SIGNAL(Issend)
SIGNAL(Sendrecv)
SIGNAL(Sendrecv_replace)
SIGNAL(Start)
SIGNAL(Startall)
SIGNAL(Bcast)
SIGNAL(Gather)
SIGNAL(Gatherv)
SIGNAL(Scatter)
SIGNAL(Scatterv)
SIGNAL(Allgather)
SIGNAL(Allgatherv)
SIGNAL(Alltoall)
SIGNAL(Alltoallv)
SIGNAL(Reduce)
SIGNAL(Reduce_scatter)
SIGNAL(Scan)
SIGNAL(Exscan)
SIGNAL(Ibarrier)
SIGNAL(Ibcast)
SIGNAL(Iallreduce)
SIGNAL(Win_fence)
RARE_SIGNAL(Ibsend)
RARE_SIGNAL(Irsend)
RARE_SIGNAL(Alltoallw)
RARE_SIGNAL(Reduce_scatter_block)
RARE_SIGNAL(Igather)
RARE_SIGNAL(Igatherv)
RARE_SIGNAL(Iscatter)
RARE_SIGNAL(Iscatterv)
RARE_SIGNAL(Iallgather)
RARE_SIGNAL(Iallgatherv)
RARE_SIGNAL(Ialltoall)
RARE_SIGNAL(Ialltoallv)
RARE_SIGNAL(Ialltoallw)
RARE_SIGNAL(Ireduce)
RARE_SIGNAL(Ireduce_scatter)
RARE_SIGNAL(Ireduce_scatter_block)
RARE_SIGNAL(Iscan)
RARE_SIGNAL(Iexscan)
RARE_SIGNAL(Neighbor_allgather)
RARE_SIGNAL(Neighbor_allgatherv)
RARE_SIGNAL(Neighbor_alltoall)
RARE_SIGNAL(Neighbor_alltoallv)
RARE_SIGNAL(Neighbor_alltoallw)
RARE_SIGNAL(Ineighbor_allgather)
RARE_SIGNAL(Ineighbor_allgatherv)
RARE_SIGNAL(Ineighbor_alltoall)
RARE_SIGNAL(Ineighbor_alltoallv)
RARE_SIGNAL(Ineighbor_alltoallw)
RARE_SIGNAL(Comm_dup)
RARE_SIGNAL(Comm_dup_with_info)
RARE_SIGNAL(Comm_idup)
RARE_SIGNAL(Comm_split)
RARE_SIGNAL(Comm_split_type)
RARE_SIGNAL(Comm_create)
RARE_SIGNAL(Comm_create_group)
RARE_SIGNAL(Cart_create)
RARE_SIGNAL(Cart_sub)
RARE_SIGNAL(Graph_create)
RARE_SIGNAL(Dist_graph_create)
RARE_SIGNAL(Dist_graph_create_adjacent)
RARE_SIGNAL(Intercomm_create)
RARE_SIGNAL(Intercomm_merge)
RARE_SIGNAL(Win_create)
RARE_SIGNAL(Win_create_dynamic)
RARE_SIGNAL(Win_allocate)
RARE_SIGNAL(Win_allocate_shared)
RARE_SIGNAL(Win_free)
RARE_SIGNAL(Win_post)
RARE_SIGNAL(Win_complete)
RARE_SIGNAL(Win_unlock)
RARE_SIGNAL(Win_unlock_all)
RARE_SIGNAL(Win_sync)
RARE_SIGNAL(Put)
RARE_SIGNAL(Rput)
RARE_SIGNAL(Accumulate)
RARE_SIGNAL(Raccumulate)
RARE_SIGNAL(Get_accumulate)
RARE_SIGNAL(Rget_accumulate)
RARE_SIGNAL(Fetch_and_op)
RARE_SIGNAL(Compare_and_swap)
RARE_SIGNAL(Recv)
RARE_SIGNAL(Irecv)
RARE_SIGNAL(Mrecv)
RARE_SIGNAL(Imrecv)
RARE_SIGNAL(Mprobe)
RARE_SIGNAL(Improbe)

}  // namespace cairn::posix
