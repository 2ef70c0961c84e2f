// Reads into sections. Dense ones are filled in place. A large strided one is streamed. Small strided ones
// share a bounded buffer, so that thousands of them cost a few round trips rather than one each.
#include "base/buffer.hpp"
#include "base/limits.hpp"
#include "client/c/handles.hpp"
#include "client/c/section.hpp"
#include "client/expectation.hpp"

using namespace cairn;
using namespace cairn::c;

namespace {

constexpr std::size_t shared_bytes = 8 * MiB;

class SmallSections {
 public:
  explicit SmallSections(const Version& version) : version_(version) {}

  void add(ReadRequest request, Section section) {
    if (used_ + request.size > shared_bytes) fill();
    used_ += request.size;
    requests_.push_back(std::move(request));
    sections_.push_back(std::move(section));
  }

  void fill() {
    if (requests_.empty()) return;
    const Buffer shared = Buffer::allocate(std::exchange(used_, 0));
    std::byte* place = shared.span().data();
    for (ReadRequest& request : requests_) request.into = std::exchange(place, place + request.size);
    version_.get_many(requests_);
    for (std::size_t i = 0; i < requests_.size(); ++i)
      sections_[i].scatter(requests_[i].into, requests_[i].size);
    requests_.clear();
    sections_.clear();
  }

 private:
  const Version& version_;
  std::vector<ReadRequest> requests_;
  std::vector<Section> sections_;
  std::size_t used_ = 0;
};

void stream(const Version& version, const ReadRequest& request, Section& section) {
  if (const auto block = version.stat(request.key))
    client::check_expectation(request, block->layout.type, block->size);
  version.stream(request.key, request.offset, request.size,
                 [&](const void* data, std::size_t size) { section.scatter(data, size); });
}

}  // namespace

cairn_code cairn_get_sections(const cairn_version* version, const cairn_section_request* requests,
                              size_t count) {
  return guarded([&] {
    std::vector<ReadRequest> dense;
    dense.reserve(count);
    SmallSections small(of(version));
    for (const auto& [key, offset, into, whole] : given(requests, count, "the list of requests")) {
      Section section(into, text(key, "a key"));
      ReadRequest request{key, offset, into.data, section.size(), type_from(into.type), whole};
      if (section.dense()) {
        dense.push_back(std::move(request));
      } else if (section.size() <= shared_bytes) {
        small.add(std::move(request), std::move(section));
      } else {
        stream(of(version), request, section);
      }
    }
    small.fill();
    of(version).get_many(dense);
  });
}
