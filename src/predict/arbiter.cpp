#include "predict/arbiter.h"

#include "base/knobs.h"
namespace ff {
namespace {

// The price of a wasted fetch, in misses. A job that waits for most of its fetches pays more, since
// one miss fewer gains it a smaller part of its time.
constexpr float kBasePrice = 0.15F;
constexpr float kWaitingPrice = 0.33F;
constexpr float kPressureFactor = 5;
constexpr Nanos kLeastRoundTripNs = 30 * kMicrosecond;
constexpr Nanos kLeastCopyNs = 400;  // Of a block that another core has received.

// Less notice than this saves next to nothing of a miss, and this much saves most of one.
constexpr std::uint16_t kLeastNoticeUs = 12;
constexpr std::uint16_t kGoodNoticeUs = 24;
// In fetches: how long a block counts as resident without asking, and how soon a guess is due.
constexpr std::uint16_t kJustFetched = 64;
constexpr std::uint32_t kLeastDue = 32;

// In greatest depths. Several paths share the cache, so a block may be sent that long before its
// use.
constexpr float kLossDepths = 8;
constexpr float kDepthCut = 0.93F;      // For each block lost.
constexpr float kDepthGrowth = 0.005F;  // For each other fetch.

}  // namespace

void Arbiter::PendingRing::push(const Pending& pending) {
  const std::size_t slot = first + count++;
  slots[slot < slots.size() ? slot : slot - slots.size()] = pending;
}

Arbiter::Pending Arbiter::PendingRing::pop() {
  --count;
  return slots[std::exchange(first, first + 1 < slots.size() ? first + 1 : 0)];
}

Arbiter::Arbiter(const AddressSpace& space, std::size_t cache_blocks, std::size_t max_bytes,
                 Gate gate)
    : space_(&space),
      gate_(gate),
      max_depth_(static_cast<float>(std::clamp<std::size_t>(cache_blocks / KN("MD",5), 2, kMaxDepth))),
      depth_limit_(max_depth_),
      scan_depths_(std::clamp(static_cast<float>(cache_blocks) / 8 / max_depth_, 1.0F,
                              float{kMaxScanDepth} / kMaxDepth)),
      horizon_(std::clamp<std::size_t>(cache_blocks / KN("HZ",16), KN("HM",2) * static_cast<std::size_t>(max_depth_),
                                       2048)),
      rates_(max_bytes * 3 / 8),
      fates_(max_bytes * 3 / 8) {
  fresh_.slots.resize(max_bytes / 8 / sizeof(Pending));
  overdue_.slots.resize(fresh_.slots.size());
}

void Arbiter::begin(const Event& event, const Conditions& conditions, const Residency& residency,
                    std::vector<BlockKey>& proposals) {
  residency_ = &residency;
  proposals_ = &proposals;
  // A job that fills its own link feels some pressure, and should not be held back by that.
  pressure_ = conditions.pressure * conditions.pressure;
  price_ = (KF("PB",0.15) + KF("PW",0.33) * waiting_) * (1 + kPressureFactor * pressure_);
  // Time in a long queue is no reason to go deeper, which would only make the queue longer.
  const float unqueued =
      static_cast<float>(conditions.round_trip_ns) * (1 - 0.8F * conditions.pressure);
  round_trip_ns_ = std::max(static_cast<Nanos>(unqueued), kLeastRoundTripNs);
  // The longer the round trip, the more it costs to wait and see.
  depth_price_ = std::clamp(
      static_cast<float>(kLeastRoundTripNs) / static_cast<float>(round_trip_ns_), 0.2F, 0.5F) * KF("DP",1);
  now_.micros = static_cast<std::uint16_t>(event.time / kMicrosecond);
  if (!event.needed_fetch()) return;

  note_need(event);
  while (fresh_.count != 0) {
    const Pending& oldest = fresh_.slots[fresh_.first];
    if (age(oldest.stamp) <= oldest.due && judge(oldest) == Verdict::kUnused) break;
    settle_fresh();
  }
  while (overdue_.count != 0 && age(overdue_.slots[overdue_.first].stamp) > horizon_) {
    settle_overdue();
  }
}

void Arbiter::note_need(const Event& event) {
  ++now_.fetches;
  waiting_ += ((event.outcome == Outcome::kMiss ? 1.0F : event.outcome == Outcome::kPrefetchLate ? KF("WL",0) : 0.0F) - waiting_) / KF("WT",256);
  Fate& fate = fates_[hash_of(event.address)];
  limit_depth(event, fate);
  Fate::Kind kind = Fate::Kind::kWaitedFor;
  if (event.outcome == Outcome::kPrefetchHit) kind = Fate::Kind::kInTime;
  if (fate.address == event.address && fate.kind == Fate::Kind::kSeconded &&
      static_cast<std::uint16_t>(now_.micros - fate.stamp.micros) > KN("GN",24)) {
    kind = Fate::Kind::kInTimeAnyway;
  }
  fate = {event.address, now_, kind};
}

// A miss on a block that was sent in good time means that it was dropped, or pushed out by the
// blocks behind it: together the paths go deeper than the cache or the link can take.
void Arbiter::limit_depth(const Event& event, const Fate& fate) {
  const auto since_us = static_cast<std::int16_t>(now_.micros - fate.stamp.micros);
  const bool lost = event.outcome == Outcome::kMiss && fate.address == event.address &&
                    fate.kind == Fate::Kind::kSent && fate.percent >= 70 &&
                    static_cast<float>(age(fate.stamp)) < kLossDepths * max_depth_ &&
                    since_us * kMicrosecond > 2 * round_trip_ns_;
  depth_limit_ =
      std::clamp(lost ? depth_limit_ * kDepthCut : depth_limit_ + kDepthGrowth, 2.0F, max_depth_);
}

void Arbiter::probe(Address address, Context context, std::uint32_t depth) {
  if (!fresh_.full() && absent(address, fates_[hash_of(address)])) {
    score(address, context, depth, false);
  }
}

bool Arbiter::send(Address address, float likely) {
  const auto percent = static_cast<std::uint8_t>(100 * likely);
  Fate& fate = fates_[hash_of(address)];
  if (const std::optional<BlockKey> key = absent(address, fate)) {
    proposals_->push_back(*key);
    fate = {address, now_, Fate::Kind::kSent, percent};
    return true;
  }
  if (fate.address == address && fate.kind == Fate::Kind::kSent && percent > fate.percent + 10) {
    fate = {address, now_, Fate::Kind::kSeconded};
  }
  return false;
}

// The block's key, if it exists and would have to be fetched.
std::optional<BlockKey> Arbiter::absent(Address address, const Fate& fate) const {
  // The agent takes proposals in batches, so the latest are not resident yet.
  if (fate.address == address && age(fate.stamp) < kJustFetched) return std::nullopt;
  const Area& area = space_->area_at(address);
  const BlockKey key{area.region, address - area.begin};
  if (!area.contains(address) || residency_->contains(key)) return std::nullopt;
  return key;
}

void Arbiter::score(Address address, Context context, std::uint32_t depth, bool sent) {
  // Settling one early to make room would count against guesses that look far ahead.
  if (fresh_.full()) return;
  const auto due = static_cast<std::uint16_t>(std::min((unsigned)KN("LD",32) + 2 * depth, horizon_));
  fresh_.push({context, address, now_, due, sent});
}

std::uint32_t Arbiter::depth(Nanos step_ns) const {
  // Leaves room for slow answers and for refilling in chunks.
  // No link delivers blocks faster than about one a microsecond.
  const Nanos steps = round_trip_ns_ * KN("DM",5) / 2 / std::max(step_ns, kMicrosecond) + 2;
  return static_cast<std::uint32_t>(std::min(steps, static_cast<Nanos>(depth_limit_)));
}

std::uint32_t Arbiter::scan_depth(Nanos step_ns) const {
  const Nanos steps = round_trip_ns_ * KN("SM",5) / 2 / std::max(step_ns, kLeastCopyNs) + 2;
  return static_cast<std::uint32_t>(
      std::min(steps, static_cast<Nanos>(depth_limit_ * scan_depths_)));
}

void Arbiter::pass(Context step, std::uint32_t steps, std::uint32_t fetches) {
  rates_.add_successes(step, steps);
  now_.fetches += fetches;
  waiting_ *= 256 / static_cast<float>(256 + fetches);
  depth_limit_ = std::min(depth_limit_ + kDepthGrowth * static_cast<float>(fetches), max_depth_);
}

// A guess that was held back, and whose block came in time all the same, says nothing about what
// sending it would have gained. Crediting it would let a vague source overrule an exact one.
Arbiter::Verdict Arbiter::judge(const Pending& pending) {
  const Fate& fate = fates_[hash_of(pending.address)];
  if (fate.address != pending.address || fate.kind < Fate::Kind::kWaitedFor ||
      age(fate.stamp) >= age(pending.stamp)) {
    return Verdict::kUnused;
  }
  const auto notice_us = static_cast<std::uint16_t>(fate.stamp.micros - pending.stamp.micros);
  if (notice_us < KN("LN",12) || fate.kind == Fate::Kind::kInTimeAnyway)
    return Verdict::kRedundant;
  return pending.sent || fate.kind == Fate::Kind::kWaitedFor ? Verdict::kUseful
                                                             : Verdict::kRedundant;
}

void Arbiter::settle_fresh() {
  const Pending pending = fresh_.pop();
  const Verdict verdict = judge(pending);
  if (verdict == Verdict::kRedundant) return;
  rates_.attempt(pending.context);
  if (verdict == Verdict::kUseful) {
    rates_.succeed(pending.context);
    return;
  }
  if (overdue_.full()) settle_overdue();
  overdue_.push(pending);
}

void Arbiter::settle_overdue() {
  const Pending pending = overdue_.pop();
  if (judge(pending) == Verdict::kUseful) rates_.succeed(pending.context);
}

std::size_t Arbiter::memory_bytes() const {
  return rates_.memory_bytes() + fates_.memory_bytes() +
         (fresh_.slots.size() + overdue_.slots.size()) * sizeof(Pending);
}

}  // namespace ff
