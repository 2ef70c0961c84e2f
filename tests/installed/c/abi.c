// What programs that are already built rely on, on 64-bit systems. It compiles only if the header still
// agrees, and the library must export exactly these functions. Add to it; never change what is here.
#include <cairn/cairn.h>

// These are functions too.
#undef cairn_put
#undef cairn_put_borrowed
#undef cairn_get

_Static_assert(CAIRN_OTHER == -1, "");
_Static_assert(CAIRN_F16 == 16 && CAIRN_C64 == 17 && CAIRN_C128 == 18 && CAIRN_BOOL == 19, "types");
_Static_assert(CAIRN_F16_BYTES == 11 && CAIRN_F80_BYTES == 12 && CAIRN_F128_BYTES == 13 &&
                   CAIRN_I128_BYTES == 14 && CAIRN_U128_BYTES == 15,
               "");

#define AT(member, offset, size) (offsetof(T, member) == (offset) && sizeof(((T*)0)->member) == (size))

// NOLINTBEGIN(bugprone-sizeof-expression)
#define T cairn_layout
_Static_assert(AT(type, 0, 4) && AT(dimensions, 4, 4) && AT(shape, 8, 64) && sizeof(T) == 72, "");
#undef T
#define T cairn_section
_Static_assert(AT(data, 0, 8) && AT(type, 8, 4) && AT(dimensions, 12, 4) && AT(shape, 16, 8) &&
                   AT(strides, 24, 8) && sizeof(T) == 32,
               "");
#undef T
#define T cairn_box
_Static_assert(AT(dimensions, 0, 4) && AT(start, 8, 64) && AT(count, 72, 64) && sizeof(T) == 136, "");
#undef T
#define T cairn_cells
_Static_assert(AT(data, 0, 8) && AT(type, 8, 4) && AT(order, 12, 4) && AT(held, 16, 8) &&
                   AT(strides, 24, 8) && sizeof(T) == 32,
               "");
#undef T
#define T cairn_attribute
_Static_assert(AT(name, 0, 8) && AT(value, 8, 8) && sizeof(T) == 16, "");
#undef T
#define T cairn_version_times
_Static_assert(AT(opened_ms, 0, 8) && AT(arrived_ms, 8, 8) && AT(finished_ms, 16, 8) &&
                   AT(decided_ms, 24, 8) && AT(persisted_ms, 32, 8) && AT(room_wait_ms, 40, 8) &&
                   AT(last_rank, 48, 8) && AT(last_host, 56, 8),
               "");
#undef T
#define T cairn_version_info
_Static_assert(AT(version, 0, 8) && AT(state, 8, 4) && AT(buffered, 12, 1) && AT(unfit, 13, 1) &&
                   AT(pinned, 14, 1) && AT(bytes, 16, 8) && AT(stored_bytes, 24, 8) && AT(blocks, 32, 8) &&
                   AT(ranks, 40, 4) && AT(attempt, 44, 4) && AT(job, 48, 8) && AT(reason, 56, 8) &&
                   AT(attribute_count, 64, 8) && AT(attributes, 72, 8) && AT(step, 80, 8) &&
                   AT(time, 88, 8) && AT(base, 96, 8) && AT(times, 104, 8) && AT(parent, 112, 8) &&
                   AT(abandoned, 120, 1),
               "");
#undef T
#define T cairn_store_options
_Static_assert(AT(struct_size, 0, 8) && AT(config, 8, 8) && AT(archive, 16, 8) && AT(timeout_ms, 24, 8) &&
                   AT(memory_bytes, 32, 8) && AT(threads, 40, 4) && AT(no_compression, 44, 4) &&
                   AT(effort, 48, 8),
               "");
#undef T
#define T cairn_participant
_Static_assert(AT(struct_size, 0, 8) && AT(rank, 8, 4) && AT(ranks, 12, 4) && AT(job, 16, 8) &&
                   AT(attempt, 24, 4) && AT(take_over, 28, 4),
               "");
