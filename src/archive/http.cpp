#include "archive/http.hpp"

#include <curl/curl.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <charconv>

#include "archive/authorities.hpp"
#include "base/openssl_use.hpp"

namespace cairn::archive {
namespace {

constexpr std::size_t idle_connections = 256;
constexpr std::size_t kept_body_bytes = 1 * GiB;
constexpr long copy_buffer_bytes = 256 * KiB;
// A larger body waits a round trip for the server's consent, so that a refusal does not cost it all.
constexpr std::uint64_t unasked_body_bytes = 1 * MiB;
constexpr long connect_limit_ms = 10'000;
constexpr long probe_period_s = 10;

int set_socket_options(void*, curl_socket_t socket, curlsocktype) {
  // Progress is seen only as the kernel takes bytes. If it took megabytes at once, a slow upload would
  // look stalled while they drain.
  const int unsent_bytes = 128 * KiB;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_bytes, sizeof unsent_bytes);
  ::fcntl(socket, F_SETFD, FD_CLOEXEC);
  return CURL_SOCKOPT_OK;
}

/// One request and its reply, on handles that outlive it.
class Exchange {
 public:
  Exchange(CURLM* multi, CURL* easy, const HttpRequest& request)
      : multi_(multi), easy_(easy), request_(request) {
    if (request.body_bytes <= unasked_body_bytes) lines_ = curl_slist_append(lines_, "Expect:");
    for (const auto& [name, value] : request.headers) {
      lines_ = curl_slist_append(lines_, fmt::format("{}: {}", name, value).c_str());
    }
    curl_easy_setopt(easy_, CURLOPT_URL, request.url.c_str());
    curl_easy_setopt(easy_, CURLOPT_HTTPHEADER, lines_);
    curl_easy_setopt(easy_, CURLOPT_ERRORBUFFER, error_);
    curl_easy_setopt(easy_, CURLOPT_WRITEFUNCTION, &Exchange::on_received);
    curl_easy_setopt(easy_, CURLOPT_WRITEDATA, this);
    curl_easy_setopt(easy_, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    if (sends()) {
      curl_easy_setopt(easy_, CURLOPT_UPLOAD, 1L);
      curl_easy_setopt(easy_, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body_bytes));
      curl_easy_setopt(easy_, CURLOPT_READFUNCTION, &Exchange::on_room_to_send);
      curl_easy_setopt(easy_, CURLOPT_READDATA, this);
    } else if (request.method == "HEAD") {
      curl_easy_setopt(easy_, CURLOPT_NOBODY, 1L);
    }
    curl_multi_add_handle(multi_, easy_);
  }

  ~Exchange() {
    const OpenSslUse use;
    curl_multi_remove_handle(multi_, easy_);
    curl_easy_reset(easy_);
    // Or libcurl would change the process's action for SIGPIPE while it frees the handle.
    curl_easy_setopt(easy_, CURLOPT_NOSIGNAL, 1L);
    curl_slist_free_all(lines_);
  }
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;

  HttpReply run(Retrier& effort) {
    const CURLcode code = transfer(effort);
    if (failure_) std::rethrow_exception(failure_);
    if (code != CURLE_OK && !enough_) {
      const bool untrusted = code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE;
      fail(untrusted ? Errc::refused : Errc::unavailable, "{} {}: {}{}", request_.method, request_.url,
           error_[0] != '\0' ? error_ : curl_easy_strerror(code),
           untrusted ? "; name the server's authority in ca_file or AWS_CA_BUNDLE" : "");
    }
    read_head();
    const bool has_body = request_.method == "GET" && reply_.status / 100 == 2;
    if (has_body && !reply_.headers.contains("content-length") &&
        !reply_.headers.contains("transfer-encoding")) {
      fail(Errc::unavailable, "GET {}: the reply does not give its length, so it may be cut short",
           request_.url);
    }
    return std::move(reply_);
  }

 private:
  bool sends() const { return request_.method == "PUT" || request_.method == "POST"; }

  /// The multi interface lets a stall or a stop end the wait at once.
  CURLcode transfer(Retrier& effort) {
    const std::stop_callback wake(effort.stop(), [this] { curl_multi_wakeup(multi_); });
    for (curl_off_t counted = 0;;) {
      int count = 0;
      const CURLMcode code = perform(count);
      if (code != CURLM_OK) fail(Errc::unavailable, "libcurl: {}", curl_multi_strerror(code));
      curl_off_t sent = 0;
      curl_off_t received = 0;
      curl_easy_getinfo(easy_, CURLINFO_SIZE_UPLOAD_T, &sent);
      curl_easy_getinfo(easy_, CURLINFO_SIZE_DOWNLOAD_T, &received);
      effort.moved(std::max<curl_off_t>(0, sent + received - counted));
      counted = sent + received;
      if (const CURLMsg* done = curl_multi_info_read(multi_, &count)) return done->data.result;

      effort.check_stop();
      const Millis left = until(effort.stalls_at(std::min<std::uint64_t>(sent, unseen_bytes)));
      if (left == 0ms && sent > 0) effort.write_is_late();
      if (left == 0ms) fail(Errc::unavailable, "{} {}: no answer in time", request_.method, request_.url);
      curl_multi_poll(multi_, nullptr, 0, static_cast<int>(std::min<Millis>(left, 1s).count()), nullptr);
    }
  }

