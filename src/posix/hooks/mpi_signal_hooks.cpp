// The other calls of MPI by which a rank can tell another that it has written.
#include "posix/hooks/mpi_hooks.hpp"
#include "posix/hooks/real_mpi.hpp"

namespace cairn::posix {
namespace {

template <SymbolName Query, class... More>
int ask_about(Word communicator, More... more) {
  static const auto query = reinterpret_cast<int (*)(Word, More..., int*)>(needed_from_mpi(Query.text));
  int answer = 0;
  query(communicator, more..., &answer);
  return answer;
}

bool joins_groups(Word communicator) {
  return ask_about<SymbolName("PMPI_Comm_test_inter")>(communicator) != 0;
}

int members_in(Word communicator) { return ask_about<SymbolName("PMPI_Comm_size")>(communicator); }

int peers_in(Word communicator) {
  return joins_groups(communicator) ? ask_about<SymbolName("PMPI_Comm_remote_size")>(communicator)
                                    : members_in(communicator);
}

/// 0 unless this rank is the root. In both families, MPI_ROOT is below -2 and MPI_PROC_NULL is not.
int peers_of_root(Word root, Word communicator) {
  const int rank = static_cast<int>(root);
  const bool is_root =
      joins_groups(communicator) ? rank < -2 : rank == ask_about<SymbolName("PMPI_Comm_rank")>(communicator);
  return is_root ? peers_in(communicator) : 0;
}

/// MPI_IN_PLACE is 1 in one family, and -1 in the other.
bool is_in_place(Word buffer) { return buffer == 1 || buffer == ~Word{0}; }

/// How many ranks this one hears from in a neighbourhood call, and how many it tells.
std::pair<int, int> neighbours_in(Word communicator) {
  static const int grid = find_in_mpi("MPIR_Dup_fn") == nullptr ? 1 : 2;
  constexpr int distributed_graph = 3;
  std::pair<int, int> counts;
  if (const int kind = ask_about<SymbolName("PMPI_Topo_test")>(communicator); kind == distributed_graph) {
    ask_about<SymbolName("PMPI_Dist_graph_neighbors_count")>(communicator, &counts.first, &counts.second);
  } else if (kind == grid) {
    counts.first = counts.second = 2 * ask_about<SymbolName("PMPI_Cartdim_get")>(communicator);
  } else {
    counts.first = counts.second = ask_about<SymbolName("PMPI_Graph_neighbors_count")>(
        communicator, ask_about<SymbolName("PMPI_Comm_rank")>(communicator));
  }
  return counts;
}

}  // namespace

// None of these has over thirteen arguments. The words that a caller has not given are passed on, and never
// used.
#define SIGNAL_AS(name, C, Next, prepare, ...)                                                               \
  HOOK(int, name##C, Word a, Word b, Word c, Word d, Word e, Word f, Word g, Word h, Word i, Word j, Word k, \
       Word l, Word m) {                                                                                     \
    prepare(#name #C);                                                                                       \
    return Next(name, __VA_ARGS__)(a, b, c, d, e, f, g, h, i, j, k, l, m);                                   \
  }
// The letters after a name are its counts, and give it a hook with _c.
#define SIGNAL_FORMS(name, prepare, ...) \
  SIGNAL_AS(name, , NEXT_SMALL, prepare) __VA_OPT__(SIGNAL_AS(name, _c, NEXT_LARGE, prepare, __VA_ARGS__))
#define SIGNAL_WITH(prepare, name, ...) \
  SIGNAL_FORMS(MPI_##name, prepare, __VA_ARGS__) SIGNAL_FORMS(PMPI_##name, prepare, __VA_ARGS__)
#define SIGNAL(...) SIGNAL_WITH(before_signal, __VA_ARGS__)
// MPI does not let a read count on these, and HDF5 makes them between all its writes. So they post nothing.
#define FILE_SIGNAL(...) SIGNAL_WITH(publish_sizes, __VA_ARGS__)
// The form with _c of a call that takes arrays of counts.
#define ARRAY_SIGNAL_AS(name, count, ...)                                                               \
  HOOK(int, name##_c, Word a, Word b, Word c, Word d, Word e, Word f, Word g, Word h, Word i, Word j) { \
    before_signal(#name "_c");                                                                          \
    static const LargeCall real(#name "_c", #name);                                                     \
    if (real.stands_in()) (__VA_ARGS__);                                                                \
    const auto next = reinterpret_cast<decltype(&cairn_hook_##name##_c)>(real.address_for({count}));    \
    return next(a, b, c, d, e, f, g, h, i, j);                                                          \
  }
#define ARRAY_SIGNAL(name, ...) \
  SIGNAL(name) ARRAY_SIGNAL_AS(MPI_##name, __VA_ARGS__) ARRAY_SIGNAL_AS(PMPI_##name, __VA_ARGS__)
#define ARRAY_SIGNALS(blocking, nonblocking, ...) \
  ARRAY_SIGNAL(blocking, __VA_ARGS__) ARRAY_SIGNAL(nonblocking, __VA_ARGS__)

SIGNAL(Send, b)
SIGNAL(Bsend, b)
SIGNAL(Rsend, b)
SIGNAL(Ssend, b)
SIGNAL(Isend, b)
SIGNAL(Issend, b)
SIGNAL(Sendrecv, b, g)
SIGNAL(Sendrecv_replace, b)
SIGNAL(Start)
SIGNAL(Startall)
SIGNAL(Bcast, b)
SIGNAL(Gather, b, e)
SIGNAL(Scatter, b, e)
SIGNAL(Allgather, b, e)
SIGNAL(Alltoall, b, e)
SIGNAL(Reduce, c)
SIGNAL(Scan, c)
SIGNAL(Exscan, c)
SIGNAL(Ibarrier)
SIGNAL(Ibcast, b)
SIGNAL(Iallreduce, c)
SIGNAL(Win_fence)
SIGNAL(Ibsend, b)
SIGNAL(Irsend, b)
SIGNAL(Reduce_scatter_block, c)
SIGNAL(Igather, b, e)
SIGNAL(Iscatter, b, e)
SIGNAL(Iallgather, b, e)
SIGNAL(Ialltoall, b, e)
SIGNAL(Ireduce, c)
SIGNAL(Ireduce_scatter_block, c)
SIGNAL(Iscan, c)
SIGNAL(Iexscan, c)
SIGNAL(Neighbor_allgather, b, e)
SIGNAL(Neighbor_alltoall, b, e)
SIGNAL(Ineighbor_allgather, b, e)
SIGNAL(Ineighbor_alltoall, b, e)
SIGNAL(Comm_dup)
SIGNAL(Comm_dup_with_info)
SIGNAL(Comm_idup)
SIGNAL(Comm_split)
SIGNAL(Comm_split_type)
SIGNAL(Comm_create)
SIGNAL(Comm_create_group)
SIGNAL(Cart_create)
SIGNAL(Cart_sub)
SIGNAL(Graph_create)
SIGNAL(Dist_graph_create)
SIGNAL(Dist_graph_create_adjacent)
SIGNAL(Intercomm_create)
SIGNAL(Intercomm_merge)
SIGNAL(Win_create, c)
SIGNAL(Win_create_dynamic)
SIGNAL(Win_allocate, b)
SIGNAL(Win_allocate_shared, b)
SIGNAL(Win_free)
SIGNAL(Win_post)
SIGNAL(Win_complete)
SIGNAL(Win_unlock)
SIGNAL(Win_unlock_all)
SIGNAL(Win_sync)
SIGNAL(Put, b, f)
SIGNAL(Rput, b, f)
SIGNAL(Accumulate, b, f)
SIGNAL(Raccumulate, b, f)
SIGNAL(Get_accumulate, b, e, i)
SIGNAL(Rget_accumulate, b, e, i)
SIGNAL(Fetch_and_op)
SIGNAL(Compare_and_swap)
SIGNAL(Recv, b)
SIGNAL(Irecv, b)
SIGNAL(Mrecv, b)
SIGNAL(Imrecv, b)
SIGNAL(Mprobe)
SIGNAL(Improbe)
SIGNAL(Isendrecv, b, g)
SIGNAL(Isendrecv_replace, b)
SIGNAL(Pready)
SIGNAL(Pready_list)
SIGNAL(Pready_range)
SIGNAL(Win_flush)
SIGNAL(Win_flush_all)
SIGNAL(Win_flush_local)
SIGNAL(Win_flush_local_all)
SIGNAL(Win_set_info)
SIGNAL(Comm_set_info)
SIGNAL(Comm_idup_with_info)
SIGNAL(Comm_create_from_group)
SIGNAL(Intercomm_create_from_groups)
SIGNAL(Comm_spawn)
SIGNAL(Comm_spawn_multiple)
SIGNAL(Comm_accept)
SIGNAL(Comm_connect)
SIGNAL(Comm_join)
SIGNAL(Comm_disconnect)
SIGNAL(Publish_name)
SIGNAL(Unpublish_name)
ARRAY_SIGNALS(Gatherv, Igatherv, b, real.narrow(peers_of_root(h, i), {&e, &f}))
ARRAY_SIGNALS(Scatterv, Iscatterv, f, real.narrow(peers_of_root(h, i), {&b, &c}))
ARRAY_SIGNALS(Allgatherv, Iallgatherv, b, real.narrow(peers_in(h), {&e, &f}))
ARRAY_SIGNALS(Alltoallv, Ialltoallv, 0, real.narrow(is_in_place(a) ? 0 : peers_in(i), {&b, &c}),
              real.narrow(peers_in(i), {&f, &g}))
ARRAY_SIGNALS(Alltoallw, Ialltoallw, 0, real.narrow(is_in_place(a) ? 0 : peers_in(i), {&b, &c}),
              real.narrow(peers_in(i), {&f, &g}))
ARRAY_SIGNALS(Reduce_scatter, Ireduce_scatter, 0, real.narrow(members_in(f), {&c}))
ARRAY_SIGNALS(Neighbor_allgatherv, Ineighbor_allgatherv, b, real.narrow(neighbours_in(h).first, {&e, &f}))
ARRAY_SIGNALS(Neighbor_alltoallv, Ineighbor_alltoallv, 0, real.narrow(neighbours_in(i).second, {&b, &c}),
              real.narrow(neighbours_in(i).first, {&f, &g}))
ARRAY_SIGNALS(Neighbor_alltoallw, Ineighbor_alltoallw, 0, real.narrow(neighbours_in(i).second, {&b}),
              real.narrow(neighbours_in(i).first, {&f}))
FILE_SIGNAL(File_set_view)
FILE_SIGNAL(File_set_info)
FILE_SIGNAL(File_seek_shared)
FILE_SIGNAL(File_read_shared, c)
FILE_SIGNAL(File_write_shared, c)
FILE_SIGNAL(File_iread_shared, c)
FILE_SIGNAL(File_iwrite_shared, c)
FILE_SIGNAL(File_iread_all, c)
FILE_SIGNAL(File_iwrite_all, c)
FILE_SIGNAL(File_iread_at_all, d)
FILE_SIGNAL(File_iwrite_at_all, d)
FILE_SIGNAL(File_read_all_begin, c)
FILE_SIGNAL(File_read_at_all_begin, d)

}  // namespace cairn::posix
