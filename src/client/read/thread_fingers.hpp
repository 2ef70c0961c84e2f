// Keeps each thread's place in an index from one call to the next.
#pragma once

#include <array>
#include <mutex>
#include <thread>

#include "format/index.hpp"

namespace cairn::client {

/// It keeps no page alive. Threads that happen to share a place only lose time.
class ThreadFingers {
  struct Place {
    std::mutex mutex;
    std::weak_ptr<const format::Page> leaf;
    std::size_t walked = 0;
  };

 public:
  /// This thread's finger, which goes back at the end.
  class Lent : public format::IndexReader::Finger {
   public:
    explicit Lent(ThreadFingers& all)
        : place_(all.places_[std::hash<std::thread::id>()(std::this_thread::get_id()) % all.places_.size()]) {
      const std::lock_guard lock(place_.mutex);
      leaf = place_.leaf.lock();
      walked = place_.walked;
    }
    Lent(const Lent&) = delete;
    Lent& operator=(const Lent&) = delete;
    ~Lent() {
      const std::lock_guard lock(place_.mutex);
      place_.leaf = leaf;
      place_.walked = walked;
    }

   private:
    Place& place_;
  };

 private:
  std::array<Place, 32> places_;
};

}  // namespace cairn::client
