// The archive in an S3 bucket. No status is believed alone: see journal/archive.md.
#include <pugixml.hpp>

#include <ranges>
#include <set>
#include <sstream>

#include "archive/back_ends.hpp"
#include "archive/digest.hpp"
#include "archive/names.hpp"
#include "archive/s3_bucket.hpp"
#include "base/crc32c.hpp"
#include "base/ids.hpp"

namespace cairn::archive {
namespace {

constexpr unsigned most_failed_trailers = 6;
// Kept with an object whose SHA-256 was signed. One that came with a trailer has its CRC32C, if that was
// checked.
constexpr const char* signed_mark_header = "x-amz-meta-signed";

/// An ETag sets an object apart from an error or a proxy's page that came with status 200.
bool is_object(const HttpReply& reply) {
  return (reply.status == 200 || reply.status == 206) && reply.headers.contains("etag");
}

bool is_absent(const HttpReply& reply) { return reply.status == 404 && error_code(reply) == "NoSuchKey"; }

/// Takes a pass over the body, for its SHA-256 and perhaps its CRC32C.
S3Request with_digests(S3Request request, bool with_crc) {
  Sha256 hash;
  std::uint32_t crc = 0;
  read_through(request.body, [&](ByteView part) {
    hash.add(part);
    crc = crc32c(part, crc);
  });
  request.headers[payload_hash_header] = hash.hex();
  if (with_crc)
    request.headers.insert({{checksum_header, crc32c_header(crc)}, {checksum_kind_header, "CRC32C"}});
  return request;
}

Content content_of_text(const std::string& text) { return content_of({Buffer::copy_of(bytes_of(text))}); }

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

std::uint64_t end_of(std::span<const Range> ranges) { return ranges.back().offset + ranges.back().length; }

/// Picks adjacent ranges out of a body, which is the whole object if the server ignored the Range header.
class RangeReceiver {
 public:
  explicit RangeReceiver(std::span<const Range> ranges) : left_(ranges) {}

  Piece operator()(const HttpReply& reply, ByteView piece) {
    if (received_ == 0) extent_ = extent_of(reply);
    if (!extent_) return Piece::keep;
    const std::uint64_t offset = extent_->offset + received_;
    received_ += piece.size();
    if (left_.empty() || offset > left_.front().offset + filled_) return Piece::enough;
    piece = piece.subspan(std::min<std::uint64_t>(left_.front().offset + filled_ - offset, piece.size()));
    while (!piece.empty() && !left_.empty()) {
      const Range& range = left_.front();
      const std::size_t size = std::min(piece.size(), range.length - filled_);
      std::copy_n(piece.begin(), size, range.memory().subspan(filled_).begin());
      piece = piece.subspan(size);
      filled_ += size;
      if (filled_ < range.length) break;
      filled_ = 0;
      left_ = left_.subspan(1);
      range.filled();
    }
    return Piece::taken;
  }

  std::span<const Range> left() const { return left_; }
  std::uint64_t received() const { return received_; }

 private:
  std::span<const Range> left_;
  std::size_t filled_ = 0;  ///< Of the first that is left.
  std::optional<Extent> extent_;
  std::uint64_t received_ = 0;
};

using Listing = std::map<std::string, std::uint64_t>;

std::vector<std::string> names_in(const Listing& listing) {
  const auto names = std::views::keys(listing);
  return {names.begin(), names.end()};
}

class S3Archive final : public Archive {
 public:
  explicit S3Archive(const ArchiveConfig& config) : config_(config), bucket_(config) {}

  void put_stream(const std::string& name, const Content& content, const Patience& patience) override {
    check_name(name);
    const std::uint64_t size = content.size;
    Retrier effort(patience, &counters.bytes_sent);
    const Content body = effort.untimed(content);
    bool uploaded = false;  // A confirmation that fails is not worth another upload.
    bool unchecked = false;
    const auto store = [&] {
      if (!uploaded) {
        upload(name, body, effort, unchecked);
        effort.renew();
      }
      uploaded = true;
      const Instant asked = Clock::now();
      const bool whole = try_size_of(name, effort) == size;
      counters.round_trip = std::chrono::floor<Millis>(Clock::now() - asked);
      if (whole) return;
      uploaded = false;
      fail(Errc::unavailable, "the archive acknowledged {}, but does not hold all of it", name);
    };
    try {
      effort.persevere(store);
    } catch (const Error& error) {
      if (!unchecked) throw;
      fail(Errc::corrupt, "the archive has stored {} unchecked, and takes no checked copy: {}", name,
           error.what());
    }
    effort.delivered();
    counters.bytes_written += size;
  }

