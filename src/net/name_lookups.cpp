#include "net/name_lookups.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/threads.hpp"

namespace cairn::net {

NameLookups::Addresses look_up(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  NameLookups::Addresses addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(host, "0", {}, error))
    addresses.push_back(entry.endpoint().address());
  if (error) fail(Errc::unavailable, "{}", error.message());
  return addresses;
}

NameLookups::~NameLookups() {
  const std::lock_guard lock(way_back_->mutex);
  way_back_->loop = nullptr;
}

void NameLookups::find(const std::string& host, Callback<Addresses> done) {
  Name& name = names_[host];
  if (name.last.empty()) {
    name.waiting.push_back(std::move(done));
  } else {
    way_back_->loop->post([done = std::move(done), last = name.last] { done(last); });
  }
  if (!std::exchange(name.asking, true)) ask(host);
}

void NameLookups::ask(const std::string& host) {
  const auto answer = [this, host, way_back = way_back_](const Result<Addresses>& found) {
    const std::lock_guard lock(way_back->mutex);
    if (way_back->loop != nullptr) way_back->loop->post([this, host, found] { hear(host, found); });
  };
  try {
    start_detached([host, answer] { answer(attempt([&] { return look_up(host); })); });
  } catch (const Error&) {
    answer(current_failure());
  }
}

void NameLookups::hear(const std::string& host, Result<Addresses> found) {
  Name& name = names_.at(host);
  name.asking = false;
  if (found.ok()) name.last = found.value();
  for (const auto& done : std::exchange(name.waiting, {})) done(found);
}

}  // namespace cairn::net
