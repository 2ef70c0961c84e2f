// Preloaded into a program, this makes SECONDS.slow a name of 127.0.0.1 whose every lookup takes that long.
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <string>
#include <string_view>

extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** found) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || !std::string_view(host).ends_with(".slow")) return real(host, service, hints, found);
  sleep(std::stoi(host));
  return real("127.0.0.1", service, hints, found);
}
