#include "connection.hpp"

#include <fmt/core.h>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include <array>

#include "base/limits.hpp"

namespace cairn::object_service {
namespace {

namespace http = boost::beast::http;

constexpr Millis linger_limit = 2s;
constexpr std::size_t head_bytes = 16 * KiB;
constexpr std::uint64_t object_bytes = 5 * GiB;

std::string unescape(std::string_view text) {
  std::string plain;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      plain += text[i];
    } else if (const std::string digits(text.substr(i + 1, 2));
               digits.size() == 2 && boost::all(digits, boost::is_xdigit())) {
      plain += boost::algorithm::unhex(digits);
      i += 2;
    } else {
      throw S3Error(400, "InvalidURI", "The URL has a bad percent escape.");
    }
  }
  return plain;
}

void parse_target(std::string_view target, Request& request) {
  const std::size_t mark = target.find('?');
  request.path = unescape(target.substr(0, mark));
  if (!request.path.starts_with('/')) throw S3Error(400, "InvalidURI", "The path must start with a slash.");
  if (mark == std::string_view::npos) return;
  std::vector<std::string> pairs;
  boost::split(pairs, target.substr(mark + 1), [](char c) { return c == '&'; });
  for (const std::string& pair : pairs) {
    if (pair.empty()) continue;
    const std::size_t equals = pair.find('=');
    request.query[unescape(pair.substr(0, equals))] =
        equals == std::string::npos ? "" : unescape(pair.substr(equals + 1));
  }
}

std::string value_in(const std::map<std::string, std::string>& values, const std::string& name) {
  const auto found = values.find(name);
  return found == values.end() ? "" : found->second;
}

}  // namespace

std::string Request::header(const std::string& name) const { return value_in(headers, name); }
std::string Request::parameter(const std::string& name) const { return value_in(query, name); }

Request Connection::read_request(Millis limit) {
  keep_alive_ = head_only_ = false;
  http::request_parser<http::empty_body> parser;
  parser.header_limit(head_bytes);
  parser.body_limit(object_bytes);
  for (const Instant deadline = after(limit); !parser.is_header_done();) {
    boost::beast::error_code error = http::error::need_more;
    if (!read_ahead_.empty()) read_ahead_.erase(0, parser.put(boost::asio::buffer(read_ahead_), error));
    if (error == http::error::need_more) {
      std::array<std::byte, 4 * KiB> bytes{};
      read_ahead_ += text_of({bytes.data(), socket_.receive(bytes, deadline)});
    } else if (error) {
      throw S3Error(400, "BadRequest", error.message());
    }
  }
  if (parser.chunked()) throw S3Error(411, "MissingContentLength", "Give a Content-Length.");

  Request request;
  request.method = std::string(parser.get().method_string());
  parse_target(std::string(parser.get().target()), request);
  for (const auto& field : parser.get()) {
    request.headers[boost::to_lower_copy(std::string(field.name_string()))] = std::string(field.value());
  }
  request.body_bytes = unread_bytes_ = parser.content_length().value_or(0);
  awaits_continue_ = boost::iequals(request.header("expect"), "100-continue");
  keep_alive_ = parser.keep_alive();
  head_only_ = request.method == "HEAD";
  return request;
}

void Connection::read_body(ByteSpan into) {
  if (std::exchange(awaits_continue_, false)) write("HTTP/1.1 100 Continue\r\n\r\n");
  unread_bytes_ -= into.size();
  const std::size_t early = read_ahead_.copy(reinterpret_cast<char*>(into.data()), into.size());
  read_ahead_.erase(0, early);
  for (into = into.subspan(early); !into.empty();)
    into = into.subspan(socket_.receive(into, after(Socket::silence_limit)));
}

void Connection::send(const Reply& reply) {
  send_head(reply, reply.body.size());
  if (!head_only_) write(reply.body);
}

void Connection::send_head(const Reply& reply, std::uint64_t body_bytes) {
  std::string head = fmt::format("HTTP/1.1 {} {}\r\n", reply.status,
                                 std::string(http::obsolete_reason(http::int_to_status(reply.status))));
  for (const auto& [name, value] : reply.headers) head += fmt::format("{}: {}\r\n", name, value);
  if (reply.status != 204) head += fmt::format("content-length: {}\r\n", body_bytes);
  if (!reusable()) head += "connection: close\r\n";
  write(head + "\r\n");
}

void Connection::send_body(const archive::ObjectFile& object, std::uint64_t offset, std::size_t size) {
  socket_.send(object, offset, size);
}

void Connection::linger() {
  socket_.end_sending();
  std::array<std::byte, 16 * KiB> discarded{};
  for (const Instant deadline = after(linger_limit); Clock::now() < deadline;)
    socket_.receive(discarded, deadline);
}

}  // namespace cairn::object_service
