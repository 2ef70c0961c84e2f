! The functions of <cairn/cairn.h> that the module calls. An absent optional argument is a null pointer.
module cairn_c_functions
  use cairn_c_types
  implicit none
  public

  interface
    type(c_ptr) function c_error() bind(c, name='cairn_error')
      import
    end function
    integer(c_int32_t) function c_fail(code, message) bind(c, name='cairn_fail')
      import
      integer(c_int32_t), value :: code
      character(kind=c_char), intent(in) :: message(*)
    end function
    subroutine c_free(result) bind(c, name='cairn_free')
      import
      type(c_ptr), value :: result
    end subroutine
    integer(c_int32_t) function c_connect(options, store) bind(c, name='cairn_connect')
      import
      type(c_store_options), intent(in) :: options
      type(c_ptr), intent(out) :: store
    end function
    subroutine c_close_store(store) bind(c, name='cairn_close_store')
      import
      type(c_ptr), value :: store
    end subroutine
    integer(c_int32_t) function c_open_run(store, name, run) bind(c, name='cairn_open_run')
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(out) :: run
    end function
    subroutine c_close_run(run) bind(c, name='cairn_close_run')
      import
      type(c_ptr), value :: run
    end subroutine
    integer(c_int32_t) function c_set_device(transaction, copy, user) bind(c, name='cairn_set_device')
      import
      type(c_ptr), value :: transaction, user
      type(c_funptr), value :: copy
    end function
    integer(c_int32_t) function c_on_device(version, copy, user, on_device) bind(c, name='cairn_on_device')
      import
      type(c_ptr), value :: version, user
      type(c_funptr), value :: copy
      type(c_ptr), intent(out) :: on_device
    end function
    integer(c_int32_t) function c_check_world_of_one() bind(c, name='cairn_check_world_of_one')
      import
    end function
    integer(c_int32_t) function c_agree_on_job(rank, broadcast, user, job) bind(c, name='cairn_agree_on_job')
      import
      integer(c_int32_t), value :: rank
      type(c_funptr), value :: broadcast
      type(c_ptr), value :: user
      type(c_ptr), intent(out) :: job
    end function
    integer(c_int32_t) function c_begin(run, id, me, options, transaction) bind(c, name='cairn_begin')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
      type(c_participant), intent(in) :: me
      type(c_write_options), intent(in) :: options
      type(c_ptr), intent(out) :: transaction
    end function
    integer(c_int32_t) function c_begin_next(run, me, options, transaction) bind(c, name='cairn_begin_next')
      import
      type(c_ptr), value :: run
      type(c_participant), intent(in) :: me
      type(c_write_options), intent(in) :: options
      type(c_ptr), intent(out) :: transaction
    end function
    integer(c_int32_t) function c_transaction_id(transaction, id) bind(c, name='cairn_transaction_id')
      import
      type(c_ptr), value :: transaction
      integer(c_int64_t), intent(out) :: id
    end function
    subroutine c_close_transaction(transaction) bind(c, name='cairn_close_transaction')
      import
      type(c_ptr), value :: transaction
    end subroutine
    integer(c_int32_t) function c_put_section(transaction, key, section, borrow) &
      bind(c, name='cairn_put_section')
      import
      type(c_ptr), value :: transaction
      character(kind=c_char), intent(in) :: key(*)
      type(c_section), intent(in) :: section
      logical(c_bool), value :: borrow
    end function
    integer(c_int32_t) function c_put_stream(transaction, key, source, user, layout) &
      bind(c, name='cairn_put_stream')
      import
      type(c_ptr), value :: transaction, user, layout
      character(kind=c_char), intent(in) :: key(*)
      type(c_funptr), value :: source
    end function
    integer(c_int32_t) function c_put_box(transaction, array, box, cells) bind(c, name='cairn_put_box')
      import
      type(c_ptr), value :: transaction
      character(kind=c_char), intent(in) :: array(*)
      type(c_box), intent(in) :: box
      type(c_cells), intent(in) :: cells
    end function
    integer(c_int32_t) function c_erase(transaction, key) bind(c, name='cairn_erase')
      import
      type(c_ptr), value :: transaction
      character(kind=c_char), intent(in) :: key(*)
    end function
    integer(c_int32_t) function c_erase_box(transaction, array, box) bind(c, name='cairn_erase_box')
      import
      type(c_ptr), value :: transaction
      character(kind=c_char), intent(in) :: array(*)
      type(c_box), intent(in) :: box
    end function
    integer(c_int32_t) function c_erase_array(transaction, array) bind(c, name='cairn_erase_array')
      import
      type(c_ptr), value :: transaction
      character(kind=c_char), intent(in) :: array(*)
    end function
    integer(c_int32_t) function c_advance(transaction) bind(c, name='cairn_advance')
      import
      type(c_ptr), value :: transaction
    end function
    integer(c_int32_t) function c_commit_async(transaction) bind(c, name='cairn_commit_async')
      import
      type(c_ptr), value :: transaction
    end function
    integer(c_int32_t) function c_commit_ready(transaction, limit_ms, ready) &
      bind(c, name='cairn_commit_ready')
      import
      type(c_ptr), value :: transaction
      integer(c_int64_t), value :: limit_ms
      logical(c_bool), intent(inout), optional :: ready
    end function
    integer(c_int32_t) function c_commit(transaction) bind(c, name='cairn_commit')
      import
      type(c_ptr), value :: transaction
    end function
    integer(c_int32_t) function c_abort(transaction, reason) bind(c, name='cairn_abort')
      import
      type(c_ptr), value :: transaction
      character(kind=c_char), intent(in) :: reason(*)
    end function
    integer(c_int32_t) function c_stats(transaction, stats) bind(c, name='cairn_stats')
      import
      type(c_ptr), value :: transaction
      type(c_write_stats), intent(inout) :: stats
    end function
    integer(c_int32_t) function c_restart(run, me, version) bind(c, name='cairn_restart')
      import
      type(c_ptr), value :: run
      type(c_participant), intent(in) :: me
      type(c_ptr), intent(out) :: version
    end function
    integer(c_int32_t) function c_peek(run, me, version) bind(c, name='cairn_peek')
      import
      type(c_ptr), value :: run
      type(c_participant), intent(in) :: me
      type(c_ptr), intent(out) :: version
    end function
    integer(c_int32_t) function c_open_version(run, id, version) bind(c, name='cairn_open_version')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
      type(c_ptr), intent(out) :: version
    end function
    subroutine c_close_version(version) bind(c, name='cairn_close_version')
      import
      type(c_ptr), value :: version
    end subroutine
    type(c_ptr) function c_describe_version(version) bind(c, name='cairn_describe_version')
      import
      type(c_ptr), value :: version
    end function
    integer(c_int32_t) function c_stat(version, key, size, layout, found) bind(c, name='cairn_stat')
      import
      type(c_ptr), value :: version
      character(kind=c_char), intent(in) :: key(*)
      integer(c_int64_t), intent(inout) :: size
      type(c_layout), intent(inout) :: layout
      logical(c_bool), intent(inout), optional :: found
    end function
    integer(c_int32_t) function c_list_blocks(version, prefix, visit, user) bind(c, name='cairn_list_blocks')
      import
      type(c_ptr), value :: version, user
      character(kind=c_char), intent(in) :: prefix(*)
      type(c_funptr), value :: visit
    end function
    integer(c_int32_t) function c_get_sections(version, requests, count) bind(c, name='cairn_get_sections')
      import
      type(c_ptr), value :: version
      type(c_section_request), intent(in) :: requests(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int32_t) function c_stream(version, key, offset, size, sink, user) bind(c, name='cairn_stream')
      import
      type(c_ptr), value :: version, user
      character(kind=c_char), intent(in) :: key(*)
      integer(c_int64_t), value :: offset
      integer(c_int64_t), intent(in), optional :: size
      type(c_funptr), value :: sink
    end function
    integer(c_int32_t) function c_list_arrays(version, prefix, visit, user) bind(c, name='cairn_list_arrays')
      import
      type(c_ptr), value :: version, user
      character(kind=c_char), intent(in) :: prefix(*)
      type(c_funptr), value :: visit
    end function
    integer(c_int32_t) function c_open_array(version, name, array) bind(c, name='cairn_open_array')
      import
      type(c_ptr), value :: version
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(out) :: array
    end function
    subroutine c_close_array(array) bind(c, name='cairn_close_array')
      import
      type(c_ptr), value :: array
    end subroutine
    type(c_ptr) function c_describe_array(array) bind(c, name='cairn_describe_array')
      import
      type(c_ptr), value :: array
    end function
    integer(c_int32_t) function c_list_boxes(array, region, visit, user) bind(c, name='cairn_list_boxes')
      import
      type(c_ptr), value :: array, user
      type(c_box), intent(in), optional :: region
      type(c_funptr), value :: visit
    end function
    integer(c_int32_t) function c_read_many(array, requests, count, gaps) bind(c, name='cairn_read_many')
      import
      type(c_ptr), value :: array, gaps
      type(c_region_request), intent(in) :: requests(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int32_t) function c_history(run, array, dimensions, at, first, last, history) &
      bind(c, name='cairn_history')
      import
      type(c_ptr), value :: run
      character(kind=c_char), intent(in) :: array(*)
      integer(c_int32_t), value :: dimensions
      integer(c_int64_t), intent(in) :: at(*)
      integer(c_int64_t), value :: first, last
      type(c_ptr), intent(out) :: history
    end function
    integer(c_int32_t) function c_history_many(run, array, regions, count, order, first, last, series) &
      bind(c, name='cairn_history_many')
      import
      type(c_ptr), value :: run
      character(kind=c_char), intent(in) :: array(*)
      type(c_box), intent(in) :: regions(*)
      integer(c_size_t), value :: count
      integer(c_int32_t), value :: order
      integer(c_int64_t), value :: first, last
      type(c_ptr), intent(out) :: series
    end function
    integer(c_int32_t) function c_series_as_doubles(series, values) bind(c, name='cairn_series_as_doubles')
      import
      type(c_series), intent(in) :: series
      real(c_double), intent(out) :: values(*)
    end function
    integer(c_int32_t) function c_newest(run, id, found) bind(c, name='cairn_newest')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), intent(inout) :: id
      logical(c_bool), intent(inout), optional :: found
    end function
    integer(c_int32_t) function c_newest_fit(run, id, found) bind(c, name='cairn_newest_fit')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), intent(inout) :: id
      logical(c_bool), intent(inout), optional :: found
    end function
    integer(c_int32_t) function c_at_step(run, step, id, found) bind(c, name='cairn_at_step')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: step
      integer(c_int64_t), intent(inout) :: id
      logical(c_bool), intent(inout), optional :: found
    end function
    integer(c_int32_t) function c_wait_next(run, after, limit_ms, id, found) bind(c, name='cairn_wait_next')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), intent(in), optional :: after
      integer(c_int64_t), value :: limit_ms
      integer(c_int64_t), intent(inout) :: id
      logical(c_bool), intent(inout), optional :: found
    end function
    integer(c_int32_t) function c_list_versions(run, list) bind(c, name='cairn_list_versions')
      import
      type(c_ptr), value :: run
      type(c_ptr), intent(out) :: list
    end function
    integer(c_int32_t) function c_outcome(run, id, job, attempt, info) bind(c, name='cairn_outcome')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
      character(kind=c_char), intent(in) :: job(*)
      integer(c_int32_t), intent(in), optional :: attempt
      type(c_ptr), intent(out) :: info
    end function
    integer(c_int32_t) function c_abort_version(run, id, reason) bind(c, name='cairn_abort_version')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
      character(kind=c_char), intent(in) :: reason(*)
    end function
    integer(c_int32_t) function c_mark_unfit(run, id, unfit) bind(c, name='cairn_mark_unfit')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
      logical(c_bool), value :: unfit
    end function
    integer(c_int32_t) function c_mark_pinned(run, id, pinned) bind(c, name='cairn_mark_pinned')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
      logical(c_bool), value :: pinned
    end function
    integer(c_int32_t) function c_persist(run, id, limit_ms, persisted) bind(c, name='cairn_persist')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id, limit_ms
      logical(c_bool), intent(inout), optional :: persisted
    end function
    integer(c_int32_t) function c_persist_first(run, id, limit_ms, persisted) &
      bind(c, name='cairn_persist_first')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id, limit_ms
      logical(c_bool), intent(inout), optional :: persisted
    end function
    integer(c_int32_t) function c_evict(run, id) bind(c, name='cairn_evict')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
    end function
    integer(c_int32_t) function c_stage(run, id) bind(c, name='cairn_stage')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
    end function
    integer(c_int32_t) function c_verify(run, id, report) bind(c, name='cairn_verify')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: id
      type(c_verify_report), intent(inout) :: report
    end function
    integer(c_int32_t) function c_prune(run, rule, dry_run, report) bind(c, name='cairn_prune')
      import
      type(c_ptr), value :: run
      type(c_retention), intent(in) :: rule
      logical(c_bool), value :: dry_run
      type(c_ptr), intent(out) :: report
    end function
    integer(c_int32_t) function c_set_retention(run, rule) bind(c, name='cairn_set_retention')
      import
      type(c_ptr), value :: run
      type(c_retention), intent(in), optional :: rule
    end function
    integer(c_int32_t) function c_get_retention(run, rule, found) bind(c, name='cairn_get_retention')
      import
      type(c_ptr), value :: run
      type(c_retention), intent(inout) :: rule
      logical(c_bool), intent(inout), optional :: found
    end function
    integer(c_int32_t) function c_set_drain_rule(run, rule) bind(c, name='cairn_set_drain_rule')
      import
      type(c_ptr), value :: run
      type(c_drain_rule), intent(in), optional :: rule
    end function
    integer(c_int32_t) function c_get_drain_rule(run, rule, found) bind(c, name='cairn_get_drain_rule')
      import
      type(c_ptr), value :: run
      type(c_drain_rule), intent(inout) :: rule
      logical(c_bool), intent(inout), optional :: found
    end function
    integer(c_int32_t) function c_advise(run, bytes, advice) bind(c, name='cairn_advise')
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: bytes
      type(c_advice), intent(inout) :: advice
    end function
    integer(c_int32_t) function c_list_runs(store, list) bind(c, name='cairn_list_runs')
      import
      type(c_ptr), value :: store
      type(c_ptr), intent(out) :: list
    end function
    integer(c_int32_t) function c_status(store, status) bind(c, name='cairn_status')
      import
      type(c_ptr), value :: store
      type(c_ptr), intent(out) :: status
    end function
    integer(c_int32_t) function c_recover(store, report) bind(c, name='cairn_recover')
      import
      type(c_ptr), value :: store
      type(c_ptr), intent(out) :: report
    end function

    pure integer(c_size_t) function c_strlen(text) bind(c, name='strlen')
      import
      type(c_ptr), value :: text
    end function
  end interface
end module
