// The archive in an S3 bucket. No status is believed alone: see docs/archive.md.
#include <pugixml.hpp>

#include "archive/back_ends.hpp"
#include "archive/digest.hpp"
#include "archive/names.hpp"
#include "archive/s3_bucket.hpp"
#include "base/crc32c.hpp"
#include "base/ids.hpp"

namespace cairn::archive {
namespace {

/// An ETag sets an object apart from an error or a proxy's page that came with status 200.
bool is_object(const HttpReply& reply) {
  return (reply.status == 200 || reply.status == 206) && reply.headers.contains("etag");
}

bool is_absent(const HttpReply& reply) { return reply.status == 404 && error_code(reply) == "NoSuchKey"; }

S3Request with_crc(S3Request request) {
  std::uint32_t crc = 0;
  read_through(request.body, [&](ByteView part) { crc = crc32c(part, crc); });
  request.headers[checksum_header] = crc32c_header(crc);
  request.headers[checksum_kind_header] = "CRC32C";
  return request;
}

/// Needs only one pass over the body. `crc` is set as that is sent.
S3Request with_trailing_crc(S3Request request, std::uint32_t& crc) {
  request.headers = {{"content-encoding", "aws-chunked"},
                     {payload_hash_header, unsigned_chunks},
                     {decoded_size_header, std::to_string(request.body.size)},
                     {"x-amz-trailer", checksum_header},
                     {checksum_kind_header, "CRC32C"}};
  request.body = with_crc_trailer(request.body, crc);
  return request;
}

/// Whether a server that does not know the checksum's headers could have said this.
bool may_reject_crc(const HttpReply& reply) {
  const std::string code = error_code(reply);
  return code == "NotImplemented" || code == "InvalidArgument" || code == "InvalidRequest";
}

/// Where a reply's body lies in its object.
struct Extent {
  std::uint64_t offset = 0;
  std::optional<std::uint64_t> object_size;
};

std::optional<Extent> extent_of(const HttpReply& reply) {
  if (!is_object(reply)) return std::nullopt;
  // Some servers send a part with status 200.
  const std::string range = reply.header("content-range");  // "bytes FIRST-LAST/SIZE"
  if (reply.status == 200 && range.empty()) return Extent{0, parse_number(reply.header("content-length"))};
  constexpr std::string_view unit = "bytes ";
  if (!range.starts_with(unit)) return std::nullopt;
  const auto first = parse_number(range.substr(unit.size(), range.find('-') - unit.size()));
  if (!first) return std::nullopt;
  return Extent{*first, parse_number(range.substr(range.rfind('/') + 1))};
}

/// Picks a range out of a body, which is the whole object if the server ignored the Range header.
class RangeReceiver {
 public:
  RangeReceiver(std::uint64_t offset, ByteSpan into) : wanted_offset_(offset), unfilled_(into) {}

  Piece operator()(const HttpReply& reply, ByteView piece) {
    if (received_ == 0) extent_ = extent_of(reply);
    if (!extent_) return Piece::keep;
    const std::uint64_t offset = extent_->offset + received_;
    received_ += piece.size();
    if (unfilled_.empty() || offset > wanted_offset_) return Piece::enough;
    piece = piece.subspan(std::min<std::uint64_t>(wanted_offset_ - offset, piece.size()));
    const std::size_t size = std::min(piece.size(), unfilled_.size());
    std::copy_n(piece.begin(), size, unfilled_.begin());
    unfilled_ = unfilled_.subspan(size);
    wanted_offset_ += size;
    return Piece::taken;
  }

  bool filled() const { return unfilled_.empty(); }
  std::uint64_t received() const { return received_; }

 private:
  std::uint64_t wanted_offset_;
  ByteSpan unfilled_;
  std::optional<Extent> extent_;
  std::uint64_t received_ = 0;
};

class S3Archive final : public Archive {
 public:
  explicit S3Archive(const ArchiveConfig& config) : config_(config), bucket_(config) {}

  void put_stream(const std::string& name, const Content& content, const Patience& patience) override {
    check_name(name);
    const std::uint64_t size = content.size;
    Effort effort(patience, &counters.bytes_sent);
    const Content body = effort.untimed(content);
    bool uploaded = false;  // A confirmation that fails is not worth another upload.
    effort.persevere([&] {
      if (!uploaded) upload(name, body, effort);
      uploaded = true;
      if (try_size_of(name, effort) == size) return;
      uploaded = false;
      fail(Errc::unavailable, "the archive acknowledged {}, but does not hold all of it", name);
    });
    counters.bytes_written += size;
  }

