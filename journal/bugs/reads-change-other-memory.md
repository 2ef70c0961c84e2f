# Reads changed memory that they did not name

- **Found by:** a tester (a model), as `get-of-some-fields-overwrites-the-others`, `device-read-undoes-periodic-ghosts`,
  `device-read-undoes-a-kernels-ghosts` and `read-into-masked-out-keeps-old-mask`.
- **How it showed:** A read into `particles[["x", "v"]]` overwrote the other fields. On a device, ghost cells got their
  old values back. A masked `out` hid what was read.
- **Cause:** A buffer shows neither a mask nor whose its padding is. A device's gaps were fetched and written back, to
  save copies.
- **Fix:** Python fills such a view field by field, and refuses masked cells. A device gets only the rows of covered
  cells, so the lock between threads went too.
- **Test:** tests/python/test_elements.py, and `Device.AReadWritesNoByteButThoseOfTheCellsThatItFinds`.
- **Cost:** A box of 32³ within ghost cells takes 1,024 copies in place of 2, in the AMReX adapter too. At 10 µs each
  (assumed) that is 25 MB/s. It was not timed on a GPU. A copy function with a pitch would win that back.
