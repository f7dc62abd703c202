// The memory that holds a server's blocks.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "base/memory_map.h"
#include "base/types.h"

namespace ff {

// The network may send from a frame without a copy. From then on it must not change until it has
// been released.
class FramePool {
 public:
  using Id = std::uint32_t;
  static constexpr Id kZeros = 0;  // Always there, and never released.

  // `recall` returns once nothing reads a released frame any more.
  FramePool(std::uint64_t frames, std::size_t frame_bytes, std::function<void()> recall);

  // The frame kZeros. No writer's checksum guards it, so any damage is undone first.
  [[nodiscard]] Bytes zeros() const;
  // Its bytes may be anything. Empty if no frame is left.
  std::optional<Id> take();
  // It then stays in use for one more release.
  void share(Id frame) {
    ++shares_of(frame);
    ++shares_;
  }
  void release(Id frame);
  // For Outlet::send_frozen: the frame gets fresh pages before it is used again.
  // False, and nothing is done, unless frames are whole pages. It needs no lock.
  bool freeze(Id frame) {
    if (is_paged_ && !is_frozen(frame)) frozen(frame) = true;  // A write would move its cache line.
    return is_paged_;
  }
  [[nodiscard]] bool is_frozen(Id frame) const { return frozen(frame); }
  [[nodiscard]] bool is_paged() const { return is_paged_; }
  // Says how long a block the frame is to hold, and returns the place for it. Only the simulator
  // has any shorter than a frame, all of one length. Those are packed apart, and touch no frame.
  std::span<std::byte> resize(Id frame, std::size_t bytes) {
    if (bytes != frame_bytes_ || !is_short_.empty()) set_short(frame, bytes);
    return writable(frame);
  }
  [[nodiscard]] Bytes at(Id frame) const { return writable(frame); }
  [[nodiscard]] std::span<std::byte> writable(Id frame) const {
    if (frame < is_short_.size() && is_short_[frame] != 0) [[unlikely]] {
      return short_memory_.bytes().subspan(frame * short_bytes_, short_bytes_);
    }
    return memory_.bytes().subspan(frame * frame_bytes_, frame_bytes_);
  }
  [[nodiscard]] std::span<std::byte> never_used() const {
    return memory_.bytes().subspan(next_ * frame_bytes_);
  }
  [[nodiscard]] std::size_t frame_bytes() const { return frame_bytes_; }
  // Every id is below this.
  [[nodiscard]] std::uint64_t capacity() const { return frames_; }
  // A shared frame counts for each of its users.
  [[nodiscard]] std::uint64_t used() const {
    return next_ - 1 - spare() - given_back_.size() + shares_;
  }

  // Returns to the system a few of the frames that have not been needed for seconds.
  void give_back(Nanos now);
  [[nodiscard]] Nanos next_due() const;

 private:
  [[nodiscard]] std::atomic_ref<bool> frozen(Id frame) const {
    return std::atomic_ref(reinterpret_cast<bool*>(frozen_.data())[frame]);
  }
  std::uint32_t& shares_of(Id frame) {
    return reinterpret_cast<std::uint32_t*>(shares_by_frame_.data())[frame];
  }
  [[nodiscard]] std::size_t kept_spare() const;
  [[nodiscard]] std::size_t spare() const { return free_.size() + released_.size(); }
  // Returns how many.
  std::size_t discard_last_free();
  void set_short(Id frame, std::size_t bytes);

  std::size_t frame_bytes_;
  std::uint64_t frames_;
  bool is_paged_;
  MemoryMap memory_;
  MemoryMap frozen_;
  std::vector<std::uint8_t> is_short_;
  // Readers use only the members above, which seldom change.
  alignas(64) std::function<void()> recall_;
  Id next_ = kZeros + 1;
  std::vector<Id> free_;
  std::vector<Id> released_;
  std::vector<Id> given_back_;
  MemoryMap shares_by_frame_{frames_ * sizeof(std::uint32_t)};  // Users after the first.
  std::uint64_t shares_ = 0;                                    // The sum of those.
  std::size_t unneeded_ = 0;  // So many have been spare ever since the last count.
  Nanos give_back_at_ = 0;
  std::size_t short_bytes_ = 0;
  MemoryMap short_memory_;
};

}  // namespace ff