  bool replace(const std::string& name, const std::string& bytes, const Patience& patience) override {
    check_name(name);
    const S3Request request{.method = "PUT", .name = name, .body = content_of_text(bytes)};
    Retrier effort(patience);
    const std::string version = effort.persevere([&] {
      const HttpReply reply = send_signed(request, effort);
      if (!is_object(reply)) bucket_.reject(request, reply);
      return reply.header("x-amz-version-id");
    });
    counters.bytes_written += bytes.size();
    // A bucket whose versioning is suspended overwrites the version of that name.
    if (version.empty() || version == "null") return true;
    std::unique_lock lock(mutex_);
    const std::string before = std::exchange(last_versions_[name], version);
    lock.unlock();
    return before.empty() || before == version ||
           attempt([&] { remove_one(name, patience, {{"versionId", before}}); }).code() != Errc::refused;
  }

  bool surely_holds(const std::string& name, std::uint64_t size, const Patience& patience) override {
    check_name(name);
    Retrier effort(patience);
    return effort.persevere([&] {
      const S3Request request{
          .method = "HEAD", .name = name, .headers = {{"x-amz-checksum-mode", "ENABLED"}}};
      const HttpReply reply = bucket_.send(request, effort);
      if (reply.status >= 500 && reply.status != 501) bucket_.reject(request, reply);
      const auto head = extent_of(reply);
      return head && head->object_size == size &&
             (reply.headers.contains(checksum_header) || reply.headers.contains(signed_mark_header));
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
    return create(name, bytes, patience, true);
  }

  std::string create_absent(const std::string& name, const std::string& bytes,
                            const Patience& patience) override {
    return create(name, bytes, patience, false);
  }

  std::optional<std::string> get(const std::string& name, const Patience& patience) override {
    check_name(name);
    Retrier effort(patience);
    return effort.persevere([&] { return try_get(name, effort); });
  }

  bool read_ranges(const std::string& name, std::span<const Range> ranges,
                   const Patience& patience) override {
    check_name(name);
    // HTTP cannot ask for an empty range, or one whose end overflows.
    if (end_of(ranges) <= ranges.back().offset) {
      const auto size = size_of(name, patience);
      if (size) check_range(name, *size, ranges.back().offset, ranges.back().length);
      return size.has_value();
    }
    Retrier effort(telling_failures(name, ranges, patience));
    return effort.persevere([&] { return ranges.empty() || try_get_ranges(name, ranges, effort); });
  }

  std::optional<std::uint64_t> size_of(const std::string& name, const Patience& patience) override {
    check_name(name);
    Retrier effort(patience);
    return effort.persevere([&] { return try_size_of(name, effort); });
  }

  std::vector<std::string> list(const std::string& prefix, const Patience& patience) override {
    return list_after(prefix, "", patience);
  }

  std::vector<std::string> list_after(const std::string& prefix, const std::string& after,
                                      const Patience& patience) override {
    std::vector<std::string> names = names_in(list_pages(prefix, after, true, patience));
    std::erase_if(names, [&](const std::string& name) {
      return name <= after || !name.starts_with(prefix) || !is_name(name);
    });
    return names;
  }

  Listing list_sizes(const std::string& prefix, const Patience& patience) override {
    return list_pages(prefix, "", true, patience);
  }

  std::vector<std::string> list_folders(const std::string& folder, const Patience& patience) override {
    return folders_below(folder, names_in(list_pages(folder, "", false, patience)));
  }

  void remove_all(const std::vector<std::string>& names, const Patience& patience) override {
    std::ranges::for_each(names, check_name);
    std::set<std::string> left(names.begin(), names.end());
    Retrier effort(patience);
    if (left.size() > 1) effort.persevere([&] { try_remove_batch(left, effort); });
    for (const std::string& name : left) remove_one(name, patience);
  }

 private:
  /// Takes those out of `names` that the server says it has deleted. Not every server takes a batch, and a
  /// single request shows why a name was left.
  void try_remove_batch(std::set<std::string>& names, Retrier& effort) {
    pugi::xml_document document;
    pugi::xml_node list = document.append_child("Delete");
    for (const std::string& name : names)
      list.append_child("Object").append_child("Key").text().set((bucket_.prefix() + name).c_str());
    std::ostringstream text;
    document.save(text, "", pugi::format_raw);
    const S3Request request{.method = "POST", .query = {{"delete", ""}}, .body = content_of_text(text.str())};
    const HttpReply reply = bucket_.send(with_digests(request, true), effort);
    if (reply.status >= 500 && reply.status != 501) bucket_.reject(request, reply);
    document.load_buffer(reply.body.data(), reply.body.size());
    for (const pugi::xml_node deleted : document.child("DeleteResult").children("Deleted")) {
      const std::string key = deleted.child_value("Key");
      if (key.starts_with(bucket_.prefix())) names.erase(key.substr(bucket_.prefix().size()));
    }
  }

  void remove_one(const std::string& name, const Patience& patience, Query query = {}) {
    const S3Request request{.method = "DELETE", .name = name, .query = std::move(query)};
    Retrier effort(patience);
    effort.persevere([&] {
      const HttpReply reply = bucket_.send(request, effort);
      const bool removed = reply.status == 204 || (reply.status == 200 && reply.body.empty());
      if (!removed && !is_absent(reply)) bucket_.reject(request, reply);
    });
  }

  std::string create(const std::string& name, const std::string& bytes, const Patience& patience,
                     bool looks) {
    check_name(name);
    check_server(patience);
    Retrier effort(patience);
    return effort.persevere([&] {
      // Every write follows a look, which also guards against a server that has changed since its check.
      if (auto held = std::exchange(looks, true) ? try_get(name, effort) : std::nullopt)
        return std::move(*held);
      if (try_create(name, bytes, effort)) counters.bytes_written += bytes.size();
      if (auto held = try_get(name, effort)) return std::move(*held);
      fail(Errc::unavailable, "the archive acknowledged {}, but does not hold it", name);
    });
  }

  void probe(const std::string& name, const Patience& patience) {
    const std::string first = "abcdefghijklmnopqrstuvwxyz";
    put(name, {Buffer::copy_of(bytes_of(first))}, patience);
    Retrier effort(patience);
    effort.persevere([&] {
      std::array<std::byte, 5> part{};
      const Range range{7, part.size(), [&] { return ByteSpan(part); }};
      RangeReceiver receiver({&range, 1});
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
             "versions there; use a server that honours it, or a directory",
             config_.url);
      }
      if (accepted) fail(Errc::unavailable, "the archive acknowledged {}, but does not hold it", name);
    });
  }

