// Host names' addresses, for one loop. No name waits for another, and nothing waits for a lookup to end.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <map>

#include "base/result.hpp"
#include "net/loop.hpp"

namespace cairn::net {

class NameLookups {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;

  explicit NameLookups(Loop& loop) : way_back_(std::make_shared<WayBack>(&loop)) {}
  ~NameLookups();

  /// On the loop's thread, where `done` runs later. A name's last addresses are given without waiting, as a
  /// lookup may take longer than any connection waits for it. They are looked up again meanwhile.
  void find(const std::string& host, Callback<Addresses> done);

 private:
  struct Name {
    Addresses last;
    bool asking = false;
    std::vector<Callback<Addresses>> waiting;
  };
  /// A lookup's thread may outlive the loop.
  struct WayBack {
    explicit WayBack(Loop* to) : loop(to) {}

    std::mutex mutex;
    Loop* loop;
  };

  void ask(const std::string& host);
  void hear(const std::string& host, Result<Addresses> found);

  const std::shared_ptr<WayBack> way_back_;
  std::map<std::string, Name> names_;
};

/// Waits for the system's resolver. Throws Unavailable.
NameLookups::Addresses look_up(const std::string& host);

}  // namespace cairn::net