  bool surely_holds(const std::string& name, std::uint64_t size, const Patience& patience) override {
    check_name(name);
    Effort effort(patience);
    return effort.persevere([&] {
      const S3Request request{.method = "HEAD", .name = name};
      const HttpReply reply = bucket_.send(request, effort);
      if (reply.status >= 500 && reply.status != 501) bucket_.reject(request, reply);
      const auto head = extent_of(reply);
      return head && head->object_size == size;
    });
  }

  void check_server(const Patience& patience) override {
    if (server_checked_) return;
    S3Archive uncounted(config_);
    const std::string name = "probe-" + random_token(16);
    const auto probed = attempt([&] {
      uncounted.probe(name, patience);
      checks_trailers_ = uncounted.probe_trailer(name, patience);
    });
    // An archive that does not answer would keep the caller waiting twice.
    if (probed.code() != Errc::unavailable) (void)attempt([&] { uncounted.remove(name, patience); });
    if (!probed.ok()) raise(probed.failure());
    server_checked_ = true;
  }

  std::string create(const std::string& name, const std::string& bytes, const Patience& patience) override {
    check_name(name);
    check_server(patience);
    Effort effort(patience);
    return effort.persevere([&] {
      // Every try looks first, which also guards against a server that has changed since its check.
      if (auto held = try_get(name, effort)) return std::move(*held);
      if (try_create(name, bytes, effort)) counters.bytes_written += bytes.size();
      if (auto held = try_get(name, effort)) return std::move(*held);
      fail(Errc::unavailable, "the archive acknowledged {}, but does not hold it", name);
    });
  }

  std::optional<std::string> get(const std::string& name, const Patience& patience) override {
    check_name(name);
    Effort effort(patience);
    return effort.persevere([&] { return try_get(name, effort); });
  }

  std::optional<Buffer> get_range(const std::string& name, std::uint64_t offset, std::size_t length,
                                  const Patience& patience) override {
    check_name(name);
    // HTTP cannot ask for an empty range, or one whose end overflows.
    if (offset + length <= offset) {
      const auto size = size_of(name, patience);
      if (!size) return std::nullopt;
      check_range(name, *size, offset, length);
      return Buffer();
    }
    const Buffer bytes = Buffer::allocate(length);
    Effort effort(patience);
    const bool found = effort.persevere([&] { return try_get_range(name, offset, bytes.span(), effort); });
    return found ? std::optional(bytes) : std::nullopt;
  }

  std::optional<std::uint64_t> size_of(const std::string& name, const Patience& patience) override {
    check_name(name);
    Effort effort(patience);
    return effort.persevere([&] { return try_size_of(name, effort); });
  }

  std::vector<std::string> list(const std::string& prefix, const Patience& patience) override {
    return list_after(prefix, "", patience);
  }

  std::vector<std::string> list_after(const std::string& prefix, const std::string& after,
                                      const Patience& patience) override {
    std::vector<std::string> names = list_pages(prefix, after, true, patience);
    std::erase_if(names, [&](const std::string& name) {
      return name <= after || !name.starts_with(prefix) || !is_name(name);
    });
    std::ranges::sort(names);
    names.erase(std::unique(names.begin(), names.end()), names.end());
    return names;
  }

  std::vector<std::string> list_folders(const std::string& folder, const Patience& patience) override {
    return folders_below(folder, list_pages(folder, "", false, patience));
  }

  void remove(const std::string& name, const Patience& patience) override {
    check_name(name);
    const S3Request request{.method = "DELETE", .name = name};
    Effort effort(patience);
    effort.persevere([&] {
      const HttpReply reply = bucket_.send(request, effort);
      const bool removed = reply.status == 204 || (reply.status == 200 && reply.body.empty());
      if (!removed && !is_absent(reply)) bucket_.reject(request, reply);
    });
  }

