! A read that succeeds has filled the values, each from its own place.
program lists
  use checks
  implicit none
  type(cairn_version) :: lacking
  type(cairn_array) :: array, narrow
  type(cairn_reads) :: reads
  type(cairn_regions) :: regions
  real(real64), target :: u(6, 4) = 1.5, rho(8) = 2.5, turned(4, 6), flat(24), thick(6, 1, 4)

  call start('fortran-lists')
  call cairn_begin_next(run, tx)
  call cairn_put_box(tx, 'rho', rho(:4), [1])
  call cairn_commit(tx)
  call cairn_open_version(run, 1, lacking)
  call cairn_open_array(lacking, 'rho', narrow)
  call cairn_begin_next(run, tx)
  call cairn_put(tx, 'u', u)
  call cairn_put_box(tx, 'rho', rho, [1])
  call commit_and_open()
  call cairn_open_array(version, 'rho', array)

  u = 0
  call cairn_add(reads, 'u', u)
  call cairn_get_many(lacking, reads, stat, message)
  call failed(cairn_not_found, '"u"')
  call cairn_get_many(version, reads)
  call check(all(u == 1.5), 'a list of blocks is read at the second try')
  call cairn_get_many(lacking, reads)  ! As on a rank that has no box in this level.
  call cairn_add(reads, 'absent', u)
  call cairn_get_many(version, reads, stat, message)
  call failed(cairn_not_found, '"absent"')
  call cairn_add(reads, 'u', flat)
  call cairn_get_many(version, reads)
  call check(all(flat == 1.5), 'adding to a list that failed starts a new one')

  rho = 0
  call cairn_add(regions, rho, [1])
  call cairn_read_many(narrow, regions, stat=stat)
  call check(stat == cairn_not_found, 'the first version lacks cells')
  call cairn_read_many(array, regions)
  call check(all(rho == 2.5), 'a list of regions is read at the second try')
  call cairn_read_many(narrow, regions)

  call cairn_get(version, 'u', turned, stat=stat, errmsg=message)
  call failed(cairn_invalid, 'has the shape [4, 6]')
  call cairn_get(version, 'u', turned, first=1)
  call cairn_get(version, 'u', thick)
  call check(all(turned == 1.5) .and. all(thick == 1.5), 'a block is folded where that is plainly meant')
end program
