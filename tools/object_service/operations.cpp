#include "operations.hpp"

#include <fmt/chrono.h>
#include <sys/stat.h>
#include <boost/algorithm/hex.hpp>
#include <pugixml.hpp>

#include <charconv>
#include <sstream>
#include <thread>

#include "archive/digest.hpp"
#include "archive/http.hpp"
#include "base/crc32c.hpp"
#include "base/limits.hpp"

namespace cairn::object_service {
namespace {

using archive::FileTree;
using archive::parse_number;

constexpr std::uint64_t keys_in_page = 1000;
constexpr std::uint64_t piece_bytes = 256 * KiB;

void add_text(pugi::xml_node parent, const char* name, const std::string& text) {
  parent.append_child(name).text().set(text.c_str());
}

Reply xml_reply(int status, const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return {status, {{"content-type", "application/xml"}}, text.str()};
}

struct stat status_of(const archive::ObjectFile& object) {
  struct stat status{};
  if (::fstat(object.file.get(), &status) != 0) fail_errno("cannot examine an object");
  return status;
}

bool is_a_day_old(const archive::ObjectFile& object) {
  using std::chrono::system_clock;
  return system_clock::now() - system_clock::from_time_t(status_of(object).st_mtime) > std::chrono::days(1);
}

/// What was given with each object's bytes. The files are plain, so this lasts only as long as the process.
class Notes {
 public:
  void set(const std::string& key, Headers headers) {
    const std::lock_guard lock(mutex_);
    by_key_[key] = std::move(headers);
  }
  void erase(const std::string& key) {
    const std::lock_guard lock(mutex_);
    by_key_.erase(key);
  }
  /// Empty unless they have that ETag.
  Headers get(const std::string& key, const std::string& etag) const {
    const std::lock_guard lock(mutex_);
    const auto found = by_key_.find(key);
    return found != by_key_.end() && found->second.at("etag") == etag ? found->second : Headers();
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, Headers> by_key_;
};

Notes& notes() {
  static Notes all;
  return all;
}

/// The ETag is not an MD5, which would have to be stored beside the plain file.
Headers headers_of(const archive::ObjectFile& object) {
  const struct stat status = status_of(object);
  return {
      {"etag", fmt::format("\"{:x}-{:x}-{:x}\"", status.st_mtim.tv_sec, status.st_mtim.tv_nsec, object.size)},
      {"last-modified", fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(status.st_mtime))}};
}

/// Calls `move(done, size)` for each piece of the first `bytes` of a transfer, as the caps allow.
template <class Move>
void pace(const Call& call, std::uint64_t total, std::uint64_t bytes, const Move& move) {
  const std::uint64_t stream_rate = call.conditions.stream_rate;
  Instant due = Clock::now();
  for (std::uint64_t done = 0, allowed = 0; done < bytes;) {
    if (done == allowed) allowed += call.conditions.link.take_turn(total, bytes - done);
    const std::size_t size = std::min(allowed - done, piece_bytes);
    if (stream_rate != 0) std::this_thread::sleep_until(due = next_due(due, size, stream_rate));
    if (call.conditions.in_total_outage()) throw HangUp();
    move(done, size);
    done += size;
  }
}

/// A request's body, without the framing if it is in the aws-chunked encoding.
class Body {
 public:
  explicit Body(const Call& call)
      : call_(call),
        chunked_(call.request.header(archive::payload_hash_header) == archive::unsigned_chunks) {}

  std::uint64_t size() const {
    if (!chunked_) return call_.request.body_bytes;
    const auto size = parse_number(call_.request.header(archive::decoded_size_header));
    if (!size) throw S3Error(411, "MissingContentLength", "Give the decoded length.");
    return *size;
  }

  void read(ByteSpan into) {
    if (!chunked_) return take(into);
    while (!into.empty()) {
      if (in_chunk_ == 0) in_chunk_ = chunk_size();
      if (in_chunk_ == 0) malformed();
      const std::size_t size = std::min<std::uint64_t>(into.size(), in_chunk_);
      take(into.first(size));
      into = into.subspan(size);
      in_chunk_ -= size;
      if (in_chunk_ == 0 && !line().empty()) malformed();
    }
  }

