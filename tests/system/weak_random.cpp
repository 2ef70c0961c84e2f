// Preloaded into a program, this gives each random number the same low 32 bits, so what rests on those
// collides.
#include <sys/random.h>

#include <cstring>

extern "C" int getentropy(void* buffer, std::size_t length) {
  if (getrandom(buffer, length, 0) != static_cast<ssize_t>(length)) return -1;
  if (length == 8) std::memset(buffer, 7, 4);
  return 0;
}
