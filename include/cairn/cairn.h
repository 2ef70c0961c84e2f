// The C interface of the Cairn client library, for C99 and later. Each call does what its namesake in
// cairn.hpp or array.hpp does, under the same rules for threads; those headers hold the full contracts.
//
// Errors.   A call returns CAIRN_OK or a code, and cairn_error() then says why. Nothing is thrown.
// Handles.  Close each once, in any order: each keeps alive what it needs. Closing NULL does nothing.
//           A call that fails sets the handle or result that it was to return to NULL.
// Results.  Release one that is returned through a `const T**` with cairn_free. What a visitor is shown lasts
//           only until it returns.
// Growth.   A struct that starts with `struct_size` may gain members at its end. Set that to its sizeof, and
//           every member that you do not care about to zero, which means the default; NULL in place of such
//           options means all defaults. A struct that only the library creates may gain members too.
//           All other structs, and all numbers and signatures, are fixed.
// Absence.  Where a call takes `found`, NULL there makes absence the error CAIRN_NOT_FOUND.
#ifndef CAIRN_CAIRN_H
#define CAIRN_CAIRN_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define CAIRN_API __attribute__((visibility("default")))

#ifdef __cplusplus
extern "C" {
#endif

// ---- Errors and results ----

typedef int32_t cairn_code;
enum {
  CAIRN_OK = 0,
  CAIRN_INVALID = 1,          ///< A bad argument or configuration.
  CAIRN_NOT_FOUND = 2,        ///< There surely is no such committed version, run, key or cell.
  CAIRN_ABORTED = 3,          ///< The version was aborted. Write it again with a higher attempt.
  CAIRN_BUFFER_FULL = 4,      ///< The version was aborted for lack of room.
  CAIRN_UNAVAILABLE = 5,      ///< The store did not answer in time. This says nothing about what it holds.
  CAIRN_OUTCOME_UNKNOWN = 6,  ///< Contact was lost during a commit. Ask cairn_outcome later.
  CAIRN_REFUSED = 7,          ///< Out of order, not persisted, another job's run, or not allowed.
  CAIRN_CORRUPT = 8,          ///< Stored bytes failed their checksum and no good copy was found.
  CAIRN_LOST = 9,             ///< The version died with more nodes than parity covers.
  CAIRN_IO = 10,              ///< The operating system reported a failure, or memory ran out.
  CAIRN_STOPPED = 100         ///< A callback stopped the call, by returning anything but 0.
};

/// Why this thread's latest failed call failed. The next failure in this thread overwrites the text.
CAIRN_API const char* cairn_error(void);
/// Makes `message` this thread's cairn_error and returns `code`. For layers on top of this interface.
CAIRN_API cairn_code cairn_fail(cairn_code code, const char* message);
/// Releases a result and all that it points to. NULL does nothing.
CAIRN_API void cairn_free(const void* result);

// ---- Values ----

enum { CAIRN_DIMENSIONS = 8 };  ///< The most that a block or array has.
enum { CAIRN_FOREVER = -1 };    ///< As a `limit_ms`.

typedef int32_t cairn_type;
enum {
  CAIRN_BYTES = 0,
  CAIRN_I8 = 1,
  CAIRN_U8 = 2,
  CAIRN_I16 = 3,
  CAIRN_U16 = 4,
  CAIRN_I32 = 5,
  CAIRN_U32 = 6,
  CAIRN_I64 = 7,
  CAIRN_U64 = 8,
  CAIRN_F32 = 9,
  CAIRN_F64 = 10,
  /// Numbers of other widths are held as bytes, which shapes and strides count. These say which they are.
  CAIRN_F16_BYTES = 11,
  CAIRN_F80_BYTES = 12,  ///< The long double of x86, in 16 bytes.
  CAIRN_F128_BYTES = 13,
  CAIRN_I128_BYTES = 14,
  CAIRN_U128_BYTES = 15,
  CAIRN_F16 = 16,
  CAIRN_C64 = 17,   ///< A complex number of two floats.
  CAIRN_C128 = 18,  ///< Of two doubles.
  CAIRN_BOOL = 19,
  /// Only of memory: numbers of none of these types. They go only with blocks of bytes.
  CAIRN_OTHER = -1
};

typedef int32_t cairn_state;
enum {
  CAIRN_STATE_OPEN = 0,
  CAIRN_STATE_FINISHED = 1,
  CAIRN_STATE_COMMITTED = 2,
  CAIRN_STATE_PERSISTED = 3,
  CAIRN_STATE_ABORTED = 4,
  CAIRN_STATE_LOST = 5,
  CAIRN_STATE_PRUNED = 6
};

/// Which dimension varies fastest in memory: the last, or the first.
typedef int32_t cairn_order;
enum { CAIRN_ORDER_C = 0, CAIRN_ORDER_FORTRAN = 1 };

/// How a block's bytes are to be read. The last dimension varies fastest. No dimensions mean a flat list.
typedef struct cairn_layout {
  cairn_type type;
  uint32_t dimensions;
  uint64_t shape[CAIRN_DIMENSIONS];
} cairn_layout;

/// A block's elements where they need not be adjacent, as in the interior of a field with ghost cells. They
/// are taken with the last dimension varying fastest. No dimensions mean one element. At most
/// CAIRN_DIMENSIONS of them may have a stride that does not follow from the next one's.
typedef struct cairn_section {
  void* data;  ///< The first element. A put only reads.
  cairn_type type;
  uint32_t dimensions;  ///< With more than CAIRN_DIMENSIONS, the block is a flat list.
  const int64_t* shape;
  const int64_t* strides;  ///< Bytes to the next element in each dimension; may be negative. NULL: dense.
} cairn_section;

/// The cells of an array from `start` to `start + count - 1`.
typedef struct cairn_box {
  uint32_t dimensions;
  int64_t start[CAIRN_DIMENSIONS];
  int64_t count[CAIRN_DIMENSIONS];
} cairn_box;

/// Where the cells of a box are in memory. `data` is a dense allocation in this `order`, of the larger box
/// `held` or, if that is NULL, of the box itself. With `strides`, it is the cell at the box's start instead.
typedef struct cairn_cells {
  void* data;  ///< A put only reads.
  cairn_type type;
  cairn_order order;
  const cairn_box* held;
  const int64_t* strides;  ///< Bytes to the next cell in each dimension; may be negative.
} cairn_cells;

typedef int32_t cairn_direction;
enum { CAIRN_TO_HOST = 0, CAIRN_TO_DEVICE = 1 };
/// Copies between a device's memory and the library's, and returns 0 once that is complete. See device.hpp.
typedef int cairn_device_copy(void* to, const void* from, size_t size, cairn_direction direction, void* user);

typedef struct cairn_attribute {
  const char* name;
  const char* value;
} cairn_attribute;

/// How a version's time went. Moments are since 1970 on the coordinator's clock, and 0 until they come.
typedef struct cairn_version_times {
  int64_t opened_ms;
  int64_t arrived_ms;   ///< Its last rank began.
  int64_t finished_ms;  ///< Its last rank's shards were durable.
  int64_t decided_ms;   ///< It committed or was aborted.
  int64_t persisted_ms;
  int64_t room_wait_ms;  ///< How long it was held back for room, in all.
  int64_t last_rank;     ///< To finish. -1 if that is not known.
  const char* last_host;
} cairn_version_times;

typedef struct cairn_version_info {
  uint64_t version;
  cairn_state state;
  bool buffered;  ///< Wholly in the buffer. Filled in only by cairn_list_versions.
  bool unfit;
  bool pinned;
  uint64_t bytes;
  uint64_t stored_bytes;
  uint64_t blocks;
  uint32_t ranks;
  uint32_t attempt;
  const char* job;
  const char* reason;  ///< Why it was aborted or lost, or which ranks an open version waits for.
  size_t attribute_count;
  const cairn_attribute* attributes;  ///< Sorted by name.
  const int64_t* step;                ///< NULL if it has none, as are the next two.
  const double* time;
  const uint64_t* base;
  const cairn_version_times* times;
  const uint64_t* parent;  ///< The version that it continues, or NULL.
  bool abandoned;          ///< The run has gone back: the newest version does not descend from it.
} cairn_version_info;

typedef struct cairn_store cairn_store;
typedef struct cairn_run cairn_run;
typedef struct cairn_transaction cairn_transaction;
typedef struct cairn_version cairn_version;
typedef struct cairn_queue cairn_queue;
typedef struct cairn_array cairn_array;

// ---- Connecting ----

/// How hard to compress: as the links allow, or always with the fastest codec, or with the strongest.
enum { CAIRN_EFFORT_AUTO = 0, CAIRN_EFFORT_FAST = 1, CAIRN_EFFORT_BEST = 2 };

typedef struct cairn_store_options {
  size_t struct_size;
  const char* config;   ///< The path of client.toml. By default, $CAIRN_CONFIG.
  const char* archive;  ///< Reads straight from this archive, with no cluster.
  int64_t timeout_ms;   ///< How long a call keeps trying while the store does not answer. By default, 60 s.
  size_t memory_bytes;  ///< For data on its way in or out. By default, 64 MiB.
  uint32_t threads;     ///< That share the compression of a large block. By default, 1.
  uint32_t no_compression;
  uint64_t effort;  ///< By default, CAIRN_EFFORT_AUTO.
} cairn_store_options;

CAIRN_API cairn_code cairn_connect(const cairn_store_options* options, cairn_store** store);
CAIRN_API void cairn_close_store(cairn_store* store);

/// After a begin or restart, the job counts as a live writer of the run until the handle is closed.
CAIRN_API cairn_code cairn_open_run(const cairn_store* store, const char* name, cairn_run** run);
CAIRN_API void cairn_close_run(cairn_run* run);

/// One rank of one job. <cairn/mpi.h> fills it in from a communicator.
typedef struct cairn_participant {
  size_t struct_size;
  uint32_t rank;
  uint32_t ranks;      ///< By default 1, but CAIRN_INVALID in one of several processes of a launcher.
  const char* job;     ///< Required with several ranks: the same in all, and new for each launch.
  uint32_t attempt;    ///< Raise it to write an aborted ID again.
  uint32_t take_over;  ///< Claims the run even while another job has a live writer.
} cairn_participant;

/// Copies rank 0's `bytes` to all other ranks.
typedef int cairn_broadcast(char* bytes, int size, void* user);
/// Gives all ranks one job token, which lasts as long as the process. Rank 0 offers the first token that its
/// process has had, or else a random one. So a launch keeps one token, if its first call includes all ranks.
CAIRN_API cairn_code cairn_agree_on_job(uint32_t rank, cairn_broadcast* broadcast, void* user,
                                        const char** job);
/// For when MPI_COMM_WORLD has one rank. Fails if the launcher started several, as another MPI's would.
CAIRN_API cairn_code cairn_check_world_of_one(void);

// ---- Writing ----

/// How a save follows the run's restart point. See docs/guides/going-back.md.
typedef int64_t cairn_history_mode;
enum {
  CAIRN_HISTORY_CHECK = 0,   ///< Its job has saved or read that version, and its step is no lower.
  CAIRN_HISTORY_TRUST = 1,   ///< The job has that state by other means.
  CAIRN_HISTORY_BRANCH = 2,  ///< It goes back to what it restarted from, or to `from`.
  CAIRN_HISTORY_AFRESH = 3   ///< It continues nothing, and abandons all versions.
};

typedef struct cairn_write_options {
  size_t struct_size;
  const int64_t* step;  ///< Ranks that give one must agree. Of each attribute, the lowest rank's is kept.
  const double* time;
  const uint64_t* base;  ///< The version whose blocks and boxes this one has unless it puts or erases them.
  size_t attribute_count;
  const cairn_attribute* attributes;
  int64_t deadline_ms;   ///< How long any rank may go without progress. By default, 60 s.
  int64_t room_wait_ms;  ///< How long the version may wait for room. By default, an hour.
  uint64_t refuse_when_full;
  size_t agreed_count;
  /// Two ranks that give one name different values abort the version. These are not stored.
  const cairn_attribute* agreed;
  cairn_history_mode history;
  /// Without it, a version with no bytes on any rank is aborted if the newest fit one has some.
  uint64_t allow_empty;
  /// Above 0, unchanged blocks refer to the bytes of up to this many of the job's last versions.
  uint64_t reuse;
  const uint64_t* from;  ///< The version that this one continues, whatever its job has saved or read.
} cairn_write_options;

typedef struct cairn_write_stats {
  size_t struct_size;
  uint64_t bytes;          ///< What this rank put.
  uint64_t stored_bytes;   ///< The same after compression, without parity.
  int64_t room_wait_ns;    ///< Time that this rank was held back for room.
  int64_t finished_ns;     ///< When all of this rank's shards were durable, since 1970.
  uint64_t spooled_bytes;  ///< What passed through the spool's disk.
  int64_t blocked_ns;      ///< After cairn_commit_async: for how long the begin and the puts had to wait.
  char blocked_by[256];    ///< The main reason, if they did.
  uint64_t reused_bytes;   ///< What this rank put and did not have to send.
} cairn_write_stats;

/// Begins the job's next version, under an ID that the store gives to all its ranks.
/// Several ranks must give the step. Gives CAIRN_REFUSED if a step does not continue the restart point.
CAIRN_API cairn_code cairn_begin_next(const cairn_run* run, const cairn_participant* me,
                                      const cairn_write_options* options, cairn_transaction** transaction);
CAIRN_API cairn_code cairn_transaction_id(cairn_transaction* transaction, uint64_t* id);
/// Begins a version under an ID of the caller's.
CAIRN_API cairn_code cairn_begin(const cairn_run* run, uint64_t version, const cairn_participant* me,
                                 const cairn_write_options* options, cairn_transaction** transaction);
/// Before a commit, this aborts the version. After cairn_commit_async, the commit goes on while any handle of
/// the store is open, unless it borrows memory.
CAIRN_API void cairn_close_transaction(cairn_transaction* transaction);

/// The memory is reusable on return. A block of numbers gets their type, and the put fails if the layout,
/// which may be NULL, states another. This, the next and cairn_get are also macros, which see that type.
CAIRN_API cairn_code cairn_put(cairn_transaction* transaction, const char* key, const void* data, size_t size,
                               const cairn_layout* layout);
/// Copies nothing. The memory must stay unchanged until the commit has ended or cairn_abort has returned.
CAIRN_API cairn_code cairn_put_borrowed(cairn_transaction* transaction, const char* key, const void* data,
                                        size_t size, const cairn_layout* layout);
/// The same two, from memory of this type.
CAIRN_API cairn_code cairn_put_as(cairn_transaction* transaction, const char* key, cairn_type type,
                                  const void* data, size_t size, const cairn_layout* layout, bool borrow);
/// Gathers the elements straight into the library's buffers. With `borrow`, a dense section is borrowed.
CAIRN_API cairn_code cairn_put_section(cairn_transaction* transaction, const char* key,
                                       const cairn_section* section, bool borrow);
/// Fills up to `capacity` bytes and stores how many; 0 ends the block. Stopping aborts the version.
typedef int cairn_source(void* into, size_t capacity, size_t* filled, void* user);
CAIRN_API cairn_code cairn_put_stream(cairn_transaction* transaction, const char* key, cairn_source* source,
                                      void* user, const cairn_layout* layout);
/// Puts one box of an array. The memory is reusable on return. Boxes that overlap abort the version.
CAIRN_API cairn_code cairn_put_box(cairn_transaction* transaction, const char* array, const cairn_box* box,
                                   const cairn_cells* cells);
/// The memory of the puts that follow is reached only through `copy`. With NULL, it is the host's again. A
/// copy that fails aborts the version.
CAIRN_API cairn_code cairn_set_device(cairn_transaction* transaction, cairn_device_copy* copy, void* user);

/// These leave out what the base has: a block, the box that is exactly this one, or all boxes of an array.
CAIRN_API cairn_code cairn_erase(cairn_transaction* transaction, const char* key);
CAIRN_API cairn_code cairn_erase_box(cairn_transaction* transaction, const char* array, const cairn_box* box);
CAIRN_API cairn_code cairn_erase_array(cairn_transaction* transaction, const char* array);

/// Counts as progress, for a rank that works for longer than the deadline without putting anything. Fails as
/// a put would if the version has been aborted.
CAIRN_API cairn_code cairn_advance(cairn_transaction* transaction);

/// Starts the commit and returns at once. cairn_commit then waits for it.
CAIRN_API cairn_code cairn_commit_async(cairn_transaction* transaction);
/// Whether cairn_commit would now return at once, after waiting up to `limit_ms` for that.
CAIRN_API cairn_code cairn_commit_ready(const cairn_transaction* transaction, int64_t limit_ms, bool* ready);
/// Returns when every rank has finished and the version is saved.
CAIRN_API cairn_code cairn_commit(cairn_transaction* transaction);
/// Aborts the version for all ranks. The reason may be NULL or empty.
CAIRN_API cairn_code cairn_abort(cairn_transaction* transaction, const char* reason);
CAIRN_API cairn_code cairn_stats(const cairn_transaction* transaction, cairn_write_stats* stats);

// ---- Reading blocks ----

/// Claims the run and opens its restart point, the same for all ranks. Succeeds with NULL if there
/// surely is no version. All ranks must call it at once. Gives CAIRN_REFUSED if some do not come within the
/// store's timeout, or if the run has versions but no restart point.
CAIRN_API cairn_code cairn_restart(const cairn_run* run, const cairn_participant* me,
                                   cairn_version** version);
/// The same, but it claims and aborts nothing. Prunes spare the version while it is open.
CAIRN_API cairn_code cairn_peek(const cairn_run* run, const cairn_participant* me, cairn_version** version);
CAIRN_API cairn_code cairn_open_version(const cairn_run* run, uint64_t id, cairn_version** version);
/// A further handle, whose reads reach the caller's memory only through `copy`, as do those of its arrays.
CAIRN_API cairn_code cairn_on_device(const cairn_version* version, cairn_device_copy* copy, void* user,
                                     cairn_version** on_device);
CAIRN_API void cairn_close_version(cairn_version* version);
/// Lasts as long as the handle. NULL for NULL.
CAIRN_API const cairn_version_info* cairn_describe_version(const cairn_version* version);

/// `size` and `layout` may be NULL.
CAIRN_API cairn_code cairn_stat(const cairn_version* version, const char* key, uint64_t* size,
                                cairn_layout* layout, bool* found);
typedef int cairn_block_visitor(const char* key, uint64_t size, const cairn_layout* layout, void* user);
/// Visits the blocks whose keys start with `prefix` (all, if it is NULL), in byte order, in bounded memory.
CAIRN_API cairn_code cairn_list_blocks(const cairn_version* version, const char* prefix,
                                       cairn_block_visitor* visit, void* user);

/// Into numbers, it fails if the block has another type. Bytes go with any type, and integers with those of
/// their width if the values fit.
CAIRN_API cairn_code cairn_get(const cairn_version* version, const char* key, uint64_t offset, void* into,
                               size_t size);
/// The same into memory of this type.
CAIRN_API cairn_code cairn_get_as(const cairn_version* version, const char* key, uint64_t offset,
                                  cairn_type type, void* into, size_t size);

typedef struct cairn_read_request {
  const char* key;
  uint64_t offset;
  void* into;
  size_t size;
} cairn_read_request;
/// Does all reads at once, into memory of this type, fetching each frame one time. Much faster than a loop
/// over cairn_get in no order.
CAIRN_API cairn_code cairn_get_many_as(const cairn_version* version, cairn_type type,
                                       const cairn_read_request* requests, size_t count);
/// The same with CAIRN_OTHER: as it cannot see the memory's type, it fails for a block of numbers.
CAIRN_API cairn_code cairn_get_many(const cairn_version* version, const cairn_read_request* requests,
                                    size_t count);

typedef struct cairn_section_request {
  const char* key;
  uint64_t offset;  ///< In bytes. For a section that is not dense, it must fall between elements.
  cairn_section into;
  /// Fails unless the read ends where the block ends, or if all of a block is read into as many dimensions
  /// with other extents.
  bool whole;
} cairn_section_request;
/// Like cairn_get_many_as, with a type and strides for each read.
CAIRN_API cairn_code cairn_get_sections(const cairn_version* version, const cairn_section_request* requests,
                                        size_t count);

/// A queue of gets that cairn_queue_wait does all at once. Only that touches their memory, or finds fault
/// with their keys, sizes and types. One thread at a time may use it.
CAIRN_API cairn_code cairn_open_queue(const cairn_version* version, cairn_queue** queue);
/// As for cairn_get_as. The macro cairn_queue_get takes no type, like cairn_get.
CAIRN_API cairn_code cairn_queue_get_as(cairn_queue* queue, const char* key, uint64_t offset, cairn_type type,
                                        void* into, size_t size);
/// Does the gets, and empties the queue. If it fails, they stay for another wait, unless a get starts a new
/// list.
CAIRN_API cairn_code cairn_queue_wait(cairn_queue* queue);
/// If nobody has waited for its gets, they are dropped, and standard error says so.
CAIRN_API void cairn_close_queue(cairn_queue* queue);

typedef int cairn_sink(const void* data, size_t size, void* user);
/// Passes a range to `sink` in order, in bounded memory. A NULL `size` means up to the block's end.
CAIRN_API cairn_code cairn_stream(const cairn_version* version, const char* key, uint64_t offset,
                                  const uint64_t* size, cairn_sink* sink, void* user);

// ---- Reading arrays ----

typedef struct cairn_array_info {
  const char* name;
  cairn_type type;
  cairn_order order;  ///< In which its boxes lie, if they agree. Reading into the same is fastest.
  cairn_box bounds;   ///< The least box that holds all that were put.
} cairn_array_info;

typedef int cairn_array_visitor(const cairn_array_info* array, void* user);
CAIRN_API cairn_code cairn_list_arrays(const cairn_version* version, const char* prefix,
                                       cairn_array_visitor* visit, void* user);
CAIRN_API cairn_code cairn_open_array(const cairn_version* version, const char* name, cairn_array** array);
CAIRN_API void cairn_close_array(cairn_array* array);
/// Lasts as long as the handle. NULL for NULL.
CAIRN_API const cairn_array_info* cairn_describe_array(const cairn_array* array);

typedef int cairn_box_visitor(const cairn_box* box, void* user);
/// Visits the boxes as they were put: those that meet `region`, or all if it is NULL.
CAIRN_API cairn_code cairn_list_boxes(const cairn_array* array, const cairn_box* region,
                                      cairn_box_visitor* visit, void* user);

/// The parts of regions that no box covers. Their memory is left alone.
typedef struct cairn_gaps {
  size_t count;
  const cairn_box* boxes;
  const size_t* requests;  ///< For each, the index of its request.
} cairn_gaps;

typedef struct cairn_region_request {
  cairn_box region;
  cairn_cells into;
} cairn_region_request;

/// With NULL for `gaps`, a cell that no box covers is the error CAIRN_NOT_FOUND.
CAIRN_API cairn_code cairn_read(const cairn_array* array, const cairn_box* region, const cairn_cells* into,
                                const cairn_gaps** gaps);
CAIRN_API cairn_code cairn_read_many(const cairn_array* array, const cairn_region_request* requests,
                                     size_t count, const cairn_gaps** gaps);

/// A cell in one version.
typedef struct cairn_sample {
  const cairn_version_info* version;
  bool covered;  ///< False if that version has no such array, or no box with the cell.
  cairn_type type;
  const void* cell;  ///< Of that type.
  double value;      ///< The same, converted. Of a complex number, the real part.
} cairn_sample;

typedef struct cairn_sample_list {
  size_t count;
  const cairn_sample* const* samples;
} cairn_sample_list;

/// The cell at `at` in each committed version from `first` to `last` that is not abandoned, in ID order.
/// Gives CAIRN_NOT_FOUND if there are such versions and none has the array.
CAIRN_API cairn_code cairn_history(const cairn_run* run, const char* array, uint32_t dimensions,
                                   const int64_t* at, uint64_t first, uint64_t last,
                                   const cairn_sample_list** history);

/// The cells of some regions in many versions.
typedef struct cairn_series {
  size_t count;
  const cairn_version_info* const* versions;
  size_t cells;  ///< In each version. The regions follow each other, and each is dense.
  cairn_type type;
  const void* values;  ///< Those of the first version, then those of the next.
  /// For each value. False, and the value 0, if that version has no such array, or no box with the cell.
  const bool* covered;
} cairn_series;

/// Like cairn_history, for many cells or regions at once, each of which is given in `order`. Gives
/// CAIRN_INVALID if the array's type differs between those versions.
CAIRN_API cairn_code cairn_history_many(const cairn_run* run, const char* array, const cairn_box* regions,
                                        size_t count, cairn_order order, uint64_t first, uint64_t last,
                                        const cairn_series** series);
/// Converts all `count` times `cells` values, and of complex ones the real parts.
CAIRN_API cairn_code cairn_series_as_doubles(const cairn_series* series, double* values);

// ---- A run's versions ----

CAIRN_API cairn_code cairn_newest(const cairn_run* run, uint64_t* id, bool* found);
CAIRN_API cairn_code cairn_newest_fit(const cairn_run* run, uint64_t* id, bool* found);
/// The newest fit version with that step that is not abandoned.
CAIRN_API cairn_code cairn_at_step(const cairn_run* run, int64_t step, uint64_t* id, bool* found);
/// The lowest committed version above `after` (any, if that is NULL). Not found if `limit_ms` passed first.
CAIRN_API cairn_code cairn_wait_next(const cairn_run* run, const uint64_t* after, int64_t limit_ms,
                                     uint64_t* id, bool* found);

typedef struct cairn_version_list {
  size_t count;
  const cairn_version_info* const* versions;
} cairn_version_list;
/// Every ID's latest attempt, in ID order.
CAIRN_API cairn_code cairn_list_versions(const cairn_run* run, const cairn_version_list** list);

/// How a job's attempt ended. NULL means this store's own job, and the latest attempt.
CAIRN_API cairn_code cairn_outcome(const cairn_run* run, uint64_t id, const char* job,
                                   const uint32_t* attempt, const cairn_version_info** info);
CAIRN_API cairn_code cairn_abort_version(const cairn_run* run, uint64_t id, const char* reason);
CAIRN_API cairn_code cairn_mark_unfit(const cairn_run* run, uint64_t id, bool unfit);
CAIRN_API cairn_code cairn_mark_pinned(const cairn_run* run, uint64_t id, bool pinned);

/// Waits up to `limit_ms`. With NULL for `persisted`, running out of time is the error CAIRN_UNAVAILABLE.
CAIRN_API cairn_code cairn_persist(const cairn_run* run, uint64_t id, int64_t limit_ms, bool* persisted);
/// The same, and the version goes ahead of the run's older ones.
CAIRN_API cairn_code cairn_persist_first(const cairn_run* run, uint64_t id, int64_t limit_ms,
                                         bool* persisted);
CAIRN_API cairn_code cairn_evict(const cairn_run* run, uint64_t id);
CAIRN_API cairn_code cairn_stage(const cairn_run* run, uint64_t id);

typedef struct cairn_verify_report {
  size_t struct_size;
  uint64_t segments;
  uint64_t bad_shards;
  uint64_t bad_archive_segments;
  uint64_t unreadable_segments;
} cairn_verify_report;
CAIRN_API cairn_code cairn_verify(const cairn_run* run, uint64_t id, cairn_verify_report* report);

/// Which versions a prune keeps, beside the newest, the newest fit, the pinned and the unpersisted.
typedef struct cairn_retention {
  size_t struct_size;
  uint64_t keep_last;      ///< The newest this many fit ones, and the unfit among or after them.
  uint64_t keep_every;     ///< Those whose step, or ID if they have no step, is a multiple of this.
  int64_t keep_within_ms;  ///< Those that committed less than this long ago.
} cairn_retention;

typedef struct cairn_prune_report {
  size_t pruned_count;
  const uint64_t* pruned;
  size_t spared_count;
  const uint64_t* spared;  ///< Kept although the rule does not keep them.
  const char* const* spared_reasons;
} cairn_prune_report;

/// `report` may be NULL.
CAIRN_API cairn_code cairn_prune(const cairn_run* run, const cairn_retention* rule, bool dry_run,
                                 const cairn_prune_report** report);
/// Has the cluster prune the run by this rule from now on. NULL ends that.
CAIRN_API cairn_code cairn_set_retention(const cairn_run* run, const cairn_retention* rule);
CAIRN_API cairn_code cairn_get_retention(const cairn_run* run, cairn_retention* rule, bool* found);

/// Lets the drain skip a version that a newer fit one has superseded before its upload began.
typedef struct cairn_drain_rule {
  size_t struct_size;
  uint64_t every;  ///< It skips none whose step, or ID if it has no step, is a multiple of this.
} cairn_drain_rule;
/// With NULL, all versions are persisted.
CAIRN_API cairn_code cairn_set_drain_rule(const cairn_run* run, const cairn_drain_rule* rule);
CAIRN_API cairn_code cairn_get_drain_rule(const cairn_run* run, cairn_drain_rule* rule, bool* found);

typedef struct cairn_advice {
  size_t struct_size;
  bool fits;            ///< False if it would be refused however long it waited.
  bool must_wait;       ///< For room.
  int64_t wait_ms;      ///< At the drain's recent rate. -1 if it does not fit, or nothing has drained lately.
  uint64_t free_bytes;  ///< The largest version that would not wait.
} cairn_advice;
/// Whether a version of this many bytes, from all ranks together, would now have to wait for room.
CAIRN_API cairn_code cairn_advise(const cairn_run* run, uint64_t bytes, cairn_advice* advice);

// ---- The cluster ----

typedef struct cairn_name_list {
  size_t count;
  const char* const* names;
} cairn_name_list;
CAIRN_API cairn_code cairn_list_runs(const cairn_store* store, const cairn_name_list** list);

typedef struct cairn_node_status {
  uint32_t node;
  bool reachable;
  bool serving;
  bool needs_operator;  ///< The problem will not pass by itself.
  bool catalog_member;
  const char* address;
  const char* problem;  ///< Why it is not serving.
  uint64_t capacity_bytes;
  uint64_t used_bytes;
  uint64_t unpersisted_bytes;
  uint64_t archive_bytes_read;
  uint64_t archive_bytes_written;
  uint64_t archive_reads;
  const char* page;            ///< The address of its status page. Empty if it has none.
  cairn_name_list lost_disks;  ///< Why each failed. It serves on with the others.
  const char* host;
  const char* rack;
  bool leaving;
  bool needs_recovery;  ///< It needs an operator, and the cure is cairn_recover.
} cairn_node_status;

typedef struct cairn_cluster_status {
  bool healthy;
  const uint32_t* coordinator;  ///< NULL if none is known.
  size_t node_count;
  const cairn_node_status* const* nodes;
  cairn_name_list problems;
  uint64_t open_versions;
  uint64_t unpersisted_versions;
  uint64_t drain_backlog_bytes;
  uint64_t versions_awaiting_repair;
  const char* survives;     ///< The loss of any one "node", "host" or "rack". Empty if that is not assured.
  cairn_name_list changes;  ///< Nodes that are being retired or replaced, and what each waits for.
  uint32_t parity;          ///< Of new versions. 0 with no coordinator.
} cairn_cluster_status;
CAIRN_API cairn_code cairn_status(const cairn_store* store, const cairn_cluster_status** status);

typedef struct cairn_recover_report {
  bool rebuilt_catalog;
  uint64_t kept_versions;
  size_t lost_count;
  const char* const* lost_runs;
  const uint64_t* lost_versions;
  const char* log_gap;  ///< Describes the entries that the archive's log lacked. Empty if none.
  const char* unknown;  ///< If not empty, more may be gone than is listed, and this says what.
} cairn_recover_report;
/// Accepts a loss beyond what the buffer survives, and continues from what is left and the archive.
CAIRN_API cairn_code cairn_recover(const cairn_store* store, const cairn_recover_report** report);

#ifdef __cplusplus
}
#endif

#include <cairn/typed.h>

#endif
