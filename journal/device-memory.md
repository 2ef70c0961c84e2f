# A device's memory

## The problem

A solver whose mesh is on a GPU had to keep a second copy on the host, and the AMReX adapter refused it. A copy across PCIe moves 10 GB/s or more, and
the codec 4, so large copies add little. But each call costs some 10 µs (assumed), and a row of a 32³ box has 256 bytes.

## The design, and what else was weighed

- **The copy function is one-dimensional, and gaps are copied too.** A box of 32³ with ghost cells takes one copy. By rows it would take 1,024 (computed: 25 MB/s), and with a function
  like `cudaMemcpy2D` 32, which OpenACC lacks. The price is that a read fetches the gaps and writes them back. A lock keeps two threads from undoing each other's cells; a kernel that
  writes into the gaps meanwhile is the caller's to avoid. Gaps over 64 KiB are skipped.
- **The function is set on the handle.** A pointer that carries it would read better in C++, but it converts to `void*` and would lose the function silently, and C's structs for cells cannot grow.
- **A read is plain reads into 16 MiB of the host's memory, each followed by its copies.** So the checks of types and values, saved files and the decoding threads know nothing of devices, and only the
  caller's thread needs a context. Copying from the decoders would keep the links busy between stages, but would call the function from other threads, for as little as a small block.
- **Nothing is borrowed.** The background thread would need the caller's context, and the solver could not go on.
- **Python calls the driver through ctypes.** The arrays' own methods differ between libraries, and DLPack cannot write. It waits for the whole context, as PyTorch's interface names no stream.

Where the orders differ, each stage is spread over the whole array, so the copies grow with the square of its size. The AMReX adapter passes over a box twice, as its ghost cells are saved apart.

## Not done

No GPU was to be had. `tests/gpu/gpu_test.cu` compiles with nvcc 13.0 and links against a CUDA build of AMReX 25.11. Python's calls of the driver have met only a stand-in, and Fortran no OpenACC compiler.

Since 0.6.0 a read [writes no gap back](bugs/reads-change-other-memory.md), and so pays the copy for each row that was avoided above.

For 0.6.0, a machine with a GPU was asked for ten times over many hours, and none could be started. So the device code, with this release's changes to reads beside ghost cells, has still met only the stand-in.
For 0.7.0 we have asked fifteen more times, at times with the tests and a program for the copies' roofline packed, and got none. Nothing here was changed.