#undef T
#define T cairn_write_options
_Static_assert(AT(struct_size, 0, 8) && AT(step, 8, 8) && AT(time, 16, 8) && AT(base, 24, 8) &&
                   AT(attribute_count, 32, 8) && AT(attributes, 40, 8) && AT(deadline_ms, 48, 8) &&
                   AT(room_wait_ms, 56, 8) && AT(refuse_when_full, 64, 8) && AT(agreed_count, 72, 8) &&
                   AT(agreed, 80, 8) && AT(history, 88, 8) && AT(allow_empty, 96, 8) && AT(reuse, 104, 8) &&
                   AT(from, 112, 8),
               "");
_Static_assert(CAIRN_TO_HOST == 0 && CAIRN_TO_DEVICE == 1, "");
_Static_assert(CAIRN_HISTORY_CHECK == 0 && CAIRN_HISTORY_TRUST == 1 && CAIRN_HISTORY_BRANCH == 2 &&
                   CAIRN_HISTORY_AFRESH == 3,
               "");
#undef T
#define T cairn_write_stats
_Static_assert(AT(struct_size, 0, 8) && AT(bytes, 8, 8) && AT(stored_bytes, 16, 8) &&
                   AT(room_wait_ns, 24, 8) && AT(finished_ns, 32, 8) && AT(spooled_bytes, 40, 8) &&
                   AT(blocked_ns, 48, 8) && AT(blocked_by, 56, 256) && AT(reused_bytes, 312, 8),
               "");
#undef T
#define T cairn_read_request
_Static_assert(AT(key, 0, 8) && AT(offset, 8, 8) && AT(into, 16, 8) && AT(size, 24, 8) && sizeof(T) == 32,
               "");
#undef T
#define T cairn_section_request
_Static_assert(AT(key, 0, 8) && AT(offset, 8, 8) && AT(into, 16, 32) && AT(whole, 48, 1) && sizeof(T) == 56,
               "");
#undef T
#define T cairn_array_info
_Static_assert(AT(name, 0, 8) && AT(type, 8, 4) && AT(order, 12, 4) && AT(bounds, 16, 136), "");
#undef T
#define T cairn_gaps
_Static_assert(AT(count, 0, 8) && AT(boxes, 8, 8) && AT(requests, 16, 8), "");
#undef T
#define T cairn_region_request
_Static_assert(AT(region, 0, 136) && AT(into, 136, 32) && sizeof(T) == 168, "");
#undef T
#define T cairn_sample
_Static_assert(AT(version, 0, 8) && AT(covered, 8, 1) && AT(type, 12, 4) && AT(cell, 16, 8) &&
                   AT(value, 24, 8),
               "");
#undef T
#define T cairn_series
_Static_assert(AT(count, 0, 8) && AT(versions, 8, 8) && AT(cells, 16, 8) && AT(type, 24, 4) &&
                   AT(values, 32, 8) && AT(covered, 40, 8),
               "");
#undef T
#define T cairn_sample_list
_Static_assert(AT(count, 0, 8) && AT(samples, 8, 8), "");
#undef T
#define T cairn_version_list
_Static_assert(AT(count, 0, 8) && AT(versions, 8, 8), "");
#undef T
#define T cairn_verify_report
_Static_assert(AT(struct_size, 0, 8) && AT(segments, 8, 8) && AT(bad_shards, 16, 8) &&
                   AT(bad_archive_segments, 24, 8) && AT(unreadable_segments, 32, 8),
               "");
#undef T
#define T cairn_retention
_Static_assert(AT(struct_size, 0, 8) && AT(keep_last, 8, 8) && AT(keep_every, 16, 8) &&
                   AT(keep_within_ms, 24, 8),
               "");