  /// Only a server that has decoded the chunks can repeat their CRC. Another might store them as they are.
  bool probe_trailer(const std::string& name, const Patience& patience) {
    std::uint32_t crc = 0;
    const S3Request request =
        with_trailing_crc({.method = "PUT", .name = name, .body = content_of_text(name)}, crc);
    Retrier effort(patience);
    auto repeated = attempt([&] {
      return effort.persevere([&] {
        const HttpReply reply = bucket_.send(request, effort);
        if (!is_object(reply) && error_code(reply) != "XAmzContentSHA256Mismatch")
          pass_on_failure(request, reply);
        return reply.header(checksum_header) == crc32c_header(crc);
      });
    });
    return repeated.ok() && repeated.value();
  }

  /// Returns false if the server said that the name exists.
  bool try_create(const std::string& name, const std::string& bytes, Retrier& effort) {
    const Content body = content_of_text(bytes);
    const S3Request request{.method = "PUT", .name = name, .headers = {{"if-none-match", "*"}}, .body = body};
    const HttpReply reply = send_signed(request, effort);
    if (!is_object(reply) && reply.status != 412) bucket_.reject(request, reply);
    return is_object(reply);
  }

  /// Returns when the server has checked these bytes and stored them. Only a server that repeats a trailer's
  /// CRC32C has checked it.
  void upload(const std::string& name, const Content& body, Retrier& effort, bool& unchecked) {
    S3Request request{.method = "PUT", .name = name, .body = body};
    const bool trailer = checks_trailers_ && !unchecked;
    if (trailer) {
      std::uint32_t crc = 0;
      const HttpReply reply = bucket_.send(with_trailing_crc(request, crc), effort);
      if (is_object(reply) && reply.header(checksum_header) == crc32c_header(crc))
        return void(failed_trailers_ = 0);
      unchecked = is_object(reply);
      if (!unchecked) pass_on_failure(request, reply);
    }
    request.headers[signed_mark_header] = "1";
    const HttpReply reply = send_signed(request, effort);
    if (!is_object(reply)) bucket_.reject(request, reply);
    if (trailer || unchecked) checks_trailers_ = false;
    unchecked = false;
  }

  /// Throws for a failed upload with a trailer, unless it is time to see whether the trailer was the cause.
  void pass_on_failure(const S3Request& request, const HttpReply& reply) {
    try {
      bucket_.reject(request, reply);
    } catch (const Refused&) {
      return;
    } catch (const Unavailable&) {
      if (reply.status == 503 || reply.status == 429 || ++failed_trailers_ < most_failed_trailers) throw;
    }
  }

  /// Every server checks a signed SHA-256. Object Lock demands a checksum besides, and an old server may
  /// reject one.
  HttpReply send_signed(const S3Request& request, Retrier& effort) {
    if (takes_crc_) {
      HttpReply reply = bucket_.send(with_digests(request, true), effort);
      if (!may_reject_crc(reply)) return reply;
    }
    HttpReply reply = bucket_.send(with_digests(request, false), effort);
    takes_crc_ = !is_object(reply);
    return reply;
  }

