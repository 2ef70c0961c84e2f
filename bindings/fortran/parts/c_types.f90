! The structs of <cairn/cairn.h>, member for member.
module cairn_c_types
  use, intrinsic :: iso_c_binding
  use cairn_constants, only: cairn_dimensions
  implicit none
  public

  type, bind(c) :: c_layout
    integer(c_int32_t) :: type, dimensions
    integer(c_int64_t) :: shape(cairn_dimensions)
  end type

  type, bind(c) :: c_section
    type(c_ptr) :: data
    integer(c_int32_t) :: type, dimensions
    type(c_ptr) :: shape, strides
  end type

  type, bind(c) :: c_section_request
    type(c_ptr) :: key
    integer(c_int64_t) :: offset
    type(c_section) :: into
    logical(c_bool) :: whole
  end type

  type, bind(c) :: c_box
    integer(c_int32_t) :: dimensions
    integer(c_int64_t) :: start(cairn_dimensions), count(cairn_dimensions)
  end type

  type, bind(c) :: c_cells
    type(c_ptr) :: data
    integer(c_int32_t) :: type, order
    type(c_ptr) :: held, strides
  end type

  type, bind(c) :: c_region_request
    type(c_box) :: region
    type(c_cells) :: into
  end type

  type, bind(c) :: c_attribute
    type(c_ptr) :: name, value
  end type

  type, bind(c) :: c_version_times
    integer(c_int64_t) :: opened_ms, arrived_ms, finished_ms, decided_ms, persisted_ms
    integer(c_int64_t) :: room_wait_ms, last_rank
    type(c_ptr) :: last_host
  end type

  type, bind(c) :: c_version_info
    integer(c_int64_t) :: version
    integer(c_int32_t) :: state
    logical(c_bool) :: buffered, unfit, pinned
    integer(c_int64_t) :: bytes, stored_bytes, blocks
    integer(c_int32_t) :: ranks, attempt
    type(c_ptr) :: job, reason
    integer(c_size_t) :: attribute_count
    type(c_ptr) :: attributes, step, time, base, times, parent
    logical(c_bool) :: abandoned
  end type

  type, bind(c) :: c_store_options
    integer(c_size_t) :: struct_size = 0
    type(c_ptr) :: config = c_null_ptr, archive = c_null_ptr
    integer(c_int64_t) :: timeout_ms = 0
    integer(c_size_t) :: memory_bytes = 0
    integer(c_int32_t) :: threads = 0, no_compression = 0
    integer(c_int64_t) :: effort = 0
  end type

  type, bind(c) :: c_participant
    integer(c_size_t) :: struct_size = 0
    integer(c_int32_t) :: rank = 0, ranks = 0
    type(c_ptr) :: job = c_null_ptr
    integer(c_int32_t) :: attempt = 0, take_over = 0
  end type

  type, bind(c) :: c_write_options
    integer(c_size_t) :: struct_size = 0
    type(c_ptr) :: step = c_null_ptr, time = c_null_ptr, base = c_null_ptr
    integer(c_size_t) :: attribute_count = 0
    type(c_ptr) :: attributes = c_null_ptr
    integer(c_int64_t) :: deadline_ms = 0, room_wait_ms = 0, refuse_when_full = 0
    integer(c_size_t) :: agreed_count = 0
    type(c_ptr) :: agreed = c_null_ptr
    integer(c_int64_t) :: history = 0, allow_empty = 0, reuse = 0
    type(c_ptr) :: from = c_null_ptr
  end type

  type, bind(c) :: c_write_stats
    integer(c_size_t) :: struct_size = 0
    integer(c_int64_t) :: bytes = 0, stored_bytes = 0, room_wait_ns = 0, finished_ns = 0
    integer(c_int64_t) :: spooled_bytes = 0, blocked_ns = 0
    character(kind=c_char) :: blocked_by(256) = c_null_char
    integer(c_int64_t) :: reused_bytes = 0
  end type

  type, bind(c) :: c_array_info
    type(c_ptr) :: name
    integer(c_int32_t) :: type, order
    type(c_box) :: bounds
  end type

  !> How each of the lists, and cairn_gaps, starts.
  type, bind(c) :: c_list
    integer(c_size_t) :: count
    type(c_ptr) :: items
  end type

  type, bind(c) :: c_sample
    type(c_ptr) :: version
    logical(c_bool) :: covered
    integer(c_int32_t) :: type
    type(c_ptr) :: cell
    real(c_double) :: value
  end type

  type, bind(c) :: c_series
    integer(c_size_t) :: count
    type(c_ptr) :: versions
    integer(c_size_t) :: cells
    integer(c_int32_t) :: type
    type(c_ptr) :: values, covered
  end type

  type, bind(c) :: c_verify_report
    integer(c_size_t) :: struct_size = 0
    integer(c_int64_t) :: segments = 0, bad_shards = 0, bad_archive_segments = 0, unreadable_segments = 0
  end type

  type, bind(c) :: c_retention
    integer(c_size_t) :: struct_size = 0
    integer(c_int64_t) :: keep_last = 0, keep_every = 0, keep_within_ms = 0
  end type

  type, bind(c) :: c_drain_rule
    integer(c_size_t) :: struct_size = 0
    integer(c_int64_t) :: every = 0
  end type

  type, bind(c) :: c_prune_report
    type(c_list) :: pruned, spared
    type(c_ptr) :: spared_reasons
  end type

  type, bind(c) :: c_advice
    integer(c_size_t) :: struct_size = 0
    logical(c_bool) :: fits = .false., must_wait = .false.
    integer(c_int64_t) :: wait_ms = 0, free_bytes = 0
  end type

  type, bind(c) :: c_node_status
    integer(c_int32_t) :: node
    logical(c_bool) :: reachable, serving, needs_operator, catalog_member
    type(c_ptr) :: address, problem
    integer(c_int64_t) :: capacity_bytes, used_bytes, unpersisted_bytes
    integer(c_int64_t) :: archive_bytes_read, archive_bytes_written, archive_reads
    type(c_ptr) :: page
    type(c_list) :: lost_disks
    type(c_ptr) :: host, rack
    logical(c_bool) :: leaving, needs_recovery
  end type

  type, bind(c) :: c_cluster_status
    logical(c_bool) :: healthy
    type(c_ptr) :: coordinator
    type(c_list) :: nodes, problems
    integer(c_int64_t) :: open_versions, unpersisted_versions, drain_backlog_bytes, versions_awaiting_repair
    type(c_ptr) :: survives
    type(c_list) :: changes
    integer(c_int32_t) :: parity
  end type

  type, bind(c) :: c_recover_report
    logical(c_bool) :: rebuilt_catalog
    integer(c_int64_t) :: kept_versions
    type(c_list) :: lost_runs
    type(c_ptr) :: lost_versions, log_gap, unknown
  end type
end module