#undef T
#define T cairn_drain_rule
_Static_assert(AT(struct_size, 0, 8) && AT(every, 8, 8), "");
#undef T
#define T cairn_prune_report
_Static_assert(AT(pruned_count, 0, 8) && AT(pruned, 8, 8) && AT(spared_count, 16, 8) && AT(spared, 24, 8) &&
                   AT(spared_reasons, 32, 8),
               "");
#undef T
#define T cairn_advice
_Static_assert(AT(struct_size, 0, 8) && AT(fits, 8, 1) && AT(must_wait, 9, 1) && AT(wait_ms, 16, 8) &&
                   AT(free_bytes, 24, 8),
               "");
#undef T
#define T cairn_name_list
_Static_assert(AT(count, 0, 8) && AT(names, 8, 8) && sizeof(T) == 16, "");
#undef T
#define T cairn_node_status
_Static_assert(AT(node, 0, 4) && AT(reachable, 4, 1) && AT(serving, 5, 1) && AT(needs_operator, 6, 1) &&
                   AT(catalog_member, 7, 1) && AT(address, 8, 8) && AT(problem, 16, 8) &&
                   AT(capacity_bytes, 24, 8) && AT(used_bytes, 32, 8) && AT(unpersisted_bytes, 40, 8) &&
                   AT(archive_bytes_read, 48, 8) && AT(archive_bytes_written, 56, 8) &&
                   AT(archive_reads, 64, 8) && AT(page, 72, 8) && AT(lost_disks, 80, 16) && AT(host, 96, 8) &&
                   AT(rack, 104, 8) && AT(leaving, 112, 1) && AT(needs_recovery, 113, 1),
               "");
#undef T
#define T cairn_cluster_status
_Static_assert(AT(healthy, 0, 1) && AT(coordinator, 8, 8) && AT(node_count, 16, 8) && AT(nodes, 24, 8) &&
                   AT(problems, 32, 16) && AT(open_versions, 48, 8) && AT(unpersisted_versions, 56, 8) &&
                   AT(drain_backlog_bytes, 64, 8) && AT(versions_awaiting_repair, 72, 8) &&
                   AT(survives, 80, 8) && AT(changes, 88, 16) && AT(parity, 104, 4),
               "");
#undef T
#define T cairn_recover_report
_Static_assert(AT(rebuilt_catalog, 0, 1) && AT(kept_versions, 8, 8) && AT(lost_count, 16, 8) &&
                   AT(lost_runs, 24, 8) && AT(lost_versions, 32, 8),
               "");
#undef T
// NOLINTEND(bugprone-sizeof-expression)

_Static_assert(CAIRN_OK == 0 && CAIRN_INVALID == 1 && CAIRN_NOT_FOUND == 2 && CAIRN_ABORTED == 3 &&
                   CAIRN_BUFFER_FULL == 4 && CAIRN_UNAVAILABLE == 5 && CAIRN_OUTCOME_UNKNOWN == 6 &&
                   CAIRN_REFUSED == 7 && CAIRN_CORRUPT == 8 && CAIRN_LOST == 9 && CAIRN_IO == 10 &&
                   CAIRN_STOPPED == 100 && CAIRN_DIMENSIONS == 8 && CAIRN_FOREVER == -1 && CAIRN_BYTES == 0 &&
                   CAIRN_I8 == 1 && CAIRN_U8 == 2 && CAIRN_I16 == 3 && CAIRN_U16 == 4 && CAIRN_I32 == 5 &&
                   CAIRN_U32 == 6 && CAIRN_I64 == 7 && CAIRN_U64 == 8 && CAIRN_F32 == 9 && CAIRN_F64 == 10 &&
                   CAIRN_STATE_OPEN == 0 && CAIRN_STATE_FINISHED == 1 && CAIRN_STATE_COMMITTED == 2 &&
                   CAIRN_STATE_PERSISTED == 3 && CAIRN_STATE_ABORTED == 4 && CAIRN_STATE_LOST == 5 &&
                   CAIRN_STATE_PRUNED == 6 && CAIRN_ORDER_C == 0 && CAIRN_ORDER_FORTRAN == 1,
               "");

