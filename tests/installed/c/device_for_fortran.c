// The stand-in for a GPU, as functions that Fortran can call.
#include "device.h"

void* gpu_allocate(void) { return device_allocate(); }
void* gpu_inside(const void* address) { return device_inside(address); }
void gpu_memcpy(void* to, const void* from, size_t size, int to_device) {
  device_memcpy(to, from, size, to_device);
}