  CURLMcode perform(int& running) {
    const OpenSslUse use;
    return curl_multi_perform(multi_, &running);
  }

  void read_head() {
    if (reply_.status != 0) return;
    curl_easy_getinfo(easy_, CURLINFO_RESPONSE_CODE, &reply_.status);
    for (curl_header* header = nullptr; (header = curl_easy_nextheader(easy_, CURLH_HEADER, -1, header));) {
      std::string name = header->name;
      for (char& c : name) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
      reply_.headers[name] = header->value;
    }
  }

  static std::size_t on_received(char* data, std::size_t, std::size_t size, void* self) {
    auto& exchange = *static_cast<Exchange*>(self);
    Piece piece = Piece::keep;
    try {
      exchange.read_head();
      if (exchange.request_.receiver)
        piece = exchange.request_.receiver(exchange.reply_, bytes_of({data, size}));
      if (piece == Piece::keep) exchange.reply_.body.append(data, size);
    } catch (...) {
      exchange.failure_ = std::current_exception();
      return CURL_WRITEFUNC_ERROR;
    }
    exchange.enough_ = piece == Piece::enough;
    return exchange.enough_ || exchange.reply_.body.size() > kept_body_bytes ? CURL_WRITEFUNC_ERROR : size;
  }

  static std::size_t on_room_to_send(char* into, std::size_t, std::size_t room, void* self) {
    auto& exchange = *static_cast<Exchange*>(self);
    try {
      return exchange.fill({reinterpret_cast<std::byte*>(into), room});
    } catch (...) {
      exchange.failure_ = std::current_exception();
      return CURL_READFUNC_ABORT;
    }
  }

  std::size_t fill(ByteSpan room) {
    std::size_t filled = 0;
    while (filled < room.size() && body_offset_ < request_.body_bytes) {
      if (unsent_.empty()) unsent_ = request_.body();
      const std::size_t size = std::min(room.size() - filled, unsent_.size());
      std::copy_n(unsent_.data(), size, room.data() + filled);
      // A part is freed before the next is asked for, and before the wait for the reply.
      unsent_ = size < unsent_.size() ? unsent_.slice(size, unsent_.size() - size) : Buffer();
      filled += size;
      body_offset_ += size;
    }
    return filled;
  }

  CURLM* multi_;
  CURL* easy_;
  const HttpRequest& request_;
  curl_slist* lines_ = nullptr;
  char error_[CURL_ERROR_SIZE] = {};
  Buffer unsent_;
  std::uint64_t body_offset_ = 0;
  std::exception_ptr failure_;
  HttpReply reply_;
  bool enough_ = false;
};

}  // namespace

std::optional<std::uint64_t> parse_number(std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

std::string HttpReply::header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

/// The multi handle keeps the socket open between requests.
struct HttpClient::Connection {
  std::unique_ptr<CURLM, OpenSslFree<curl_multi_cleanup>> multi{curl_multi_init()};
  std::unique_ptr<CURL, OpenSslFree<curl_easy_cleanup>> easy{curl_easy_init()};
};

HttpClient::HttpClient(std::string ca_file, bool direct) : ca_file_(std::move(ca_file)), direct_(direct) {
  const OpenSslUse use;
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  require(started == CURLE_OK, "libcurl starts");
}

HttpClient::~HttpClient() = default;

std::unique_ptr<HttpClient::Connection> HttpClient::take_connection() {
  const OpenSslUse use;
  const std::scoped_lock lock(mutex_);
  if (idle_.empty()) return std::make_unique<Connection>();
  auto connection = std::move(idle_.back());
  idle_.pop_back();
  return connection;
}

HttpReply HttpClient::send(const HttpRequest& request, Retrier& effort) {
  auto connection = take_connection();
  if (!connection->easy || !connection->multi) fail(Errc::unavailable, "libcurl is out of resources");
  CURL* easy = connection->easy.get();
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  // Or giving up would wait for a name server that does not answer.
  curl_easy_setopt(easy, CURLOPT_QUICK_EXIT, 1L);
  // HTTP/2 would only add a flow-control window to each bulk transfer.
  curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(easy, CURLOPT_CONNECTTIMEOUT_MS, connect_limit_ms);
  // A server that lost power after it took a request says so only when it is next sent something.
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPIDLE, probe_period_s);
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPINTVL, probe_period_s);
  curl_easy_setopt(easy, CURLOPT_BUFFERSIZE, copy_buffer_bytes);
  curl_easy_setopt(easy, CURLOPT_UPLOAD_BUFFERSIZE, copy_buffer_bytes);
  curl_easy_setopt(easy, CURLOPT_SOCKOPTFUNCTION, &set_socket_options);
  if (direct_) curl_easy_setopt(easy, CURLOPT_NOPROXY, "*");
  trust_authorities(easy, ca_file_);

  HttpReply reply;
  try {
    reply = Exchange(connection->multi.get(), easy, request).run(effort);
  } catch (const Unavailable&) {
    // The server may have forgotten all kept connections, and each would take a try to find that out.
    const OpenSslUse use;
    const std::scoped_lock lock(mutex_);
    idle_.clear();
    throw;
  }
  const std::scoped_lock lock(mutex_);
  if (idle_.size() < idle_connections) idle_.push_back(std::move(connection));
  return reply;
}

}  // namespace cairn::archive