  /// After the last byte. Empty if none was given.
  std::string checksum() {
    if (!chunked_) return call_.request.header(archive::checksum_header);
    if (in_chunk_ != 0 || chunk_size() != 0) malformed();
    const std::string trailer = line();
    const std::string name = archive::checksum_header + std::string(":");
    if (!trailer.starts_with(name)) throw S3Error(501, "NotImplemented", "The trailer must be a CRC32C.");
    if (!line().empty()) malformed();
    return trailer.substr(name.size());
  }

 private:
  [[noreturn]] static void malformed() { throw S3Error(400, "IncompleteBody", "The chunks are malformed."); }

  void take(ByteSpan into) {
    taken_ += into.size();
    if (taken_ > call_.request.body_bytes) malformed();
    call_.connection.read_body(into);
  }

  std::string line() {
    std::string text;
    for (std::byte next{}; !text.ends_with("\r\n"); text += static_cast<char>(next)) {
      if (text.size() == KiB) malformed();
      take({&next, 1});
    }
    return text.substr(0, text.size() - 2);
  }

  std::uint64_t chunk_size() {
    const std::string text = line();
    std::uint64_t size = 0;
    if (std::from_chars(text.data(), text.data() + text.size(), size, 16).ec != std::errc()) malformed();
    return size;
  }

