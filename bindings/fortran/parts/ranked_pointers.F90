! What callers see of the calls on boxes of one rank. See ranks.F90.
  procedure(SAME(put_box_32)DIMENSIONS), pointer :: POINTER_TO(put_box_32) => SAME(put_box_32)DIMENSIONS
  procedure(SAME(put_box_64)DIMENSIONS), pointer :: POINTER_TO(put_box_64) => SAME(put_box_64)DIMENSIONS
  procedure(SAME(read_32)DIMENSIONS), pointer :: POINTER_TO(read_32) => SAME(read_32)DIMENSIONS
  procedure(SAME(read_64)DIMENSIONS), pointer :: POINTER_TO(read_64) => SAME(read_64)DIMENSIONS
  interface cairn_put_box
    procedure POINTER_TO(put_box_32), POINTER_TO(put_box_64)
  end interface
  interface cairn_read
    procedure POINTER_TO(read_32), POINTER_TO(read_64)
  end interface
