// cairn-load-client: makes one library call for each JSON line on standard input, and answers with a line
// that holds "result", or "error" and "message". It judges nothing; blocks are reported as digests.
#include <cairn/cairn.hpp>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <iostream>
#include <random>

namespace {

using Json = nlohmann::json;

std::uint64_t hash_of(std::string_view bytes) { return std::hash<std::string_view>{}(bytes); }

/// The one range of a block whose digest the writer reports, so that a ranged read can be checked.
struct Cell {
  explicit Cell(std::uint64_t block_size)
      : offset(block_size * 5 / 8), size(std::min<std::uint64_t>(block_size - offset, 701)) {}
  std::uint64_t offset;
  std::uint64_t size;
};

/// The size, the digest of the whole, and the digest of the cell.
Json describe(std::string_view block) {
  const Cell cell(block.size());
  return {block.size(), hash_of(block), hash_of(block.substr(cell.offset, cell.size))};
}

Json describe(const cairn::VersionInfo& info) {
  return {{"version", info.version}, {"job", info.job},           {"attempt", info.attempt},
          {"reason", info.reason},   {"buffered", info.buffered}, {"state", cairn::name_of(info.state)}};
}

Json describe(std::optional<cairn::VersionId> version) { return version ? Json(*version) : Json(); }

/// Bytes that differ throughout for every identity: noise, or a field of doubles that compresses.
std::string make_block(const std::string& identity, std::size_t size, bool field) {
  std::mt19937_64 random(hash_of(identity));
  std::vector<std::uint64_t> words(size / 8 + 1);
  std::uint64_t level = random() >> 2;
  for (auto& word : words) word = field ? level += random() % 4096 : random();
  return {reinterpret_cast<const char*>(words.data()), size};
}

const char* name_of(cairn::Errc code) {
  constexpr const char* names[] = {"ok",          "invalid",         "not_found", "aborted", "buffer_full",
                                   "unavailable", "outcome_unknown", "refused",   "corrupt", "lost",
                                   "io"};
  return names[static_cast<std::size_t>(code)];
}

class Client {
 public:
  /// With this much memory, a test's put returns even while the buffer has no room for it.
  explicit Client(cairn::Millis timeout)
      : store_(cairn::Store::connect({.timeout = timeout, .memory_bytes = std::size_t{128} << 20})) {}

  Json call(const Json& request) {
    const std::string op = request.at("op");
    const std::string name = request.at("run");
    const cairn::Run& run = runs_.try_emplace(name, store_.run(name)).first->second;
    const auto version = request.value<cairn::VersionId>("version", 0);
    const Id id{name, version};

    if (op == "put") return put(id, request);
    if (op == "wait") return wait(id);
    if (op == "restart") return hold(run.restart(participant(request)));
    if (op == "open") return hold(run.open(version));
    if (op == "read") return read();
    if (op == "cell") return cell(request.at("key"));
    if (op == "newest") return describe(run.newest());
    if (op == "next") return describe(run.wait_next(version, cairn::Millis(request.at("limit_ms"))));
    if (op == "versions") return versions(run, version);
    if (op == "outcome") return describe(run.outcome(version, request.at("job"), request.at("attempt")));

    if (op == "begin") {
      open_.insert_or_assign(id, run.begin(version, participant(request), write_options(request)));
    } else if (op == "finish") {
      commits_.insert_or_assign(id, open_.at(id).commit_async());
    } else if (op == "abort") {
      open_.at(id).abort();
    } else if (op == "evict") {
      run.evict(version);
    } else if (op == "stage") {
      run.stage(version);
    } else {
      throw cairn::Invalid("unknown op " + op);
    }
    return {};
  }

 private:
  using Id = std::pair<std::string, cairn::VersionId>;

  static cairn::Participant participant(const Json& request) {
    return {request.at("rank"), request.at("ranks"), request.at("job"), request.value("attempt", 0U),
            request.value("take_over", false)};
  }

  static cairn::WriteOptions write_options(const Json& request) {
    cairn::WriteOptions options;
    options.deadline = cairn::Millis(request.value("deadline_ms", options.deadline.count()));
    options.room_wait = cairn::Millis(request.value("room_wait_ms", options.room_wait.count()));
    return options;
  }

  static Json versions(const cairn::Run& run, cairn::VersionId only) {
    Json found = Json::array();
    for (const auto& info : run.versions()) {
      if (only == 0 || info.version == only) found.push_back(describe(info));
    }
    return found;
  }

  Json put(const Id& id, const Json& request) {
    Json sent = Json::object();
    for (const auto& [key, size] : request.at("sizes").items()) {
      const Json identity = {id.first, id.second, request.at("job"), request.at("attempt"), key};
      const bool field = key.ends_with("field") && size.get<std::size_t>() % 8 == 0;
      const std::string block = make_block(identity.dump(), size, field);
      open_.at(id).put(key, block.data(), block.size(), {field ? cairn::Type::f64 : cairn::Type::bytes});
      sent[key] = describe(block);
    }
    return sent;
  }

  Json wait(const Id& id) {
    const auto transaction = open_.extract(id);
    const cairn::Commit commit = commits_.at(id);
    commits_.erase(id);
    return {{"room_wait_s", std::chrono::duration<double>(commit.wait().room_wait).count()}};
  }

  /// Keeps the version for `read` and `cell`.
  Json hold(std::optional<cairn::Version> version) {
    held_ = std::move(version);
    return held_ ? describe(held_->info()) : Json();
  }

  Json read() const {
    std::map<std::string, std::string> blocks;
    std::vector<cairn::ReadRequest> requests;
    held_.value().list("", [&](const cairn::BlockInfo& info) {
      std::string& block = blocks[info.key] = std::string(info.size, '?');
      requests.push_back({info.key, 0, block.data(), block.size()});
    });
    held_->get_many(requests);
    Json got = Json::object();
    for (const auto& [key, block] : blocks) got[key] = describe(block);
    return got;
  }

  /// The block's size and the cell's digest, or null if there is no such key.
  Json cell(const std::string& key) const {
    const auto info = held_.value().stat(key);
    if (!info) return {};
    const Cell cell(info->size);
    std::string bytes(cell.size, '?');
    held_->get(key, cell.offset, bytes.data(), bytes.size());
    return {info->size, hash_of(bytes)};
  }

  cairn::Store store_;
  std::map<std::string, cairn::Run> runs_;
  std::map<Id, cairn::Transaction> open_;
  std::map<Id, cairn::Commit> commits_;
  std::optional<cairn::Version> held_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: cairn-load-client TIMEOUT_SECONDS, with CAIRN_CONFIG set\n";
    return 2;
  }
  Client client{std::chrono::seconds(std::stoi(argv[1]))};
  for (std::string line; std::getline(std::cin, line);) {
    Json reply;
    try {
      reply["result"] = client.call(Json::parse(line));
    } catch (const cairn::Error& error) {
      reply = {{"error", name_of(error.code())}, {"message", error.what()}};
    }
    std::cout << reply.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n' << std::flush;
  }
}