 private:
  void probe(const std::string& name, const Patience& patience) {
    const std::string first = "abcdefghijklmnopqrstuvwxyz";
    put(name, {Buffer::copy_of(bytes_of(first))}, patience);
    Effort effort(patience);
    effort.persevere([&] {
      std::array<std::byte, 5> part{};
      RangeReceiver receiver(7, part);
      const S3Request request{.method = "GET",
                              .name = name,
                              .headers = {{"range", "bytes=7-11"}},
                              .receiver = std::ref(receiver)};
      const HttpReply reply = bucket_.send(request, effort);
      if (!is_object(reply)) bucket_.reject(request, reply);
      if (std::ranges::equal(part, bytes_of(first).subspan(7, 5))) return;
      fail(Errc::refused,
           "the S3 server of {} answers a range with other bytes, so what is stored there could not be read; "
           "use another server, or a directory",
           config_.url);
    });
    effort.persevere([&] {
      const bool accepted = try_create(name, "second", effort);
      if (try_get(name, effort) == "second") {
        fail(Errc::refused,
             "the S3 server of {} ignores If-None-Match, so two clusters could overwrite each other's "
             "versions "
             "there; use a server that honours it, or a directory",
             config_.url);
      }
      if (accepted) fail(Errc::unavailable, "the archive acknowledged {}, but does not hold it", name);
    });
  }

  /// Only a server that has decoded the chunks can repeat their CRC. Another might store them as they are.
  bool probe_trailer(const std::string& name, const Patience& patience) {
    std::uint32_t crc = 0;
    const S3Request request = with_trailing_crc(
        {.method = "PUT", .name = name, .body = content_of({Buffer::copy_of(bytes_of(name))})}, crc);
    Effort effort(patience);
    auto repeated = attempt([&] {
      return effort.persevere([&] {
        const HttpReply reply = bucket_.send(request, effort);
        if (!is_object(reply) && error_code(reply) != "XAmzContentSHA256Mismatch")
          bucket_.reject(request, reply);
        return reply.header(checksum_header) == crc32c_header(crc);
      });
    });
    return repeated.ok() && repeated.value();
  }

  /// Returns false if the server said that the name exists.
  bool try_create(const std::string& name, const std::string& bytes, Effort& effort) {
    const Content body = content_of({Buffer::copy_of(bytes_of(bytes))});
    const S3Request request{.method = "PUT", .name = name, .headers = {{"if-none-match", "*"}}, .body = body};
    const HttpReply reply = send_signed(request, effort);
    if (!is_object(reply) && reply.status != 412) bucket_.reject(request, reply);
    return is_object(reply);
  }

  /// Returns when the server has said that it checked these bytes and stored them. A CRC32C costs far
  /// less than a signed SHA-256, but only a server that repeats it in its reply has checked it.
  void upload(const std::string& name, const Content& body, Effort& effort) {
    const S3Request request{.method = "PUT", .name = name, .body = body};
    if (checks_crc_) {
      std::uint32_t crc = 0;
      S3Request cheap = checks_trailers_ ? with_trailing_crc(request, crc) : with_crc(request);
      cheap.headers.emplace(payload_hash_header, unsigned_payload);
      const HttpReply reply = bucket_.send(cheap, effort);
      cheap.headers.emplace(checksum_header, crc32c_header(crc));
      if (is_object(reply) && reply.header(checksum_header) == cheap.headers[checksum_header]) return;
      if (!is_object(reply) && !may_reject_crc(reply)) bucket_.reject(request, reply);
    }
    const HttpReply reply = bucket_.send(request, effort);
    if (!is_object(reply)) bucket_.reject(request, reply);
    checks_crc_ = false;
  }

  /// For bytes that cannot be replaced, and so are always signed. Object Lock demands a checksum besides.
  HttpReply send_signed(const S3Request& request, Effort& effort) {
    if (checks_crc_) {
      HttpReply reply = bucket_.send(with_crc(request), effort);
      if (!may_reject_crc(reply)) return reply;
    }
    return bucket_.send(request, effort);
  }

  std::optional<std::string> try_get(const std::string& name, Effort& effort) {
    const S3Request request{.method = "GET", .name = name};
    HttpReply reply = bucket_.send(request, effort);
    if (is_absent(reply)) return std::nullopt;
    if (!is_object(reply) || reply.status != 200) bucket_.reject(request, reply);
    count_read(reply.body.size());
    return std::move(reply.body);
  }

