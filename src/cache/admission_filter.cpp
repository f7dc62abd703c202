// Which rows are kept:
// - Rows that are missed while the cache has room: always.
// - Rows that are missed when it is full: on their second recent miss, since most are never read
//   again. If many of a region's missed rows come back, all are kept.
// - Rows that are hinted: until they are read, or until new rows have filled at least 3/8 of the
//   cache.
// - Rows that are read by `ff_read_rows_to_change`, or by a module that learns: never, since the
//   write that follows would end them.
// - Rows that are rewritten again and again: seldom, so that training doesn't fill the cache with
//   dead copies. When the writes end, a thread passes over at most 4,096 more of the region's rows.
#include "cache/admission_filter.h"

namespace ff {
namespace {

// A note has so many times, and the clock goes round once in four caches' worth of misses.
constexpr unsigned kTimes = 64;
constexpr unsigned kTags = 1024;
constexpr std::size_t kTicksPerCache = 16;
// "Lately" is within this part of the rows' room.
constexpr std::size_t kLatelyPart = 4;
// One in so many of those that come back later gets in too.
constexpr unsigned kLatePart = 4;
// One row in so many is never let in at once, so these always show how many would come back.
constexpr std::uint64_t kSampledPart = 16;
constexpr float kSamples = 32;
// A working set that just fits gives 0.2.
constexpr float kManySoon = 0.15F;
// The same for summable rows: a small working set, and not the tail of a hot table.
constexpr float kManySummableSoon = 0.4F;
// A share that rises by so much shows a new working set, for which the admission filter opens for a
// while. That is only for hinted rows, which must be written anyway. It costs a loop that is a
// little too long most of its hits.
constexpr float kJumpSoon = 0.15F;
constexpr float kJumpLater = 0.4F;

}  // namespace

AdmissionFilter::AdmissionFilter(const RowCache& cache, RegionId region, Misses misses)
    : cache_(cache),
      trend_(cache.state->trends[region % cache.state->trends.size()]),
      misses_(misses),
      is_full_(cache.state->is_full.load(kRelaxed) != 0),
      tick_bytes_(cache.layout.capacity() * cache.layout.page_bytes() / kTicksPerCache + 1),
      room_bytes_(cache.room_bytes()),
      now_(cache.state->judged_bytes.load(kRelaxed) / tick_bytes_ % kTimes),
      soon_{trend_.shares[0], trend_.shares[1]},
      later_{trend_.shares[2], trend_.shares[3]},
      open_bytes_(trend_.open_bytes),
      usual_bytes_(cache.state->usual_bytes.load(kRelaxed)) {}

AdmissionFilter::~AdmissionFilter() {
  if (judged_bytes_ == 0) return;
  for (int at = 0; const float share : {soon_.now, soon_.usual, later_.now, later_.usual}) {
    trend_.shares[at++].store(share, kRelaxed);
  }
  trend_.open_bytes.store(open_bytes_, kRelaxed);
  RowState& state = *cache_.state;
  state.judged_bytes.fetch_add(judged_bytes_, kRelaxed);
  state.usual_bytes.store(usual_bytes_, kRelaxed);
  if (regret_bytes_ != 0) state.regret_bytes.fetch_add(regret_bytes_, kRelaxed);
}

std::optional<AdmissionFilter::Note> AdmissionFilter::note(std::uint64_t hash,
                                                           std::uint64_t tag_source) {
  const unsigned tag = std::max<unsigned>(tag_source >> 54, 1);
  const unsigned second_tag = misses_ == Misses::kSummable ? kTags - tag : tag;
  auto& notes = cache_.index().home(hash).refused;
  unsigned moving = tag * kTimes + now_;
  for (std::atomic<std::uint16_t>& each : notes) {
    const unsigned noted = each.load(kRelaxed);
    each.store(std::exchange(moving, noted), kRelaxed);
    if (noted / kTimes != tag && noted / kTimes != second_tag) continue;
    notes.front().store(second_tag * kTimes + now_, kRelaxed);
    return Note{(now_ - noted) % kTimes, noted / kTimes != tag};
  }
  return std::nullopt;
}

// What is usual is the mean over a cache's worth of misses.
void AdmissionFilter::sample(bool is_soon, bool is_later, std::size_t record_bytes) {
  const float slowly =
      static_cast<float>(kSampledPart * record_bytes) / static_cast<float>(room_bytes_ + 1);
  const auto jump = [&](Share& share, bool holds) {
    share.now += ((holds ? 1.0F : 0.0F) - share.now) / kSamples;
    share.usual += ((holds ? 1.0F : 0.0F) - share.usual) * std::min(slowly, 1 / (64 * kSamples));
    return share.now - share.usual;
  };
  const float soon = jump(soon_, is_soon);
  const float later = jump(later_, is_later);
  if (misses_ == Misses::kHinted && open_bytes_ <= 0 && (soon > kJumpSoon || later > kJumpLater)) {
    open_bytes_ = static_cast<std::int64_t>(room_bytes_);
  }
}

bool AdmissionFilter::admits(std::uint64_t hash, std::size_t record_bytes) {
  if (!is_full_) return true;
  judged_bytes_ += record_bytes;
  // Each row pulls the usual size towards its own, and a longer one does so more often.
  const std::uint64_t luck = mix(hash + now_);
  if ((luck >> 48) * usual_bytes_ >> 16 < record_bytes) {
    usual_bytes_ = (7 * std::size_t{usual_bytes_} + record_bytes) / 8;
  }
  const std::optional<Note> noted = note(hash, hash);
  const std::size_t age = (noted ? noted->ticks : kTimes) * tick_bytes_;
  // A hit is worth the same for a row of any size, so a short one may take longer to come back.
  const bool is_soon = noted && kLatelyPart * age * record_bytes <=
                                    room_bytes_ * std::max<std::size_t>(usual_bytes_, record_bytes);
  if (age <= kTicksPerCache / 4 * tick_bytes_) regret_bytes_ += record_bytes;
  const bool is_sampled = (hash >> 40) % kSampledPart == 0;
  if (is_sampled) sample(is_soon, age < room_bytes_, record_bytes);
  if (misses_ == Misses::kSummable) {
    return (noted && noted->is_second) || (soon_.now > kManySummableSoon && !is_sampled);
  }
  const bool is_open = open_bytes_ > 0 || soon_.now > kManySoon;
  if (open_bytes_ > 0) open_bytes_ -= static_cast<std::int64_t>(record_bytes);
  return is_soon || (noted && luck % kLatePart == 0) || (is_open && !is_sampled);
}

bool AdmissionFilter::admits_rewritten(std::uint64_t hash, Stamp written) {
  return note(hash, mix(hash + written)).has_value();
}

}  // namespace ff
