#include "catalog/gateway.hpp"

#include <curl/curl.h>

#include <algorithm>

namespace cairn::catalog {
namespace {

constexpr long kept_connections = 24;
constexpr Millis forgotten_timeout = 250ms;

std::size_t append(char* data, std::size_t /*one*/, std::size_t size, void* text) {
  static_cast<std::string*>(text)->append(data, size);
  return size;
}

void set_blob(CURL* easy, CURLoption option, std::string& text) {
  curl_blob blob{text.data(), text.size(), CURL_BLOB_NOCOPY};
  curl_easy_setopt(easy, option, &blob);
}

}  // namespace

struct Gateway::Curl {
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi{curl_multi_init(), curl_multi_cleanup};
  /// Without it, a large request first waits for leave to go on.
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{curl_slist_append(nullptr, "Expect:"),
                                                                      curl_slist_free_all};
};

struct Gateway::Transfer {
  NodeId node = 0;
  int tag = 0;
  Instant deadline;
  bool wanted = true;
  std::string received;
  std::optional<CURLcode> outcome;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy{curl_easy_init(), curl_easy_cleanup};

  Result<etcd::Json> reply() const {
    const auto failed = [&](std::string_view why) {
      return failure(Errc::unavailable, "the catalog member on node {}: {}", node, why);
    };
    if (!outcome) return failed("no answer in time");
    if (*outcome != CURLE_OK) return failed(curl_easy_strerror(*outcome));
    auto json = etcd::Json::parse(received, nullptr, false);
    if (!json.is_object()) return failed(received.substr(0, 200));
    if (!json.contains("header")) return failed(json.value("error", "its reply has no header"));
    return json;
  }
};

Gateway::Gateway(const ClusterConfig& config, const AddressBook& book, NodeId self, CatalogId catalog)
    : book_(book),
      catalog_(catalog),
      credentials_(derive_credentials(config.secret, catalog, config.nodes.at(self).address.host)) {
  static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  curl_ = std::make_unique<Curl>();
  if (initialised != CURLE_OK || !curl_->multi) fail(Errc::io, "cannot start libcurl");
  curl_multi_setopt(curl_->multi.get(), CURLMOPT_MAXCONNECTS, kept_connections);
}

Gateway::~Gateway() {
  for (const Transfer& transfer : transfers_)
    curl_multi_remove_handle(curl_->multi.get(), transfer.easy.get());
}

void Gateway::forget() {
  // The time between exchanges, when nobody reads the sockets, is not the member's fault.
  for (Transfer& transfer : transfers_) {
    transfer.wanted = false;
    transfer.deadline = after(forgotten_timeout);
  }
  collect();
}

void Gateway::send(NodeId node, const etcd::Request& request, Millis timeout, int tag) {
  const std::string url = etcd::client_url(book_.at(node)) + request.path;
  Transfer& transfer = transfers_.emplace_back(Transfer{node, tag, after(timeout)});
  CURL* easy = transfer.easy.get();
  curl_easy_setopt(easy, CURLOPT_URL, url.c_str());
  curl_easy_setopt(easy, CURLOPT_PROXY, "");
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  // Or giving up on one member would wait for a name server that does not answer.
  curl_easy_setopt(easy, CURLOPT_QUICK_EXIT, 1L);
  curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(easy, CURLOPT_HTTPHEADER, curl_->headers.get());
  curl_easy_setopt(easy, CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
  curl_easy_setopt(easy, CURLOPT_COPYPOSTFIELDS, request.body.c_str());
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, append);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, &transfer.received);
  // Trust our authority alone, not the system's.
  curl_easy_setopt(easy, CURLOPT_CAINFO, nullptr);
  curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
  set_blob(easy, CURLOPT_CAINFO_BLOB, credentials_.authority);
  set_blob(easy, CURLOPT_SSLCERT_BLOB, credentials_.certificate);
  set_blob(easy, CURLOPT_SSLKEY_BLOB, credentials_.key);
  if (curl_multi_add_handle(curl_->multi.get(), easy) != CURLM_OK) transfer.outcome = CURLE_FAILED_INIT;
}

bool Gateway::busy(NodeId node, int tag) const {
  return std::ranges::any_of(transfers_, [&](const Transfer& t) { return t.node == node && t.tag == tag; });
}

std::optional<Gateway::Answer> Gateway::collect() {
  CURLM* multi = curl_->multi.get();
  int count = 0;
  curl_multi_perform(multi, &count);
  while (const CURLMsg* message = curl_multi_info_read(multi, &count)) {
    for (Transfer& transfer : transfers_) {
      if (transfer.easy.get() == message->easy_handle) transfer.outcome = message->data.result;
    }
  }
  std::optional<Answer> answer;
  for (auto at = transfers_.begin(); at != transfers_.end() && !answer;) {
    if (!at->outcome && Clock::now() < at->deadline) {
      ++at;
      continue;
    }
    if (at->wanted) answer = Answer{at->node, at->tag, at->reply()};
    curl_multi_remove_handle(multi, at->easy.get());
    at = transfers_.erase(at);
  }
  return answer;
}

std::optional<Gateway::Answer> Gateway::next(Millis wait) {
  const std::size_t before = transfers_.size();
  auto answer = collect();
  if (answer || transfers_.size() < before) return answer;
  curl_multi_poll(curl_->multi.get(), nullptr, 0, static_cast<int>(wait.count()), nullptr);
  return collect();
}

Result<etcd::Json> Gateway::call(NodeId node, const etcd::Request& request, Millis timeout) {
  for (const Transfer& transfer : transfers_)
    curl_multi_remove_handle(curl_->multi.get(), transfer.easy.get());
  transfers_.clear();
  send(node, request, timeout, 0);
  while (true) {
    if (auto answer = next(until(transfers_.front().deadline))) return std::move(answer->reply);
  }
}

}  // namespace cairn::catalog
