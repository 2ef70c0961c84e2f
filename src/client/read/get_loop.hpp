// What one thread's gets of a version carry from one call to the next.
#pragma once

#include <array>
#include <atomic>

#include "client/read/frame_reads.hpp"
#include "client/segments/guessed_blocks.hpp"

namespace cairn::client {

/// Reads these blocks, of which there are some, up to the first that the index lacks or that would pass
/// `most_bytes`.
std::shared_ptr<const GuessedBlocks> read_guessed(std::vector<std::string> keys,
                                                  const format::IndexReader& index, FrameReads reads,
                                                  ReadAhead& ahead, std::size_t most_bytes);

class GetLoop {
 public:
  enum class Wait : std::uint8_t { none, buffer, archive };

  /// The block, if it is the next of those guessed.
  std::shared_ptr<const GuessedBlocks::Block> take(std::string_view key);
  /// Is told of each whole block that had its own read. Returns how many keys to guess now.
  std::size_t note(const std::string& key, Wait wait);
  std::span<const std::string> recent_keys() const { return recent_; }
  void expect(const std::shared_ptr<const GuessedBlocks>& guessed) { guessed_ = guessed; }

 private:
  void remember(const std::string& key);

  std::vector<std::string> recent_;
  std::size_t waits_ = 0;  ///< Among their gets, less the gets without one.
  std::weak_ptr<const GuessedBlocks> guessed_;
  std::size_t taken_ = 0;
};

/// It keeps no page or block alive. Threads that happen to share a place only lose time.
class ThreadLoops {
  struct Place {
    std::atomic_flag lent;
    std::weak_ptr<const format::Page> leaf;
    format::IndexReader::Walk walk;
    GetLoop loop;
  };

 public:
  /// This thread's place in the index, and its loop. They go back at the end.
  class Lent {
   public:
    explicit Lent(ThreadLoops& all);
    Lent(const Lent&) = delete;
    Lent& operator=(const Lent&) = delete;
    ~Lent();

    format::IndexReader::Finger finger;
    GetLoop loop;

   private:
    Place* place_ = nullptr;
  };

 private:
  std::array<Place, 32> places_;
};

}  // namespace cairn::client
