! The numbers of <cairn/cairn.h>.
module cairn_constants
  implicit none
  public

  !> Values of `stat`.
  integer, parameter :: cairn_ok = 0, cairn_invalid = 1, cairn_not_found = 2, cairn_aborted = 3, &
    cairn_buffer_full = 4, cairn_unavailable = 5, cairn_outcome_unknown = 6, cairn_refused = 7, &
    cairn_corrupt = 8, cairn_lost = 9, cairn_io = 10, cairn_stopped = 100

  !> Element types.
  integer, parameter :: cairn_bytes = 0, cairn_i8 = 1, cairn_u8 = 2, cairn_i16 = 3, cairn_u16 = 4, &
    cairn_i32 = 5, cairn_u32 = 6, cairn_i64 = 7, cairn_u64 = 8, cairn_f32 = 9, cairn_f64 = 10
  !> Numbers of other widths, which are held as bytes.
  integer, parameter :: cairn_f16_bytes = 11, cairn_f80_bytes = 12, cairn_f128_bytes = 13, &
    cairn_i128_bytes = 14, cairn_u128_bytes = 15
  integer, parameter :: cairn_f16 = 16, cairn_c64 = 17, cairn_c128 = 18, cairn_bool = 19

  integer, parameter :: cairn_state_open = 0, cairn_state_finished = 1, cairn_state_committed = 2, &
    cairn_state_persisted = 3, cairn_state_aborted = 4, cairn_state_lost = 5, cairn_state_pruned = 6

  integer, parameter :: cairn_order_c = 0, cairn_order_fortran = 1

  !> Values of `history`.
  integer, parameter :: cairn_history_check = 0, cairn_history_trust = 1, cairn_history_branch = 2, &
    cairn_history_afresh = 3

  !> The most that a block's shape or an array has.
  integer, parameter :: cairn_dimensions = 8
end module
