// The calls that move bytes through a descriptor.
#include <aio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "posix/hooks/descriptors.hpp"
#include "posix/hooks/hook.hpp"

namespace cairn::posix {
namespace {

enum class Way : std::uint8_t { in, out };

ssize_t transfer(const char* call, Way way, int descriptor, const iovec* parts, int count,
                 std::optional<off_t> offset = {}) {
  return with_file(call, descriptor, [&](OpenFile& file) {
    ssize_t done = 0;
    for (const iovec& part : std::span(parts, std::max(count, 0))) {
      const ByteSpan bytes(static_cast<std::byte*>(part.iov_base), part.iov_len);
      const auto at = offset ? std::optional(*offset + done) : std::nullopt;
      const ssize_t moved = way == Way::in ? file.read(bytes, at) : file.write(bytes, at);
      if (moved < 0) return done > 0 ? done : moved;
      done += moved;
      if (std::cmp_less(moved, bytes.size())) break;
    }
    return done;
  });
}

ssize_t transfer_one(const char* call, Way way, int descriptor, const volatile void* bytes, size_t size,
                     std::optional<off_t> offset = {}) {
  const iovec part{const_cast<void*>(bytes), size};
  return transfer(call, way, descriptor, &part, 1, offset);
}

/// It is done on return, as the C library's aio_error and aio_return then say.
template <class Work>
int do_at_once(const char* call, aiocb& request, const Work& work) {
  if (const sigevent& event = request.aio_sigevent;
      event.sigev_notify != SIGEV_NONE && (event.sigev_notify != SIGEV_SIGNAL || event.sigev_signo != 0)) {
    return refuse_call(call, request.aio_fildes, "wait with aio_suspend");
  }
  request.__return_value = work();
  request.__error_code = request.__return_value < 0 ? errno : 0;
  return 0;
}

int transfer_at_once(const char* call, Way way, aiocb& request) {
  return do_at_once(call, request, [&] {
    return transfer_one(call, way, request.aio_fildes, request.aio_buf, request.aio_nbytes,
                        request.aio_offset);
  });
}

constexpr const char* use_plain_calls = "use read and write";

/// Null until this library is initialised. An allocator calls mmap before that, when a lookup could call it
/// back.
const auto next_mmap = reinterpret_cast<decltype(&::mmap)>(::dlsym(RTLD_NEXT, "mmap"));

void* map_memory(void* place, size_t size, int access, int flags, int descriptor, off_t at) {
  if ((flags & MAP_ANONYMOUS) == 0 && is_checkpoint_descriptor(descriptor)) {
    refuse_call("mmap", descriptor, use_plain_calls);
    return MAP_FAILED;
  }
  if (next_mmap != nullptr) return next_mmap(place, size, access, flags, descriptor, at);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it is an address.
  return reinterpret_cast<void*>(
      ::syscall(SYS_mmap, place, size, long{access}, long{flags}, long{descriptor}, at));
}

}  // namespace

#define PLAIN(name, way)                                                             \
  HOOK(ssize_t, name, int fd, void* bytes, size_t size) {                            \
    return is_checkpoint_descriptor(fd) ? transfer_one(#name, way, fd, bytes, size)  \
                                        : REAL(name)(fd, bytes, size);               \
  }                                                                                  \
  HOOK(ssize_t, name##v, int fd, const iovec* parts, int count) {                    \
    return is_checkpoint_descriptor(fd) ? transfer(#name "v", way, fd, parts, count) \
                                        : REAL(name##v)(fd, parts, count);           \
  }
PLAIN(read, Way::in)
PLAIN(write, Way::out)

#define AT_OFFSET(name, way, suffix)                                                                     \
  HOOK(ssize_t, p##name##suffix, int fd, void* bytes, size_t size, off_t at) {                           \
    return is_checkpoint_descriptor(fd) ? transfer_one("p" #name, way, fd, bytes, size, at)              \
                                        : REAL(p##name##suffix)(fd, bytes, size, at);                    \
  }                                                                                                      \
  HOOK(ssize_t, p##name##v##suffix, int fd, const iovec* parts, int count, off_t at) {                   \
    return is_checkpoint_descriptor(fd) ? transfer("p" #name "v", way, fd, parts, count, at)             \
                                        : REAL(p##name##v##suffix)(fd, parts, count, at);                \
  }                                                                                                      \
  HOOK(int, aio_##name##suffix, aiocb* request) {                                                        \
    return is_checkpoint_descriptor(request->aio_fildes) ? transfer_at_once("aio_" #name, way, *request) \
                                                         : REAL(aio_##name##suffix)(request);            \
  }
AT_OFFSET(read, Way::in, )
AT_OFFSET(read, Way::in, 64)
AT_OFFSET(write, Way::out, )
AT_OFFSET(write, Way::out, 64)

#define AIO_SYNC(name)                                                                      \
  HOOK(int, name, int kind, aiocb* request) {                                               \
    if (!is_checkpoint_descriptor(request->aio_fildes)) return REAL(name)(kind, request);   \
    return do_at_once("aio_fsync", *request, [&] { return ::fsync(request->aio_fildes); }); \
  }
AIO_SYNC(aio_fsync)
AIO_SYNC(aio_fsync64)

// Python uses these.
#define WITH_FLAGS(name, way)                                                                   \
  HOOK(ssize_t, name, int fd, const iovec* parts, int count, off_t at, int flags) {             \
    if (!is_checkpoint_descriptor(fd)) return REAL(name)(fd, parts, count, at, flags);          \
    if ((flags & RWF_APPEND) != 0) return refuse_call(#name, fd, "open it with O_APPEND");      \
    if ((flags & (RWF_SYNC | RWF_DSYNC)) != 0 &&                                                \
        with_file(#name, fd, [](OpenFile& file) { return file.sync(); }) != 0)                  \
      return -1;                                                                                \
    return transfer(#name, way, fd, parts, count, at == -1 ? std::nullopt : std::optional(at)); \
  }
WITH_FLAGS(preadv2, Way::in)
WITH_FLAGS(preadv64v2, Way::in)
WITH_FLAGS(pwritev2, Way::out)
WITH_FLAGS(pwritev64v2, Way::out)

// With _FORTIFY_SOURCE. The C library ends a program whose buffer is too small.
HOOK(ssize_t, __read_chk, int fd, void* bytes, size_t size, size_t room) {
  return is_checkpoint_descriptor(fd) && size <= room ? transfer_one("read", Way::in, fd, bytes, size)
                                                      : REAL(__read_chk)(fd, bytes, size, room);
}

#define CHECKED_PREAD(name)                                                      \
  HOOK(ssize_t, name, int fd, void* bytes, size_t size, off_t at, size_t room) { \
    return is_checkpoint_descriptor(fd) && size <= room                          \
               ? transfer_one("pread", Way::in, fd, bytes, size, at)             \
               : REAL(name)(fd, bytes, size, at, room);                          \
  }
CHECKED_PREAD(__pread_chk)
CHECKED_PREAD(__pread64_chk)

#define REFUSED(suffix)                                                                          \
  HOOK(void*, mmap##suffix, void* place, size_t size, int access, int flags, int fd, off_t at) { \
    return map_memory(place, size, access, flags, fd, at);                                       \
  }                                                                                              \
  HOOK(ssize_t, sendfile##suffix, int to, int from, off_t* at, size_t size) {                    \
    for (const int fd : {to, from}) {                                                            \
      if (is_checkpoint_descriptor(fd)) return refuse_call("sendfile", fd, use_plain_calls);     \
    }                                                                                            \
    return REAL(sendfile##suffix)(to, from, at, size);                                           \
  }                                                                                              \
  HOOK(int, lio_listio##suffix, int mode, aiocb* const* list, int count, sigevent* event) {      \
    for (const aiocb* request : std::span(list, std::max(count, 0))) {                           \
      if (request != nullptr && is_checkpoint_descriptor(request->aio_fildes))                   \
        return refuse_call("lio_listio", request->aio_fildes, use_plain_calls);                  \
    }                                                                                            \
    return REAL(lio_listio##suffix)(mode, list, count, event);                                   \
  }
REFUSED()
REFUSED(64)

#define REFUSED_COPY(name)                                                                           \
  HOOK(ssize_t, name, int from, off_t* from_at, int to, off_t* to_at, size_t size, unsigned flags) { \
    for (const int fd : {to, from}) {                                                                \
      if (is_checkpoint_descriptor(fd)) return refuse_call(#name, fd, use_plain_calls);              \
    }                                                                                                \
    return REAL(name)(from, from_at, to, to_at, size, flags);                                        \
  }
REFUSED_COPY(copy_file_range)
REFUSED_COPY(splice)

}  // namespace cairn::posix
