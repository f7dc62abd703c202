// Puts off freeing until no reader can be in what is freed. Neither side ever waits for the other.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>

namespace ff {

// Readers count themselves in under one of two phases, which take turns. Whoever could have found
// an object has left once each phase's count has been seen at zero since it was unlinked.
class EpochReclaimer {
  struct Leave {
    void operator()(std::atomic<std::uint32_t>* count) const { --*count; }
  };

 public:
  // What a reader finds while it has one of these stays valid.
  using Visit = std::unique_ptr<std::atomic<std::uint32_t>, Leave>;

  // On any thread.
  [[nodiscard]] Visit visit() {
    static std::atomic<std::size_t> threads = 0;
    thread_local const std::size_t stripe = threads++ % kStripes;
    auto& count = stripes_[stripe].readers[phase_.load(std::memory_order_relaxed) % 2];
    ++count;
    return Visit(&count);
  }

  // ---- For the one writer ----

  // Calls `free`, now or in a later call, once the visits that have begun so far have ended.
  void retire(std::function<void()> free);
  void collect();

 private:
  static constexpr std::size_t kStripes = 16;  // So that threads seldom share a cache line.

  struct alignas(64) Stripe {
    std::array<std::atomic<std::uint32_t>, 2> readers{};
  };
  struct Retired {
    std::uint64_t safe_phase;
    std::function<void()> free;
  };

  bool try_next_phase();

  std::array<Stripe, kStripes> stripes_;
  std::atomic<std::uint64_t> phase_ = 0;
  std::deque<Retired> retired_;
};

}  // namespace ff
