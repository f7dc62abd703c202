// Carries prefetched blocks from the I/O workers that receive them to the agent that caches them.
//
// An I/O worker receives each block straight into a spare page of its job, and checks it there. The
// cache then takes that page in exchange for a free one. So the bytes are never copied, and never
// pass through the agent's own thread.
#pragma once

#include <mutex>

#include "agent/io_workers.h"
#include "cache/block_cache.h"

namespace ff {

// One job's. Thread-safe.
class SparePages {
 public:
  // `owner` keeps the pages mapped, and is held only while some are being filled.
  SparePages(const CacheLayout& layout, std::byte* pages, std::weak_ptr<const void> owner);

  [[nodiscard]] std::shared_ptr<const void> hold() const { return owner_.lock(); }
  // All or none.
  bool take(std::span<Page> pages);
  void give_back(std::span<const Page> pages);
  [[nodiscard]] std::size_t block_bytes() const { return block_bytes_; }
  [[nodiscard]] std::span<std::byte> bytes(Page page) const {
    return {pages_ + page * block_bytes_, block_bytes_};
  }

 private:
  std::byte* const pages_;
  const std::size_t block_bytes_;
  const std::weak_ptr<const void> owner_;
  std::mutex mutex_;
  std::vector<Page> free_;
};

// What has become of some blocks of one message.
struct Landing {
  enum class Kind : std::uint8_t { kBlocks, kDamagedBlocks, kGap };

  Kind kind = Kind::kGap;
  Gap gap;  // Of blocks, only its id and range count.
  std::uint32_t waited_us = 0;
  Nanos path_lag_ns = kNever;
  std::shared_ptr<SparePages> spares;
  std::vector<Page> pages;
  std::vector<std::byte> overflow;  // In place of pages, if the agent was too far behind.

  [[nodiscard]] std::span<std::byte> bytes(std::size_t block);
  [[nodiscard]] Content content(std::size_t block) {
    return {bytes(block), pages.empty() ? nullptr : &pages[block]};
  }
};

class Landings {
 public:
  // `wake` is called on an I/O worker's thread, when the agent has something to take.
  explicit Landings(std::function<void()> wake) : wake_(std::move(wake)) {}

  // Thread-safe.
  void push(Landing landing);
  [[nodiscard]] bool has_any() const { return count_ != 0; }
  // One thread at a time.
  std::optional<Landing> pop();

 private:
  const std::function<void()> wake_;
  MpscQueue<Landing> queue_;
  std::atomic<std::size_t> count_ = 0;
  alignas(kCacheLine) std::deque<Landing> drained_;
};

// Takes the answer to one message.
class BlockSink final : public AnswerSink {
 public:
  // Its landings have this id.
  BlockSink(std::uint64_t id, std::shared_ptr<Landings> landings,
            std::shared_ptr<SparePages> spares)
      : id_(id), landings_(std::move(landings)), spares_(std::move(spares)) {}
  void add(BlockKey key) { keys_.push_back(key); }

  FragmentRoom room_for(const AnswerRange& range) override;
  void on_fragment(const Fragment& fragment, Nanos path_lag_ns, Nanos now) override;
  void on_gap(const Gap& gap, Nanos now) override;
  void on_end(bool is_whole, Nanos now) override;

 private:
  std::uint64_t id_;
  std::shared_ptr<Landings> landings_;
  std::shared_ptr<SparePages> spares_;
  absl::InlinedVector<BlockKey, kExtentBlocks> keys_;
  absl::InlinedVector<Landing, 1> filling_;
  std::shared_ptr<const void> hold_;
};

}  // namespace ff
