#include "cache/row_segment.h"

#include <numeric>

namespace ff {
namespace {

constexpr std::uint64_t kOneChange = 1ULL << 32;

std::size_t number_of(SegmentKind kind) { return static_cast<std::size_t>(kind) % kSegmentKinds; }

std::span<std::atomic<std::uint64_t>> set_of(const RowCache& cache, SegmentKind kind) {
  const std::size_t words = cache.sets.size() / kSegmentKinds;
  return cache.sets.subspan(number_of(kind) * words, words);
}

// All segments start as untouched, and the memory as zeros, so that set's bits are inverted.
bool is_inverted(SegmentKind kind) { return kind == SegmentKind::kUntouched; }

}  // namespace

std::optional<SegmentId> next_segment(const RowCache& cache, SegmentKind kind) {
  if (cache.count(kind) == 0) return std::nullopt;
  const auto set = set_of(cache, kind);
  std::atomic<SegmentId>& hand = cache.state->hands[number_of(kind)];
  const SegmentId from = hand.load(kRelaxed);
  for (std::size_t step = 0; step <= set.size(); ++step) {
    const std::size_t word = (from / 64 + step) % set.size();
    std::uint64_t members = is_inverted(kind) ? ~set[word] : set[word].load();
    if (step == 0) members &= ~0ULL << from % 64;
    const auto id = static_cast<SegmentId>(word * 64 + std::countr_zero(members));
    if (members == 0 || id >= cache.segments.size()) continue;
    hand.store(id + 1, kRelaxed);
    return id;
  }
  return std::nullopt;
}

void recount_segments(const RowCache& cache) {
  cache.state->needs_recount = 0;
  for (std::size_t number = 0; number < kSegmentKinds; ++number) {
    const auto kind = static_cast<SegmentKind>(number);
    std::uint64_t seen = cache.state->counts[number];
    const bool is_calm = std::ranges::none_of(
        cache.segments, [](const RowSegment& each) { return each.is_changing_kind != 0; });
    std::uint32_t bits = 0;
    for (const auto& word : set_of(cache, kind)) bits += std::popcount(word.load());
    const std::uint64_t right =
        (seen / kOneChange + 1) * kOneChange + (is_inverted(kind) ? -bits : bits);
    if (!is_calm || !cache.state->counts[number].compare_exchange_strong(seen, right)) {
      cache.state->needs_recount = 1;
      return;
    }
  }
}

void announce_reuse(const RowCache& cache, std::span<const Page> pages) {
  const std::uint64_t number = ++cache.state->reuses;
  for (const Page page : pages) cache.pages[page].reused.store(number, kRelaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

std::optional<HeldSegment> HeldSegment::hold(const RowCache& cache, SegmentId id,
                                             std::uint32_t holder) {
  if (id >= cache.segments.size()) return std::nullopt;
  std::atomic<std::uint32_t>& present = cache.segments[id].holder;
  std::uint32_t nobody = 0;
  if (present != 0 || !present.compare_exchange_strong(nobody, holder)) return std::nullopt;
  return HeldSegment(cache, id);
}

std::size_t HeldSegment::filled_bytes() const {
  return std::min<std::size_t>(shared().filled_bytes / kRowAlignment * kRowAlignment,
                               cache_->layout.segment_bytes());
}

// Each count changes before its set, so a recount that sees the new set fails to store its result.
void HeldSegment::enrol(std::optional<SegmentKind> kind) {
  shared().is_changing_kind = 1;
  const std::uint64_t bit = 1ULL << id_ % 64;
  for (std::size_t number = 0; number < kSegmentKinds; ++number) {
    const auto each = static_cast<SegmentKind>(number);
    std::atomic<std::uint64_t>& word = set_of(*cache_, each)[id_ / 64];
    const bool was_member = ((word & bit) != 0) != is_inverted(each);
    if (was_member == (each == kind)) continue;
    cache_->state->counts[number] += was_member ? kOneChange - 1 : kOneChange + 1;
    word ^= bit;
  }
  shared().is_changing_kind = 0;
}

void HeldSegment::set_kind(SegmentKind kind) {
  shared().kind = kind;
  enrol(kind);
}

void HeldSegment::set_free() {
  if (kind() == SegmentKind::kUntouched) {
    std::array<Page, RowLayout::kMostSegmentPages> pages;
    std::iota(pages.begin(), pages.end(), cache_->layout.first_untouched_page(id_));
    return set_pages(std::span(pages).first(cache_->layout.segment_pages()));
  }
  set_filled(0, 0);
  set_kind(SegmentKind::kFree);
}

void HeldSegment::set_pages(std::span<const Page> pages) {
  for (std::size_t at = id_ * pages.size(); const Page each : pages) {
    cache_->segment_pages[at++].store(each, kRelaxed);
  }
  set_filled(0, 0);
  set_kind(SegmentKind::kFree);
}

void HeldSegment::retire() && {
  enrol(std::nullopt);
  cache_ = nullptr;
}

void HeldSegment::open(SegmentKind kind, std::uint32_t era) {
  if (this->kind() == SegmentKind::kUntouched) set_free();
  set_filled(0, 0);
  const std::size_t count = cache_->layout.segment_pages();
  std::array<Page, RowLayout::kMostSegmentPages + 1> pages{};
  for (std::size_t at = 0; at < count; ++at) pages[at] = page(at);
  shared().opened = cache_->state->added_bytes.load();
  announce_reuse(*cache_, std::span(pages).first(count));
  shared().index_size = cache_->state->index_size.load();
  if (era != 0) cache_->state->has_eras = 1;
  for (std::size_t at = 0; at < count; ++at) {
    cache_->pages[pages[at]].next.store(pages[at + 1], kRelaxed);
    cache_->pages[pages[at]].era.store(era, kRelaxed);
  }
  set_kind(kind);
}

inline std::size_t HeldSegment::address(std::size_t offset) const {
  const int shift = cache_->layout.page_shift();
  return (std::size_t{page(offset >> shift)} << shift) + (offset & ((1U << shift) - 1));
}

RowCell HeldSegment::write(std::size_t offset, const RowHeader& header, const std::byte* row,
                           std::uint64_t hash, RowUsage marks) {
  const std::size_t start = address(offset);
  const std::size_t length = header.piece.length;
  const std::size_t first = first_part(offset, length);
  overwrite(cache_->bytes + start, std::as_bytes(std::span(&header, 1)));
  overwrite(cache_->bytes + start + sizeof header, {row, first});
  if (first == length) return RowCell::of(hash, start, false, marks);
  const std::size_t rest = address(offset + sizeof header + first);
  overwrite(cache_->bytes + rest, {row + first, length - first});
  return RowCell::of(hash, start, rest != start + sizeof header + first, marks);
}

void HeldSegment::set_filled(std::size_t last_record, std::size_t bytes) {
  if (kind() == SegmentKind::kPassing) shared().opened = cache_->state->added_bytes.load();
  shared().last_record.store(last_record, kRelaxed);
  shared().filled_bytes.store(bytes, std::memory_order_release);
}

// Inlined, since a returned record would be read back in wider words than it was stored in.
[[gnu::always_inline]] inline std::optional<RowRecord> HeldSegment::record_at(
    std::size_t offset, std::size_t end) const {
  if (offset >= end || offset % kRowAlignment != 0) return std::nullopt;
  RowRecord record{.offset = static_cast<std::uint32_t>(offset), .address = address(offset)};
  std::memcpy(static_cast<void*>(&record.header), cache_->bytes + record.address,
              sizeof record.header);
  asm volatile("" : : : "memory");  // The length that is checked must be the one that is used.
  const std::size_t length = record.header.piece.length;
  if (length > cache_->layout.page_bytes() || offset + cache_->layout.record_bytes(length) > end) {
    return std::nullopt;
  }
  record.hash = RowIndex::hash(record.header.region, record.header.piece);
  return record;
}

void HeldSegment::list(std::vector<RowRecord>& records) const {
  // Each header leads to the next, so only guessing where they lie keeps this from waiting for
  // each.
  constexpr std::size_t kLead = 16;
  records.clear();
  const std::size_t end = filled_bytes();
  for (std::size_t offset = 0; const auto record = record_at(offset, end);) {
    const std::size_t size = cache_->layout.record_bytes(record->header.piece.length);
    if (offset + kLead * size < end) expect_read(cache_->bytes + address(offset + kLead * size));
    expect_write(&index().home(record->hash));
    records.push_back(*record);
    offset += size;
  }
  for (RowRecord& record : records) record.slot = index().find(record.hash, record.address);
  std::erase_if(records, [](const RowRecord& record) { return record.slot == nullptr; });
}

std::array<RowUsage, 2> HeldSegment::sample() const {
  const auto marks_at = [&](std::size_t offset) {
    const auto record = record_at(offset, filled_bytes());
    const RowSlot* slot = record ? index().find(record->hash, record->address) : nullptr;
    return slot != nullptr ? RowCell{*slot}.marks() : RowUsage{};
  };
  return {marks_at(0), marks_at(shared().last_record)};
}

void HeldSegment::copy_row(const RowRecord& record, std::byte* out) const {
  const std::size_t length = record.header.piece.length;
  const std::size_t first = first_part(record.offset, length);
  std::memcpy(out, cache_->bytes + record.address + sizeof(RowHeader), first);
  if (first == length) return;
  std::memcpy(out + first, cache_->bytes + address(record.offset + sizeof(RowHeader) + first),
              length - first);
}

void HeldSegment::erase(std::span<const RowRecord> records) {
  cache_->state->cells -= std::ssize(records);
  for (const RowRecord& each : records) index().erase(each.hash, *each.slot, each.address);
}

}  // namespace ff
