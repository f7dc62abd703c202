#include "reading/hint_inbox.h"

namespace ff {
namespace {

constexpr std::uint64_t kPositionMask = (std::uint64_t{1} << 48) - 1;
// The first few of each so many ranges are marked.
constexpr std::size_t kMarkedInARow = 4;
constexpr std::size_t kMarkPeriod = 32;
// So many at each end of a read are looked for. The next batch has this one's popular rows too, so
// several must be as far apart in the read as in the hints.
constexpr std::size_t kComparedRanges = 4 * kMarkPeriod;
constexpr std::size_t kAgreeingRanges = 3;

std::uint64_t hash_of(const RowPart& part, std::size_t index) {
  return mix(part.offset(index) + part.region->id * 0x9e3779b97f4a7c15);
}

}  // namespace

HintInbox::~HintInbox() {
  take_new();
  while (oldest_ != nullptr) remove_oldest();
}

std::uint64_t HintInbox::add(const RowPart& part, std::shared_ptr<const void> owner) {
  const std::scoped_lock lock(adding_);
  const std::size_t count = std::min(part.ids.size(), kMostWaitingHints - waiting());
  const std::uint64_t dropped_bytes = part.slice(count, part.ids.size() - count).bytes();
  if (count == 0) return dropped_bytes;
  auto* const hint = new Hint{{part.slice(0, count), std::move(owner)}, added_, newest_};
  const std::uint64_t finished = finished_;
  for (std::size_t first = 0; first < count; first += kMarkPeriod) {
    for (std::size_t index = first; index < std::min(first + kMarkedInARow, count); ++index) {
      const std::uint64_t hash = hash_of(part, index);
      std::atomic<std::uint64_t>& mark = marks_[hash % kMarks];
      // The earlier of two is read first.
      if ((mark.load(std::memory_order_relaxed) & kPositionMask) > finished) continue;
      mark.store((hash & ~kPositionMask) | (hint->position + index + 1), std::memory_order_relaxed);
    }
  }
  added_ += count;
  while (!newest_.compare_exchange_weak(hint->next, hint)) {
  }
  return dropped_bytes;
}

std::optional<std::uint64_t> HintInbox::position_of(const RowPart& part, std::size_t index) const {
  const std::uint64_t hash = hash_of(part, index);
  const std::uint64_t mark = marks_[hash % kMarks].load(std::memory_order_relaxed);
  if ((mark ^ hash) > kPositionMask || (mark & kPositionMask) <= finished_) return std::nullopt;
  return (mark & kPositionMask) - 1;
}

std::optional<std::uint64_t> HintInbox::end_of(const RowPart& part, std::size_t first,
                                               std::size_t count) const {
  std::array<std::uint64_t, 8> latest{};
  for (std::size_t found = 0, index = first; index < first + count; ++index) {
    const auto position = position_of(part, index);
    if (!position) continue;
    const std::uint64_t end = *position + part.ids.size() - index;
    latest[found++ % latest.size()] = end;
    if (std::cmp_equal(std::ranges::count(latest, end), std::min(count, kAgreeingRanges)))
      return end;
  }
  return std::nullopt;
}

std::optional<Overtaking> HintInbox::compare(std::span<const RowPart> read,
                                             const AgentView& agent) const {
  std::optional<Overtaking> all;
  for (const RowPart& part : read) {
    const std::size_t size = part.ids.size();
    const std::size_t count = std::min(size, kComparedRanges);
    auto end = end_of(part, 0, count);
    if (!end && size > count) end = end_of(part, size - count, count);
    if (!end) continue;
    // So few may have met a hint by chance. They count only if they need it, and it is next.
    if (size < kAgreeingRanges &&
        (*end > begun_ + kMarkPeriod || part.length(0) == 0 ||
         agent.peek(*part.region, Cutter::first_of(part, 0, agent.block_bytes())).is_found())) {
      continue;
    }
    const Overtaking one{*end - std::min<std::uint64_t>(*end, size), *end};
    all = all ? Overtaking{std::min(all->first, one.first), std::max(all->end, one.end)} : one;
  }
  return all;
}

void HintInbox::take_new() {
  Hint* const newest = newest_.exchange(nullptr);
  if (newest == nullptr) return;
  Hint* first = nullptr;
  for (Hint* hint = newest; hint != nullptr;) {
    hint = std::exchange(hint->next, std::exchange(first, hint));
  }
  (oldest_ == nullptr ? oldest_ : last_taken_->next) = first;
  last_taken_ = newest;
}

void HintInbox::remove_oldest() { delete std::exchange(oldest_, oldest_->next); }

void HintInbox::note_progress(std::uint64_t finished, std::uint64_t begun) {
  if (begun_ != begun) begun_ = begun;
  if (finished_ != finished) finished_ = finished;
}

}  // namespace ff