  std::optional<std::string> try_get(const std::string& name, Retrier& effort) {
    const S3Request request{.method = "GET", .name = name};
    HttpReply reply = bucket_.send(request, effort);
    if (is_absent(reply)) return std::nullopt;
    if (!is_object(reply) || reply.status != 200) bucket_.reject(request, reply);
    count_read(reply.body.size());
    return std::move(reply.body);
  }

  /// Returns false if the object is absent. Leaves the ranges that it has not filled.
  bool try_get_ranges(const std::string& name, std::span<const Range>& ranges, Retrier& effort) {
    RangeReceiver receiver(ranges);
    const S3Request request{
        .method = "GET",
        .name = name,
        .headers = {{"range", fmt::format("bytes={}-{}", ranges.front().offset, end_of(ranges) - 1)}},
        .receiver = [&](const HttpReply& head, ByteView piece) {
          const Piece verdict = receiver(head, piece);
          ranges = receiver.left();
          return verdict;
        }};
    const HttpReply reply = bucket_.send(request, effort);
    if (is_object(reply)) count_read(receiver.received());
    if (ranges.empty()) return true;
    if (is_absent(reply)) return false;
    if (!is_object(reply) && reply.status != 416) bucket_.reject(request, reply);

    // Either the object is short or only this reply is.
    const auto size = try_size_of(name, effort);
    if (!size) return false;
    check_range(name, *size, ranges.back().offset, ranges.back().length);
    fail(Errc::unavailable, "the archive did not send the range of {} that was asked for", name);
  }

  std::optional<std::uint64_t> try_size_of(const std::string& name, Retrier& effort) {
    const auto head = extent_of(bucket_.send({.method = "HEAD", .name = name}, effort));
    if (head && head->object_size) return head->object_size;

    // A reply to HEAD has no body to say what is missing or wrong, so ask for a byte.
    std::byte first_byte{};
    const Range range{0, 1, [&] { return ByteSpan(&first_byte, 1); }};
    RangeReceiver receiver({&range, 1});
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
  Listing list_pages(const std::string& prefix, const std::string& after, bool deep,
                     const Patience& patience) {
    check_prefix(prefix);
    S3Request request{.method = "GET", .query = {{"list-type", "2"}, {"prefix", bucket_.prefix() + prefix}}};
    if (!after.empty()) request.query["start-after"] = bucket_.prefix() + after;
    if (!deep) request.query["delimiter"] = "/";
    Listing names;
    for (bool more = true; more;) {
      Retrier effort(patience);
      more = effort.persevere([&] { return try_list_page(request, names, effort); });
    }
    return names;
  }

  /// Adds one page to `names`. If another follows, points `request` at it and returns true.
  bool try_list_page(S3Request& request, Listing& names, Retrier& effort) {
    const HttpReply reply = bucket_.send(request, effort);
    pugi::xml_document document;
    const bool parsed = reply.status == 200 && document.load_buffer(reply.body.data(), reply.body.size());
    const pugi::xml_node page = document.child("ListBucketResult");
    if (!parsed || !page) bucket_.reject(request, reply);

    std::string last;
    const auto add = [&](const std::string& key, std::uint64_t size) {
      last = std::max(last, key);
      if (key.starts_with(bucket_.prefix())) names[key.substr(bucket_.prefix().size())] = size;
    };
    for (const pugi::xml_node object : page.children("Contents"))
      add(object.child_value("Key"), object.child("Size").text().as_ullong());
    for (const pugi::xml_node folder : page.children("CommonPrefixes")) add(folder.child_value("Prefix"), 0);
    if (!page.child("IsTruncated").text().as_bool()) return false;

    // A server that knows only the first form of ListObjects gives no token, and goes on after a key.
    const std::string token = page.child_value("NextContinuationToken");
    const std::string next =
        token.empty() ? std::max<std::string>(last, page.child_value("NextMarker")) : token;
    if (next.empty() ||
        std::exchange(request.query[token.empty() ? "marker" : "continuation-token"], next) == next)
      fail(Errc::unavailable, "the archive cut a listing short without saying where it goes on");
    return true;
  }

  void count_read(std::uint64_t bytes) {
    counters.bytes_read += bytes;
    ++counters.reads;
  }

  const ArchiveConfig config_;
  S3Bucket bucket_;
  std::mutex mutex_;
  std::map<std::string, std::string> last_versions_;  ///< That `replace` has written, by name.
  std::atomic<bool> server_checked_ = false;
  std::atomic<bool> takes_crc_ = true;
  std::atomic<bool> checks_trailers_ = false;
  std::atomic<unsigned> failed_trailers_ = 0;  ///< In a row.
};

}  // namespace

std::unique_ptr<Archive> open_s3(const ArchiveConfig& config) { return std::make_unique<S3Archive>(config); }

}  // namespace cairn::archive
