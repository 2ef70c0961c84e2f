! See ranks.F90.
    call c_f_procpointer(c_funloc(put_box_32_any), POINTER_TO(put_box_32))
    call c_f_procpointer(c_funloc(put_box_64_any), POINTER_TO(put_box_64))
    call c_f_procpointer(c_funloc(read_32_any), POINTER_TO(read_32))
    call c_f_procpointer(c_funloc(read_64_any), POINTER_TO(read_64))