  /// Returns false if the object is absent.
  bool try_get_range(const std::string& name, std::uint64_t offset, ByteSpan into, Effort& effort) {
    RangeReceiver receiver(offset, into);
    const S3Request request{
        .method = "GET",
        .name = name,
        .headers = {{"range", fmt::format("bytes={}-{}", offset, offset + into.size() - 1)}},
        .receiver = std::ref(receiver)};
    const HttpReply reply = bucket_.send(request, effort);
    if (is_object(reply)) count_read(receiver.received());
    if (receiver.filled()) return true;
    if (is_absent(reply)) return false;
    if (!is_object(reply) && reply.status != 416) bucket_.reject(request, reply);

    // Either the object is short or only this reply is.
    const auto size = try_size_of(name, effort);
    if (!size) return false;
    check_range(name, *size, offset, into.size());
    fail(Errc::unavailable, "the archive did not send the range of {} that was asked for", name);
  }

  std::optional<std::uint64_t> try_size_of(const std::string& name, Effort& effort) {
    const auto head = extent_of(bucket_.send({.method = "HEAD", .name = name}, effort));
    if (head && head->object_size) return head->object_size;

    // A reply to HEAD has no body to say what is missing or wrong, so ask for a byte.
    std::byte first_byte{};
    RangeReceiver receiver(0, {&first_byte, 1});
    const S3Request request{
        .method = "GET", .name = name, .headers = {{"range", "bytes=0-0"}}, .receiver = std::ref(receiver)};
    const HttpReply reply = bucket_.send(request, effort);
    if (is_absent(reply)) return std::nullopt;
    if (reply.status == 416 && error_code(reply) == "InvalidRange") return 0;
    const auto extent = extent_of(reply);
    if (!extent || !extent->object_size) bucket_.reject(request, reply);
    return extent->object_size;
  }

  /// Unless it is `deep`, a folder's name and a slash may stand for all that it holds.
  std::vector<std::string> list_pages(const std::string& prefix, const std::string& after, bool deep,
                                      const Patience& patience) {
    check_prefix(prefix);
    S3Request request{.method = "GET", .query = {{"list-type", "2"}, {"prefix", bucket_.prefix() + prefix}}};
    if (!after.empty()) request.query["start-after"] = bucket_.prefix() + after;
    if (!deep) request.query["delimiter"] = "/";
    std::vector<std::string> names;
    for (bool more = true; more;) {
      Effort effort(patience);
      more = effort.persevere([&] { return try_list_page(request, names, effort); });
    }
    return names;
  }

  /// Adds one page to `names`. If another follows, points `request` at it and returns true.
  bool try_list_page(S3Request& request, std::vector<std::string>& names, Effort& effort) {
    const HttpReply reply = bucket_.send(request, effort);
    pugi::xml_document document;
    const bool parsed = reply.status == 200 && document.load_buffer(reply.body.data(), reply.body.size());
    const pugi::xml_node page = document.child("ListBucketResult");
    if (!parsed || !page) bucket_.reject(request, reply);

    const bool more = page.child("IsTruncated").text().as_bool();
    const std::string token = page.child_value("NextContinuationToken");
    const auto last_token = request.query.find("continuation-token");
    if (more && (token.empty() || (last_token != request.query.end() && last_token->second == token))) {
      fail(Errc::unavailable, "the archive cut a listing short without saying where it goes on");
    }
    const auto add = [&](std::string_view key) {
      if (key.starts_with(bucket_.prefix())) names.emplace_back(key.substr(bucket_.prefix().size()));
    };
    for (const pugi::xml_node object : page.children("Contents")) add(object.child_value("Key"));
    for (const pugi::xml_node folder : page.children("CommonPrefixes")) add(folder.child_value("Prefix"));
    request.query["continuation-token"] = token;
    return more;
  }

  void count_read(std::uint64_t bytes) {
    counters.bytes_read += bytes;
    ++counters.reads;
  }

  const ArchiveConfig config_;
  S3Bucket bucket_;
  std::atomic<bool> server_checked_ = false;
  std::atomic<bool> checks_crc_ = true;
  std::atomic<bool> checks_trailers_ = false;
};

}  // namespace

std::unique_ptr<Archive> open_s3(const ArchiveConfig& config) { return std::make_unique<S3Archive>(config); }

}  // namespace cairn::archive
