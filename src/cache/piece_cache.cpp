#include "cache/piece_cache.h"

#include "base/expect.h"
#include "base/invariant.h"

namespace ff {
namespace {

// A new byte pays for moving this many marked ones, and so many pages' worth can be saved up. That
// bounds the work of one call, even if the program marks every record.
constexpr std::size_t kRescuesPerByte = 4;
constexpr std::size_t kMostRescuedPages = 16;
// Beyond this many records to a bucket, the index is too small.
constexpr std::size_t kCrowdedBucket = 7;

}  // namespace

PieceCache::PieceCache(const PieceLayout& layout, const PieceMemory& memory)
    : layout_(layout), reader_(layout, memory), first_(layout.page_bytes()) {}

bool PieceCache::wants(RegionId region, Piece piece) {
  if (!is_full_) return true;
  const PieceDoor::Verdict verdict = door_->judge(PieceReader::hash(region, piece));
  if (verdict == PieceDoor::Verdict::kCameBack) regret_bytes_ += record_bytes(piece.length);
  return verdict != PieceDoor::Verdict::kRefused;
}

void PieceCache::fit_door() {
  if (!door_ || records_ > 2 * door_->pieces() || 2 * records_ < door_->pieces()) {
    door_.emplace(records_);
  }
}

Position PieceCache::add(const PieceHeader& header, Bytes data, Borrow borrow) {
  const std::size_t size = record_bytes(data.size());
  if (records_ >= buckets_ * kCrowdedBucket) fit_index(size);
  rescue_budget_bytes_ = std::min(rescue_budget_bytes_ + kRescuesPerByte * size,
                                  kMostRescuedPages * layout_.page_bytes());
  Position position = kNoPosition;
  if (head_ + size <= end_ || make_room(size, borrow)) {
    position = append(header, data.data(), 0);
    unindexed_.push_back({PieceReader::hash(header.region, header.piece), position, size});
  }
  // Making room for these may rescue more.
  // NOLINTNEXTLINE(modernize-loop-convert)
  for (std::size_t next = 0; next < rescued_.size(); ++next) {
    const Rescued record = rescued_[next];
    if (!make_room(record_bytes(record.header.piece.length), borrow)) continue;
    // It is being read, so it can't wait.
    index(PieceReader::hash(record.header.region, record.header.piece),
          append(record.header, &rescued_bytes_[record.data_at], record.marks));
  }
  rescued_.clear();
  rescued_bytes_.clear();
  return position;
}

void PieceCache::index_some() {
  constexpr std::size_t kAtOnce = 64;
  const auto some = std::span(unindexed_).subspan(indexed_, std::min(unindexed(), kAtOnce));
  for (const Unindexed& each : some) expect_write(&reader_.bucket(buckets_, each.hash));
  for (const auto& [hash, position, size] : some) {
    if (position >= tail_ && index(hash, position)) regret_bytes_ += size;
  }
  indexed_ += some.size();
  if (2 * indexed_ < unindexed_.size()) return;
  unindexed_.erase(unindexed_.begin(), unindexed_.begin() + std::ptrdiff_t(indexed_));
  indexed_ = 0;
}

// Any other size of index finds none of the present records. It at least doubles, so that is rare.
void PieceCache::fit_index(std::size_t record_size) {
  const std::size_t mean_size = records_ == 0 ? record_size : (head_ - tail_) / records_;
  buckets_ =
      std::min(std::max(layout_.buckets_for(mean_size), 2 * buckets_), layout_.buckets_for(0));
  reader_.state_->buckets.store(buckets_, std::memory_order_relaxed);
}

bool PieceCache::make_room(std::size_t bytes, Borrow borrow) {
  while (head_ + bytes > end_) {
    std::optional<Page> page = borrow();
    const bool is_borrowed = page.has_value();
    if (!page && begin_ + layout_.page_bytes() > head_) return false;
    is_full_ = !page && tail_ < head_ &&
               tail_ >= reader_.floor(PieceReader::header_at(reader_.address(tail_)).region);
    if (is_full_) fit_door();
    if (!page) page = reclaim_page();
    reader_.page_at(end_).store(*page, std::memory_order_relaxed);
    if (is_borrowed) expect_page(end_);
    end_ += layout_.page_bytes();
    FF_ASSERT(pages() <= layout_.ring_pages());
  }
  return true;
}

void PieceCache::expect_page(Position start) const {
  const std::byte* page = reader_.address(start);
  for (std::size_t at = 0; at < layout_.page_bytes(); at += kCacheLine) expect_write(page + at);
}

Page PieceCache::give_up_page() {
  FF_ASSERT(begin_ < end_);
  rescue_budget_bytes_ = 0;
  return reclaim_page();
}

Page PieceCache::reclaim_page() {
  const Page page = reader_.page_at(begin_).load(std::memory_order_relaxed);
  begin_ += layout_.page_bytes();
  // Each header leads to the next, so only loading a page ahead keeps this from waiting for each.
  if (begin_ < end_) expect_page(begin_);
  while (tail_ < std::min(begin_, head_)) {
    const PieceHeader header = PieceReader::header_at(reader_.address(tail_));
    if (marks(tail_) != 0) rescue(tail_, header);
    tail_ += record_bytes(header.piece.length);
    --records_;
  }
  tail_ = std::max(tail_, begin_);
  head_ = std::max(head_, begin_);
  reader_.state_->going.store(tail_ + (head_ - tail_) / 8, std::memory_order_relaxed);
  // A reader that sees the page used again sees the new tail.
  reader_.state_->tail.store(tail_, std::memory_order_release);
  std::atomic_thread_fence(std::memory_order_release);
  return page;
}

void PieceCache::rescue(Position position, const PieceHeader& header) {
  const std::size_t size = record_bytes(header.piece.length);
  const bool is_dead = position < reader_.floor_of(header.region).load(std::memory_order_relaxed) ||
                       (header.lessors.any() &&
                        reader_.is_invalidated(position, {header.region, header.piece.block}));
  if (is_dead || size > rescue_budget_bytes_) return;
  rescue_budget_bytes_ -= size;
  expect_write(&reader_.bucket(buckets_, PieceReader::hash(header.region, header.piece)));
  const std::size_t data_at = rescued_bytes_.size();
  rescued_.push_back({header, data_at, static_cast<std::uint8_t>(marks(position) - 1)});
  rescued_bytes_.resize(data_at + header.piece.length);
  reader_.read(position + sizeof header, std::span(rescued_bytes_).subspan(data_at));
}

Position PieceCache::append(const PieceHeader& header, const std::byte* data,
                            std::uint8_t mark_count) {
  const Position position = std::exchange(head_, head_ + record_bytes(header.piece.length));
  FF_ASSERT(head_ <= end_);
  std::memcpy(reader_.address(position), &header, sizeof header);
  reader_.for_each_part(position + sizeof header, header.piece.length,
                        [&](std::byte* part, std::size_t done, std::size_t size) {
                          std::memcpy(part, data + done, size);
                        });
  set_marks(position, mark_count);
  ++records_;
  return position;
}

// It takes the cell with its tag, and otherwise the oldest. A live one moves on to its other
// bucket.
bool PieceCache::index(std::uint64_t hash, Position position) {
  constexpr int kTagBits = 64 - PieceReader::kTagShift;
  constexpr int kMostMoves = 4;
  const std::uint64_t number = head_ / sizeof(PieceHeader);  // Ages count from here.
  std::uint64_t moving = (hash & ~PieceReader::kNumberMask) |
                         (position / sizeof(PieceHeader) & PieceReader::kNumberMask);
  std::uint32_t bucket = PieceReader::first_bucket(buckets_, hash);
  for (int moves = 0; moves <= kMostMoves; ++moves) {
    auto& cells = reader_.index_[bucket].cells;
    std::uint64_t oldest = 0;  // Its age, above its place in the bucket.
    std::uint64_t same = 0;    // The same, and never 0 if there is one.
#pragma GCC unroll 8
    for (std::size_t at = 0; at < cells.size(); ++at) {
      const std::uint64_t cell = cells[at].load(std::memory_order_relaxed);
      const std::uint64_t aged =
          (cell == 0 ? PieceReader::kNumberMask : number - cell) << kTagBits | at;
      oldest = std::max(oldest, aged);
      same = (cell ^ moving) <= PieceReader::kNumberMask ? aged | cells.size() : same;
    }
    const std::uint64_t chosen = same != 0 ? same : oldest;
    if (same != 0 && same >> kTagBits < ((number - moving) & PieceReader::kNumberMask)) break;
    auto& cell = cells[chosen % cells.size()];
    const std::uint64_t displaced = cell.load(std::memory_order_relaxed);
    cell.store(moving, std::memory_order_release);
    const std::uint64_t age_bytes = (chosen >> kTagBits) * sizeof(PieceHeader);
    const bool is_dead = age_bytes > head_ - tail_;
    if (same != 0 || is_dead) {
      return same != 0 && moves == 0 && is_dead &&
             age_bytes - (head_ - tail_) < layout_.capacity_bytes() / 4;
    }
    moving = displaced;
    bucket = PieceReader::other_bucket(buckets_, bucket, moving);
  }
  return false;
}

void PieceCache::invalidate(BlockKey key) {
  BlockStamp& stamp = reader_.stamp(key);
  stamp.number = ++invalidations_;
  stamp.position.store(head_, std::memory_order_release);
}

}  // namespace ff