typedef int32_t cairn_code;
typedef int32_t cairn_type;
typedef int32_t cairn_state;
typedef int32_t cairn_order;
typedef int cairn_broadcast(char*, int, void*);
typedef int cairn_source(void*, size_t, size_t*, void*);
typedef int cairn_block_visitor(const char*, uint64_t, const cairn_layout*, void*);
typedef int32_t cairn_direction;
typedef int cairn_device_copy(void*, const void*, size_t, cairn_direction, void*);
typedef int cairn_sink(const void*, size_t, void*);
typedef int cairn_array_visitor(const cairn_array_info*, void*);
typedef int cairn_box_visitor(const cairn_box*, void*);

const char* cairn_error(void);
cairn_code cairn_fail(cairn_code, const char*);
void cairn_free(const void*);
cairn_code cairn_connect(const cairn_store_options*, cairn_store**);
void cairn_close_store(cairn_store*);
cairn_code cairn_open_run(const cairn_store*, const char*, cairn_run**);
void cairn_close_run(cairn_run*);
cairn_code cairn_check_world_of_one(void);
cairn_code cairn_agree_on_job(uint32_t, cairn_broadcast*, void*, const char**);
cairn_code cairn_begin_next(const cairn_run*, const cairn_participant*, const cairn_write_options*,
                            cairn_transaction**);
cairn_code cairn_transaction_id(cairn_transaction*, uint64_t*);
cairn_code cairn_begin(const cairn_run*, uint64_t, const cairn_participant*, const cairn_write_options*,
                       cairn_transaction**);
void cairn_close_transaction(cairn_transaction*);
cairn_code cairn_put(cairn_transaction*, const char*, const void*, size_t, const cairn_layout*);
cairn_code cairn_put_borrowed(cairn_transaction*, const char*, const void*, size_t, const cairn_layout*);
cairn_code cairn_put_section(cairn_transaction*, const char*, const cairn_section*, bool);
cairn_code cairn_put_stream(cairn_transaction*, const char*, cairn_source*, void*, const cairn_layout*);
cairn_code cairn_put_box(cairn_transaction*, const char*, const cairn_box*, const cairn_cells*);
cairn_code cairn_set_device(cairn_transaction*, cairn_device_copy*, void*);
cairn_code cairn_erase(cairn_transaction*, const char*);
cairn_code cairn_erase_box(cairn_transaction*, const char*, const cairn_box*);
cairn_code cairn_erase_array(cairn_transaction*, const char*);
cairn_code cairn_advance(cairn_transaction*);
cairn_code cairn_commit_async(cairn_transaction*);
cairn_code cairn_commit_ready(const cairn_transaction*, int64_t, bool*);
cairn_code cairn_commit(cairn_transaction*);
cairn_code cairn_abort(cairn_transaction*, const char*);
cairn_code cairn_stats(const cairn_transaction*, cairn_write_stats*);
cairn_code cairn_peek(const cairn_run*, const cairn_participant*, cairn_version**);
cairn_code cairn_restart(const cairn_run*, const cairn_participant*, cairn_version**);
cairn_code cairn_open_version(const cairn_run*, uint64_t, cairn_version**);
cairn_code cairn_on_device(const cairn_version*, cairn_device_copy*, void*, cairn_version**);
void cairn_close_version(cairn_version*);
const cairn_version_info* cairn_describe_version(const cairn_version*);
cairn_code cairn_stat(const cairn_version*, const char*, uint64_t*, cairn_layout*, bool*);
cairn_code cairn_list_blocks(const cairn_version*, const char*, cairn_block_visitor*, void*);
cairn_code cairn_get(const cairn_version*, const char*, uint64_t, void*, size_t);
cairn_code cairn_put_as(cairn_transaction*, const char*, cairn_type, const void*, size_t, const cairn_layout*,
                        bool);
