! The Fortran interface of the Cairn client library: Fortran 2018 over <cairn/cairn.h>, whose names it keeps.
! To use it with any compiler, compile this one file, and link it with -lcairn.
!
! Every subroutine ends with the optional arguments `stat` and `errmsg`. As with ALLOCATE, a failure sets
! them, or stops the program if there is no `stat`. IDs, sizes and limits are integers of any kind.

#include "parts/constants.f90"
#include "parts/c_types.f90"
#include "parts/c_functions.f90"
#include "parts/support.f90"
#include "parts/values.f90"
#include "parts/memory.f90"
#include "parts/versions.f90"
#include "parts/retention.f90"
#include "parts/writing.f90"
#include "parts/reading.f90"
#include "parts/listing.f90"
#include "parts/regions.f90"
#include "parts/series.f90"
#include "parts/devices.f90"
#include "parts/shaped.F90"
#include "parts/kinds.F90"
#include "parts/cluster.f90"

module cairn
  use cairn_constants
  use cairn_values, only: cairn_store, cairn_run, cairn_transaction, cairn_version, cairn_array, &
    cairn_close, cairn_participant, cairn_text, cairn_attribute, cairn_box, cairn_version_info, &
    cairn_version_times, cairn_block_info, cairn_array_info
  use cairn_cluster
  use cairn_versions
  use cairn_pruning
  use cairn_writing, only: cairn_begin_next, cairn_transaction_id, cairn_begin, &
    cairn_put_stream, cairn_erase, cairn_erase_box, cairn_erase_array, &
    cairn_advance, cairn_commit, cairn_commit_async, cairn_commit_ready, cairn_abort, cairn_stats, &
    cairn_write_stats
  use cairn_reading, only: cairn_restart, cairn_open_version, cairn_get_text, cairn_get_many, cairn_stream, &
    cairn_reads, cairn_peek
  use cairn_listing
  use cairn_region_reads, only: cairn_open_array, cairn_read_many, cairn_history, cairn_regions, cairn_sample
  use cairn_series_reads
  use cairn_devices
  use cairn_kinds, only: cairn_put, cairn_put_borrowed, cairn_put_box, cairn_get, cairn_read, cairn_add
  implicit none
  public
end module
