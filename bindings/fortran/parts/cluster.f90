! Connecting, and what concerns the whole cluster.
module cairn_cluster
  use cairn_kinds, only: prepare_boxes
  use cairn_values
  implicit none
  private
  public :: cairn_connect, cairn_open_run, cairn_list_runs, cairn_status, cairn_recover

  type, public :: cairn_node_status
    integer :: node = 0
    logical :: reachable = .false., serving = .false., needs_operator = .false., catalog_member = .false.
    character(:), allocatable :: address, problem, page
    integer(int64) :: capacity_bytes = 0, used_bytes = 0, unpersisted_bytes = 0
    integer(int64) :: archive_bytes_read = 0, archive_bytes_written = 0, archive_reads = 0
    type(cairn_text), allocatable :: lost_disks(:)  !< Why each failed. It serves on with the others.
    character(:), allocatable :: host, rack
    logical :: leaving = .false.
    logical :: needs_recovery = .false.  !< It needs an operator, and the cure is cairn_recover.
  end type

  type, public :: cairn_cluster_status
    logical :: healthy = .false.
    integer, allocatable :: coordinator  !< Allocated if one is known.
    type(cairn_node_status), allocatable :: nodes(:)
    type(cairn_text), allocatable :: problems(:)
    integer(int64) :: open_versions = 0, unpersisted_versions = 0
    integer(int64) :: drain_backlog_bytes = 0, versions_awaiting_repair = 0
    character(:), allocatable :: survives  !< The loss of any one 'node', 'host' or 'rack', if that is known.
    type(cairn_text), allocatable :: changes(:)  !< Nodes that are being retired or replaced.
    integer :: parity = 0  !< Of new versions. 0 with no coordinator.
  end type

  type, public :: cairn_recover_report
    logical :: rebuilt_catalog = .false.
    integer(int64) :: kept_versions = 0
    type(cairn_text), allocatable :: lost_runs(:)
    integer(int64), allocatable :: lost_versions(:)
    character(:), allocatable :: log_gap  !< Describes the entries that the archive's log lacked, if any.
    character(:), allocatable :: unknown  !< If not empty, more may be gone than is listed: this says what.
  end type

contains

  subroutine cairn_connect(store, config, archive, timeout_ms, memory_bytes, threads, compress, stat, errmsg, &
                           effort)
    type(cairn_store), intent(inout) :: store
    character(*), intent(in), optional :: config, archive, effort
    class(*), intent(in), optional :: timeout_ms, memory_bytes, threads
    logical, intent(in), optional :: compress
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    character(kind=c_char), allocatable, target :: config_text(:), archive_text(:)
    type(c_store_options) :: options
    integer :: code

    call prepare_boxes()
    call cairn_close(store)
    code = cairn_ok
    allocate (config_text, source=c_text(config))
    allocate (archive_text, source=c_text(archive))
    options = c_store_options(c_sizeof(options), c_loc(config_text), c_loc(archive_text))
    options%timeout_ms = natural_from(timeout_ms, 'timeout_ms', code)
    options%memory_bytes = natural_from(memory_bytes, 'memory_bytes', code)
    options%threads = int(min(natural_from(threads, 'threads', code), int(huge(code), int64)))
    if (present(compress)) options%no_compression = merge(0, 1, compress)
    ! The library refuses the -1 of an unknown name.
    if (present(effort)) options%effort = findloc(['auto', 'fast', 'best'] == effort, .true., 1) - 1
    if (code == cairn_ok) code = c_connect(options, store%handle)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_open_run(store, name, run, stat, errmsg)
    type(cairn_store), intent(in) :: store
    character(*), intent(in) :: name
    type(cairn_run), intent(inout) :: run
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg

    call cairn_close(run)
    call finish(c_open_run(store%handle, c_text(name), run%handle), stat, errmsg)
  end subroutine

  subroutine cairn_list_runs(store, names, stat, errmsg)
    type(cairn_store), intent(in) :: store
    type(cairn_text), allocatable, intent(out) :: names(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_ptr) :: result
    type(c_list), pointer :: list
    integer :: code

    code = c_list_runs(store%handle, result)
    if (code == cairn_ok) then
      call c_f_pointer(result, list)
      call read_texts(list, names)
      call c_free(result)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_status(store, status, stat, errmsg)
    type(cairn_store), intent(in) :: store
    type(cairn_cluster_status), intent(out) :: status
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_ptr) :: result
    type(c_cluster_status), pointer :: theirs
    integer(c_int32_t), pointer :: coordinator
    integer :: code

    code = c_status(store%handle, result)
    if (code == cairn_ok) then
      call c_f_pointer(result, theirs)
      status%healthy = theirs%healthy
      call c_f_pointer(theirs%coordinator, coordinator)
      if (c_associated(theirs%coordinator)) status%coordinator = coordinator
      allocate (status%nodes(theirs%nodes%count))
      call read_node(pointers_in(theirs%nodes), status%nodes)
      call read_texts(theirs%problems, status%problems)
      status%open_versions = theirs%open_versions
      status%unpersisted_versions = theirs%unpersisted_versions
      status%drain_backlog_bytes = theirs%drain_backlog_bytes
      status%versions_awaiting_repair = theirs%versions_awaiting_repair
      status%survives = text_at(theirs%survives)
      call read_texts(theirs%changes, status%changes)
      status%parity = theirs%parity
      call c_free(result)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  !> Accepts a loss beyond what the buffer survives, and continues from what is left and the archive.
  subroutine cairn_recover(store, report, stat, errmsg)
    type(cairn_store), intent(in) :: store
    type(cairn_recover_report), intent(out) :: report
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_ptr) :: result
    type(c_recover_report), pointer :: theirs
    integer :: code

    code = c_recover(store%handle, result)
    if (code == cairn_ok) then
      call c_f_pointer(result, theirs)
      report%rebuilt_catalog = theirs%rebuilt_catalog
      report%kept_versions = theirs%kept_versions
      call read_texts(theirs%lost_runs, report%lost_runs)
      report%lost_versions = numbers_in(c_list(theirs%lost_runs%count, theirs%lost_versions))
      report%log_gap = text_at(theirs%log_gap)
      report%unknown = text_at(theirs%unknown)
      call c_free(result)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  impure elemental subroutine read_node(address, node)
    type(c_ptr), intent(in) :: address
    type(cairn_node_status), intent(inout) :: node
    type(c_node_status), pointer :: theirs

    call c_f_pointer(address, theirs)
    node%node = theirs%node
    node%reachable = theirs%reachable
    node%serving = theirs%serving
    node%needs_operator = theirs%needs_operator
    node%catalog_member = theirs%catalog_member
    node%address = text_at(theirs%address)
    node%problem = text_at(theirs%problem)
    node%page = text_at(theirs%page)
    node%capacity_bytes = theirs%capacity_bytes
    node%used_bytes = theirs%used_bytes
    node%unpersisted_bytes = theirs%unpersisted_bytes
    node%archive_bytes_read = theirs%archive_bytes_read
    node%archive_bytes_written = theirs%archive_bytes_written
    node%archive_reads = theirs%archive_reads
    call read_texts(theirs%lost_disks, node%lost_disks)
    node%host = text_at(theirs%host)
    node%rack = text_at(theirs%rack)
    node%leaving = theirs%leaving
    node%needs_recovery = theirs%needs_recovery
  end subroutine

end module