cairn_code cairn_get_as(const cairn_version*, const char*, uint64_t, cairn_type, void*, size_t);
cairn_code cairn_get_many_as(const cairn_version*, cairn_type, const cairn_read_request*, size_t);
cairn_code cairn_get_many(const cairn_version*, const cairn_read_request*, size_t);
cairn_code cairn_get_sections(const cairn_version*, const cairn_section_request*, size_t);
cairn_code cairn_open_queue(const cairn_version*, cairn_queue**);
cairn_code cairn_queue_get_as(cairn_queue*, const char*, uint64_t, cairn_type, void*, size_t);
cairn_code cairn_queue_wait(cairn_queue*);
void cairn_close_queue(cairn_queue*);
cairn_code cairn_stream(const cairn_version*, const char*, uint64_t, const uint64_t*, cairn_sink*, void*);
cairn_code cairn_list_arrays(const cairn_version*, const char*, cairn_array_visitor*, void*);
cairn_code cairn_open_array(const cairn_version*, const char*, cairn_array**);
void cairn_close_array(cairn_array*);
const cairn_array_info* cairn_describe_array(const cairn_array*);
cairn_code cairn_list_boxes(const cairn_array*, const cairn_box*, cairn_box_visitor*, void*);
cairn_code cairn_read(const cairn_array*, const cairn_box*, const cairn_cells*, const cairn_gaps**);
cairn_code cairn_read_many(const cairn_array*, const cairn_region_request*, size_t, const cairn_gaps**);
cairn_code cairn_history(const cairn_run*, const char*, uint32_t, const int64_t*, uint64_t, uint64_t,
                         const cairn_sample_list**);
cairn_code cairn_history_many(const cairn_run*, const char*, const cairn_box*, size_t, cairn_order, uint64_t,
                              uint64_t, const cairn_series**);
cairn_code cairn_series_as_doubles(const cairn_series*, double*);
cairn_code cairn_newest(const cairn_run*, uint64_t*, bool*);
cairn_code cairn_newest_fit(const cairn_run*, uint64_t*, bool*);
cairn_code cairn_wait_next(const cairn_run*, const uint64_t*, int64_t, uint64_t*, bool*);
cairn_code cairn_list_versions(const cairn_run*, const cairn_version_list**);
cairn_code cairn_outcome(const cairn_run*, uint64_t, const char*, const uint32_t*,
                         const cairn_version_info**);
cairn_code cairn_abort_version(const cairn_run*, uint64_t, const char*);
cairn_code cairn_mark_unfit(const cairn_run*, uint64_t, bool);
cairn_code cairn_mark_pinned(const cairn_run*, uint64_t, bool);
cairn_code cairn_persist(const cairn_run*, uint64_t, int64_t, bool*);
cairn_code cairn_evict(const cairn_run*, uint64_t);
cairn_code cairn_stage(const cairn_run*, uint64_t);
cairn_code cairn_verify(const cairn_run*, uint64_t, cairn_verify_report*);
cairn_code cairn_at_step(const cairn_run*, int64_t, uint64_t*, bool*);
cairn_code cairn_prune(const cairn_run*, const cairn_retention*, bool, const cairn_prune_report**);
cairn_code cairn_set_retention(const cairn_run*, const cairn_retention*);
cairn_code cairn_get_retention(const cairn_run*, cairn_retention*, bool*);
cairn_code cairn_set_drain_rule(const cairn_run*, const cairn_drain_rule*);
cairn_code cairn_get_drain_rule(const cairn_run*, cairn_drain_rule*, bool*);
cairn_code cairn_persist_first(const cairn_run*, uint64_t, int64_t, bool*);
cairn_code cairn_advise(const cairn_run*, uint64_t, cairn_advice*);
cairn_code cairn_list_runs(const cairn_store*, const cairn_name_list**);
cairn_code cairn_status(const cairn_store*, const cairn_cluster_status**);
cairn_code cairn_recover(const cairn_store*, const cairn_recover_report**);