  const Call& call_;
  const bool chunked_;
  std::uint64_t taken_ = 0;
  std::uint64_t in_chunk_ = 0;
};

/// Receives the body and checks it. Returns its CRC32C header if that was checked, else nothing.
std::string receive_body(const Call& call, const std::function<void(ByteView)>& take) {
  const std::string hash = call.request.header(archive::payload_hash_header);
  const bool chunked = hash == archive::unsigned_chunks && !call.conditions.strikes(Fault::reject_chunks);
  if (hash.starts_with("STREAMING-") && !chunked)
    throw S3Error(501, "NotImplemented", "Send the body without chunks.");
  const bool hashed = hash != archive::unsigned_payload && !chunked;
  Body body(call);
  const std::uint64_t total = body.size();
  const bool damage = call.conditions.strikes(Fault::damage_upload);

  archive::Sha256 sha256;
  std::uint32_t crc = 0;
  const Buffer buffer = Buffer::allocate(std::min<std::uint64_t>(total, piece_bytes));
  pace(call, total, total, [&](std::uint64_t done, std::size_t size) {
    const ByteSpan piece = buffer.span().first(size);
    body.read(piece);
    call.conditions.counters.bytes_written += size;
    if (damage && done == 0) piece[0] ^= std::byte{1};
    if (hashed) sha256.add(piece);
    crc = crc32c(piece, crc);
    take(piece);
  });

  if (hashed && sha256.hex() != hash)
    throw S3Error(400, "XAmzContentSHA256Mismatch", "The SHA-256 is wrong.");
  std::string checksum = body.checksum();
  if (checksum.empty() || call.conditions.strikes(Fault::ignore_checksum)) return "";
  if (checksum != archive::crc32c_header(crc)) throw S3Error(400, "BadDigest", "The CRC32C is wrong.");
  return checksum;
}

struct Range {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

/// Empty for a header that HTTP says to ignore.
std::optional<Range> parse_range(std::string_view header, std::uint64_t object_size) {
  constexpr std::string_view unit = "bytes=";
  const std::size_t dash = header.find('-');
  if (!header.starts_with(unit) || dash == std::string_view::npos) return std::nullopt;
  const auto first = parse_number(header.substr(unit.size(), dash - unit.size()));
  const auto last = parse_number(header.substr(dash + 1));
  std::uint64_t offset = 0;
  std::uint64_t end = object_size;
  if (first && last && *first <= *last) {
    offset = *first;
    if (*last < object_size) end = *last + 1;
  } else if (first && header.ends_with('-')) {
    offset = *first;
  } else if (last && dash == unit.size()) {
    offset = object_size - std::min(*last, object_size);
  } else {
    return std::nullopt;
  }
  if (offset >= object_size) throw S3Error(416, "InvalidRange", "The range starts past the object's end.");
  return Range{offset, end - offset};
}

void check_quota(const Call& call) {
  const std::uint64_t quota = call.conditions.quota_bytes;
  if (quota == 0) return;
  std::uint64_t used = call.request.body_bytes;
  for (const std::string& key : call.bucket.list("")) {
    if (const auto object = call.bucket.find(key)) used += object->size;
  }
  if (used > quota) throw S3Error(403, "QuotaExceeded", "The bucket is full.");
}

void check_deletable(const Call& call, const std::string& key) {
  if (key.find("data/") != std::string::npos && call.conditions.strikes(Fault::keep_packs))
    throw S3Error(403, "AccessDenied", "The bucket's policy forbids that.");
}

std::string listing_start(const Request& request) {
  if (!request.query.contains("continuation-token")) return request.parameter("start-after");
  try {
    return boost::algorithm::unhex(request.parameter("continuation-token"));
  } catch (const boost::algorithm::hex_decode_error&) {
    throw S3Error(400, "InvalidArgument", "The continuation token is not one of ours.");
  }
}

}  // namespace

void Call::answer(const Reply& reply) const {
  if (conditions.strikes(Fault::lost_reply)) throw HangUp();
  connection.send(reply);
}

void put_object(const Call& call) {
  ++call.conditions.counters.puts;
  const Headers& given = call.request.headers;
  if ((given.contains(archive::checksum_header) || given.contains("x-amz-trailer")) &&
      call.conditions.strikes(Fault::reject_checksum))
    throw S3Error(400, "InvalidArgument", "The checksum's header is unknown here.");
  if (!given.contains(archive::checksum_kind_header) && !given.contains("content-md5") &&
      call.conditions.strikes(Fault::demand_checksum))
    throw S3Error(400, "InvalidRequest", "A bucket with Object Lock needs a checksum.");
  if (given.contains("x-amz-trailer") && call.conditions.strikes(Fault::fail_chunks))
    throw S3Error(500, "InternalError", "An injected fault.");
  check_quota(call);
  FileTree::Upload upload(call.bucket);
  const std::string checksum = receive_body(call, [&](ByteView piece) { upload.write(piece); });
  Reply reply{.headers = {{"etag", "\"gone\""}}};
  const bool lost = call.conditions.strikes(Fault::lost_write);
  if (!lost) {
    if (call.request.header("if-none-match") != "*" || call.conditions.strikes(Fault::ignore_condition)) {
      upload.publish(call.key);
    } else if (!upload.publish_if_new(call.key)) {
      throw S3Error(412, "PreconditionFailed", "The key exists.");
    }
    if (const auto object = call.bucket.find(call.key)) reply.headers = headers_of(*object);
  }
  if (!checksum.empty()) reply.headers[archive::checksum_header] = checksum;
  Headers noted = reply.headers;
  std::ranges::copy_if(given, std::inserter(noted, noted.end()),
                       [](const auto& header) { return header.first.starts_with("x-amz-meta-"); });
  if (!lost) notes().set(call.key, std::move(noted));
  call.answer(reply);
}

void get_object(const Call& call) {
  const bool head_only = call.request.method == "HEAD";
  ++(head_only ? call.conditions.counters.heads : call.conditions.counters.gets);
  if (head_only && call.key.starts_with("data/")) ++call.conditions.counters.data_heads;
  const auto object = call.bucket.find(call.key);
  if (!object) throw S3Error(404, "NoSuchKey", "There is no such key.");
  if (!head_only && is_a_day_old(*object) && call.conditions.strikes(Fault::cold_storage))
    throw S3Error(403, "InvalidObjectState", "The object cannot be read in its present state.");

  Reply reply{.headers = headers_of(*object)};
  reply.headers.merge(notes().get(call.key, reply.headers.at("etag")));
  if (call.request.header("x-amz-checksum-mode") != "ENABLED") reply.headers.erase(archive::checksum_header);
  Range range{0, object->size};
  const std::string header = call.request.header("range");
  if (!header.empty() && !call.conditions.strikes(Fault::ignore_range)) {
    if (const auto asked = parse_range(header, object->size)) {
      range = *asked;
      if (!call.conditions.strikes(Fault::unmarked_range)) {
        reply.status = call.conditions.strikes(Fault::range_as_200) ? 200 : 206;
        reply.headers["content-range"] =
            fmt::format("bytes {}-{}/{}", range.offset, range.offset + range.size - 1, object->size);
      }
    }
  }
  if (call.conditions.strikes(Fault::lost_reply)) throw HangUp();
  call.connection.send_head(reply, range.size);
  if (head_only) return;

  const bool cut = call.conditions.strikes(Fault::short_body);
  pace(call, range.size, cut ? range.size / 2 : range.size, [&](std::uint64_t done, std::size_t size) {
    call.conditions.counters.bytes_read += size;
    call.connection.send_body(*object, range.offset + done, size);
  });
  if (cut) throw HangUp();
}

void delete_object(const Call& call) {
  ++call.conditions.counters.deletes;
  check_deletable(call, call.key);
  call.bucket.remove({call.key});
  notes().erase(call.key);
  call.answer({.status = 204});
}

void delete_objects(const Call& call) {
  if (call.conditions.strikes(Fault::reject_batches))
    throw S3Error(501, "NotImplemented", "Delete the objects one by one.");
  ++call.conditions.counters.deletes;
  if (call.request.body_bytes > 2 * MiB) throw S3Error(400, "MalformedXML", "The list is too long.");
  if (!call.request.headers.contains(archive::checksum_header) &&
      !call.request.headers.contains("content-md5"))
    throw S3Error(400, "InvalidRequest", "The list needs a checksum.");
  std::string text;
  receive_body(call, [&](ByteView piece) { text += text_of(piece); });
  pugi::xml_document list;
  list.load_buffer(text.data(), text.size());
  const auto objects = list.child("Delete").children("Object");
  if (objects.empty() || std::cmp_greater(std::distance(objects.begin(), objects.end()), keys_in_page))
    throw S3Error(400, "MalformedXML", "List from 1 to 1,000 objects.");

  pugi::xml_document document;
  pugi::xml_node result = document.append_child("DeleteResult");
  std::vector<std::string> keys;
  for (const pugi::xml_node object : objects) {
    const std::string key = object.child_value("Key");
    if (!FileTree::can_hold(key)) throw S3Error(400, "InvalidArgument", "No file can have that key.");
    check_deletable(call, key);
    const bool admitted = call.conditions.prefix_writes.admits(call.request.path + "/" + key);
    const pugi::xml_node outcome = result.append_child(admitted ? "Deleted" : "Error");
    add_text(outcome, "Key", key);
    if (admitted) {
      keys.push_back(key);
    } else {
      ++call.conditions.counters.throttled;
      add_text(outcome, "Code", "SlowDown");
    }
  }
  call.bucket.remove(keys);
  for (const std::string& key : keys) notes().erase(key);
  call.answer(xml_reply(200, document));
}

void list_objects(const Call& call) {
  ++call.conditions.counters.lists;
  const Request& request = call.request;
  const std::string delimiter = request.parameter("delimiter");
  if (request.parameter("list-type") != "2" || (!delimiter.empty() && delimiter != "/")) {
    throw S3Error(501, "NotImplemented", "Only ListObjectsV2 is served, with no delimiter but a slash.");
  }
  const std::vector<std::string> keys = call.bucket.list(request.parameter("prefix"), delimiter.empty());
  const std::uint64_t most = parse_number(request.parameter("max-keys")).value_or(keys_in_page);
  const bool by_marker = call.conditions.strikes(Fault::list_by_marker);
  const auto first =
      std::ranges::upper_bound(keys, by_marker ? request.parameter("marker") : listing_start(request));
  const auto end = first + std::min<std::ptrdiff_t>(keys.end() - first, std::min(most, keys_in_page));

  pugi::xml_document document;
  pugi::xml_node page = document.append_child("ListBucketResult");
  const bool more = end != first && end != keys.end();
  add_text(page, "IsTruncated", more ? "true" : "false");
  if (more && !by_marker) add_text(page, "NextContinuationToken", hex_of(*(end - 1)));
  for (const std::string& key : std::span(first, end)) {
    if (call.conditions.strikes(Fault::omit_listing)) continue;
    if (key.ends_with('/')) {
      add_text(page.append_child("CommonPrefixes"), "Prefix", key);
      continue;
    }
    const auto object = call.bucket.find(key);
    if (!object) continue;
    const pugi::xml_node entry = page.append_child("Contents");
    add_text(entry, "Key", key);
    add_text(entry, "Size", std::to_string(object->size));
  }
  call.answer(xml_reply(200, document));
}

Reply error_reply(const S3Error& error, std::chrono::system_clock::time_point now) {
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("Error");
  add_text(root, "Code", error.code);
  add_text(root, "Message", error.what());
  Reply reply = xml_reply(error.status, document);
  reply.headers["date"] =
      fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(std::chrono::system_clock::to_time_t(now)));
  return reply;
}

}  // namespace cairn::object_service
