#include "server/frame_pool.h"

#include <algorithm>
#include <cstring>

#include "base/invariant.h"

namespace ff {
namespace {

// A recall may wait for a send, so it is paid for once in this many releases.
constexpr std::size_t kRecallBatch = 256;
// A frame is slower to use again once it has been given back, and a new version of a region often
// follows the deletion of an old one.
constexpr Nanos kKeptSpareNs = 10 * kSecond;
constexpr std::size_t kKeptSpareFrames = 4 * kRecallBatch;

}  // namespace

FramePool::FramePool(std::uint64_t frames, std::size_t frame_bytes, std::function<void()> recall)
    : frame_bytes_(frame_bytes),
      frames_(std::min<std::uint64_t>(frames + kRecallBatch + 1, std::numeric_limits<Id>::max())),
      is_paged_(frame_bytes % MemoryMap::page_bytes() == 0),
      memory_(frames_ * frame_bytes),
      frozen_(frames_),
      recall_(std::move(recall)) {
  if (frame_bytes == kBlockBytes) memory_.advise(MADV_HUGEPAGE);
  // Untouched, this costs no memory. Growing them would stall a large server.
  free_.reserve(frames_);
  released_.reserve(frames_);
  given_back_.reserve(frames_);
}

Bytes FramePool::zeros() const {
  const std::span<std::byte> bytes = writable(kZeros);
  if (bytes[0] != std::byte{} || std::memcmp(bytes.data(), &bytes[1], bytes.size() - 1) != 0) {
    std::ranges::fill(bytes, std::byte{});
  }
  return bytes;
}

std::optional<FramePool::Id> FramePool::take() {
  if (free_.empty() &&
      (released_.size() >= kRecallBatch || (next_ == frames_ && given_back_.empty()))) {
    recall_();
    free_.swap(released_);
  }
  if (free_.empty() && !given_back_.empty()) {
    free_.push_back(given_back_.back());
    given_back_.pop_back();
  } else if (free_.empty()) {
    if (next_ == frames_) return std::nullopt;
    free_.push_back(next_++);
  }
  if (is_frozen(free_.back())) discard_last_free();
  const Id frame = free_.back();
  free_.pop_back();
  unneeded_ = std::min(unneeded_, spare());
  return frame;
}

// The next write of a shared frame needs another, so a table that has a snapshot taken now and then
// finds the frames of the one that was deleted before.
std::size_t FramePool::kept_spare() const { return kKeptSpareFrames + shares_; }

void FramePool::give_back(Nanos now) {
  if (now < next_due()) return;
  if (unneeded_ <= kept_spare()) {
    unneeded_ = spare();
    give_back_at_ = now + kKeptSpareNs;
    return;
  }
  if (free_.empty()) {
    recall_();
    free_.swap(released_);
  }
  for (std::size_t count = discard_last_free(); count > 0; --count, --unneeded_) {
    given_back_.push_back(free_.back());
    free_.pop_back();
  }
  give_back_at_ = now + kMillisecond;
}

Nanos FramePool::next_due() const {
  return is_paged_ && spare() > kept_spare() ? give_back_at_ : kNever;
}

// A batch at a time, so that neighbours share one system call.
std::size_t FramePool::discard_last_free() {
  const auto batch = std::span(free_).last(std::min(free_.size(), kRecallBatch));
  std::ranges::sort(batch);
  for (std::size_t first = 0, end = 0; first < batch.size(); first = end) {
    do {
      frozen(batch[end++]).store(false, std::memory_order_relaxed);
    } while (end < batch.size() && batch[end] == batch[end - 1] + 1);
    memory_.discard(batch[first] * frame_bytes_, (end - first) * frame_bytes_);
  }
  return batch.size();
}

void FramePool::set_short(Id frame, std::size_t bytes) {
  if (is_short_.empty()) {
    short_bytes_ = bytes;
    short_memory_ = MemoryMap(frames_ * bytes);
    memory_.advise(MADV_NOHUGEPAGE);
  }
  FF_ASSERT(bytes == short_bytes_ || bytes == frame_bytes_);
  is_short_.resize(next_);
  is_short_[frame] = bytes == short_bytes_ ? 1 : 0;
}

void FramePool::release(Id frame) {
  if (shares_ != 0 && shares_of(frame) != 0) {
    --shares_of(frame);
    --shares_;
  } else if (frame != kZeros) {
    released_.push_back(frame);
  }
}

}  // namespace ff
