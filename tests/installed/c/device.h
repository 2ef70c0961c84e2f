// A stand-in for a GPU's memory. Whatever touches one of its addresses dies; the bytes are elsewhere.
#ifndef CAIRN_TESTS_DEVICE_H
#define CAIRN_TESTS_DEVICE_H

#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { device_bytes = 128 << 20 };

/// That many zeros, which last as long as the process.
static inline char* device_allocate(void) {
  // NOLINTNEXTLINE(modernize-use-nullptr): it is also C.
  char* device = (char*)mmap(NULL, 2 * device_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mprotect(device + device_bytes, device_bytes, PROT_READ | PROT_WRITE) != 0) abort();
  return device;
}

/// Where a kernel would find the bytes.
static inline void* device_inside(const void* address) { return (char*)address + device_bytes; }

static inline void device_memcpy(void* to, const void* from, size_t size, int to_device) {
  memcpy(to_device ? device_inside(to) : to, to_device ? from : device_inside(from), size);
}

#endif
