// Some jobs read each block once a pass in an order that can't be told, as reshuffled epochs and
// pointer chases do. `auto` then trades the blocks that the pass has read for *due* blocks, which
// it has not.
//
// - Is a guess worth it? On an idle link it needs a chance of 13% in a job that seldom waits, and
//   32% in one that always does. On a busy link that rises to as much as 47% and 74%, and no due
//   blocks are fetched.
// - How far ahead? 2.5 round trips, at the pace the job would have if it never waited. That is at
//   most 256 blocks or a fifth of the cache, and in a fast scan 1,024 blocks or an eighth.
// - What if the cache is roomy? While a cache of over 60% of the job's regions first fills, a miss
//   also fetches its aligned 8 blocks. This costs up to a fifth more traffic on random reads.
//
// Its limits:
// - Replay needs a first pass to learn from.
// - Due blocks need about 15% of the region local to gain much, and records that don't share
//   blocks. A first pass that ends early wastes up to one cache of fetches. They often wait over
//   200 ms, so a link counts them against the tenant's accuracy.
// - The predictor takes at most 5% of the cache's bytes, but at least 64 KiB and at most 256 MiB.
//   That holds about 40 reads of history for each cached block. A longer loop is replayed in part.
// - It tells apart 4 to 64 streams, one for each 80 cached blocks. Each thread is a stream unless
//   it is labelled.
// - It starts afresh after one region for each 5 cached blocks (128 at least), or 2³² blocks of
//   regions in all.
// - A sweep that reads under about a fifth of its blocks is not fetched. One that is may double the
//   job's traffic.
// - The first block of a run is a miss, and so is most of the wait for the second. Runs of under
//   about 10 blocks gain little over Leap.
#include "predict/ensemble.h"

#include "predict/chain.h"
#include "predict/columns.h"
#include "predict/doze.h"
#include "predict/footprint.h"
#include "predict/offset.h"
#include "predict/replay.h"
#include "predict/stride.h"
#include "predict/sweep.h"

namespace ff {
namespace {

constexpr std::uint32_t kRepeatTicks = 32;
constexpr std::uint32_t kSeenOfBatchRun = 64;
constexpr std::size_t kMaxBytes = 256 << 20;
constexpr std::size_t kGrowthBytes = 5 << 10;
constexpr std::size_t kSightingBytes = 2 << 10;

constexpr float kWaitingToRecall = 0.2F;
constexpr float kWaitingToStopRecall = 0.1F;
constexpr float kMaxRecallPressure = 0.25F;

Budget budget_for(std::size_t cache_blocks) {
  const std::size_t bytes =
      std::clamp(cache_blocks * kBlockBytes / 20, Ensemble::kMinBytes, kMaxBytes);
  return {bytes, static_cast<std::uint32_t>(std::clamp<std::size_t>(bytes >> 14, 4, 64))};
}

}  // namespace

// All that is known in terms of addresses.
class Ensemble::Model {
 public:
  Model(std::size_t cache_blocks, Budget budget, const EnsembleOptions& options)
      : space_(std::max<std::size_t>(budget.bytes / 1024, 128)),
        arbiter_(space_, cache_blocks,
                 std::clamp<std::size_t>(budget.bytes / 8, 24 << 10, 384 << 10), options.gate),
        cache_blocks_(cache_blocks),
        lanes_(budget.lanes) {
    auto strides = std::make_unique<StrideSource>(budget.share(7));
    runs_ = options.leaves_out(SourceId::kStride) ? nullptr : strides.get();
    members_.push_back({SourceId::kStride, std::move(strides)});
    members_.push_back(
        {SourceId::kDelta, std::make_unique<ChainSource>(SourceId::kDelta, budget.share(3))});
    members_.push_back({SourceId::kSweep, std::make_unique<SweepSource>(budget.share(2))});
    members_.push_back({SourceId::kOffset, std::make_unique<OffsetSource>(budget.share(3))});
    members_.push_back(
        {SourceId::kMarkov, std::make_unique<ChainSource>(SourceId::kMarkov, budget.share(7))});
    members_.push_back({SourceId::kFootprint, std::make_unique<FootprintSource>(budget.share(2))});
    // Replay can use any amount. It gets all but what regions and offset rules may yet take.
    budget.bytes -= memory_bytes() + kSightingBytes + kGrowthBytes + budget.share(6).bytes;
    members_.push_back({SourceId::kReplay, std::make_unique<ReplaySource>(budget, space_, runs_)});
    std::ranges::sort(members_, {}, &Member::id);
    std::erase_if(members_, [&](const Member& member) { return options.leaves_out(member.id); });
  }

  AddressSpace& space() { return space_; }
  [[nodiscard]] const Arbiter& arbiter() const { return arbiter_; }

  void skip(Address next, std::uint32_t blocks, const Event& event) {
    if (runs_ != nullptr) runs_->skip(next, blocks, event);
  }

  bool pass(Address next, std::uint32_t blocks, std::uint32_t fetches, const Event& event) {
    return runs_ != nullptr && runs_->pass(next, blocks, fetches, event, arbiter_);
  }

  void observe(Event event, const Conditions& conditions, const Residency& residency,
               std::vector<BlockKey>& proposals) {
    event.lane %= lanes_;
    event.roomy = is_roomy();
    const bool is_background = note_background(event);
    const std::size_t proposed = proposals.size();
    for (const Member& member : members_) {
      if (member.is_awake(event.tick)) member.source->expect(event);
      if (was_routine_ || is_background) break;
    }
    arbiter_.begin(event, conditions, residency, proposals);
    for (Member& member : members_) {
      if (!member.is_awake(event.tick)) {
        member.source->glance(event);
        continue;
      }
      const std::size_t before = proposals.size();
      member.source->observe(event, arbiter_);
      if (proposals.size() != before) member.doze.was_useful(event.tick);
      if (event.routine || is_background) break;
    }
    was_routine_ = event.routine;
    fetched_ += proposals.size() - proposed + (event.outcome == Outcome::kMiss ? 1 : 0);
  }

  [[nodiscard]] std::size_t memory_bytes() const {
    std::size_t bytes = sizeof *this + space_.memory_bytes() + arbiter_.memory_bytes();
    for (const Member& member : members_) bytes += member.source->memory_bytes();
    return bytes;
  }

 private:
  struct Member {
    SourceId id;
    std::unique_ptr<Source> source;
    Doze doze;

    // A gap would break every run, and spoil the history for good.
    [[nodiscard]] bool is_awake(std::uint32_t tick) const {
      return id == SourceId::kStride || id == SourceId::kReplay || doze.is_awake(tick);
    }
  };

  // A hit in a region that always hits, such as a small index, would only come between the reads
  // that tell of each other. It is shown to the first source alone, whose runs must not break.
  bool note_background(const Event& event) {
    float& hits = hit_rates_[hash_of(event.area.begin) >> 58];
    hits += ((event.needed_fetch() ? 0.0F : 1.0F) - hits) / 64;
    return !event.needed_fetch() && hits > 0.97F;
  }

  // Waits until the job has read enough of its regions to suggest that it will read most.
  [[nodiscard]] bool is_roomy() const {
    const std::size_t blocks = space_.end();
    return cache_blocks_ > blocks * 3 / 5 && fetched_ > blocks / 32 + 64 &&
           fetched_ < cache_blocks_ * 7 / 8;
  }

  AddressSpace space_;
  Arbiter arbiter_;
  std::vector<Member> members_;
  StrideSource* runs_ = nullptr;
  std::size_t cache_blocks_;
  std::uint32_t lanes_;
  std::size_t fetched_ = 0;
  bool was_routine_ = false;
  std::array<float, 64> hit_rates_{};  // By a hash of the region.
};

Ensemble::Ensemble(std::size_t cache_blocks, EnsembleOptions options)
    : cache_blocks_(cache_blocks),
      options_(options),
      model_(std::make_unique<Model>(cache_blocks, budget_for(cache_blocks), options)),
      sightings_(kSightingBytes) {}

Ensemble::~Ensemble() = default;

void Ensemble::observe(const Access& access, const Conditions& conditions,
                       const Residency& residency, std::vector<BlockKey>& proposals) {
  if (access.stream == kForeseenStream) return;
  clock_.keep_time(access);
  // A write fetches nothing, so foreseeing one is of no use.
  if (access.write || access.key.block >= access.region_blocks) return;
  const BatchRun before = batch_run_;
  if (skips(access)) return;
  const std::optional<Area> area = model_->space().place(access.key.region, access.region_blocks);
  if (!area) {
    model_ = std::make_unique<Model>(cache_blocks_, budget_for(cache_blocks_), options_);
    return;
  }
  const Address address = area->begin + access.key.block;
  if (before.length > kSeenOfBatchRun && before.next.region == access.key.region) {
    const std::uint32_t unseen = before.length - kSeenOfBatchRun;
    model_->skip(area->begin + before.next.block - unseen, unseen,
                 {.tick = tick_, .busy_ns = clock_.busy_ns});
  }
  if (is_repeat(address, access.outcome)) return;

  model_->observe({.address = address,
                   .area = *area,
                   .lane = access.stream,
                   .outcome = access.outcome,
                   .tick = ++tick_,
                   .time = access.time,
                   .busy_ns = clock_.busy_ns,
                   .follows_read = sightings_[hash_of(address - 1)].address == address - 1},
                  conditions, residency, proposals);
  reconsider_due_blocks();
}

// A miss outside a batch may show that the scan goes too deep, so the arbiter must see it.
bool Ensemble::pass(std::span<const Access> run) {
  const Access& first = run.front();
  if (first.stream == kForeseenStream) return true;
  const std::optional<Area> area = model_->space().place(first.key.region, first.region_blocks);
  if (!area) return false;
  BusyClock clock = clock_;
  std::uint32_t fetches = 0;
  for (const Access& access : run) {
    if (access.outcome == Outcome::kMiss && !access.more_follow) return false;
    clock.keep_time(access);
    fetches += access.outcome != Outcome::kHit ? 1 : 0;
  }
  const auto blocks = static_cast<std::uint32_t>(run.size());
  if (!model_->pass(area->begin + first.key.block, blocks, fetches,
                    {.tick = tick_ + blocks, .busy_ns = clock.busy_ns})) {
    return false;
  }
  tick_ += blocks;
  clock_ = clock;
  batch_run_ = {};
  return true;
}

// A batch asks for its own blocks, so the middle of a long run in it is not worth the time to see.
bool Ensemble::skips(const Access& access) {
  const std::uint32_t length = access.key == batch_run_.next ? batch_run_.length + 1 : 1;
  batch_run_ = {{access.key.region, access.key.block + 1}, access.more_follow ? length : 0};
  return batch_run_.length > kSeenOfBatchRun;
}

// Depth must suit the pace that the job will have once it stops waiting, not the one it has now.
void Ensemble::BusyClock::keep_time(const Access& access) {
  // The tenant reports the time, so the difference may overflow.
  const auto difference = static_cast<Nanos>(static_cast<std::uint64_t>(access.time) - last_time);
  Nanos elapsed_ns = std::clamp(difference, Nanos{0}, kMillisecond);
  if (last_waited) {
    elapsed_ns = std::min(elapsed_ns, think_ns);
  } else {
    elapsed_ns = std::min(elapsed_ns, 16 * think_ns + kMicrosecond);
    think_ns += (elapsed_ns - think_ns) / 16;
  }
  busy_ns += elapsed_ns;
  last_time = access.time;
  last_waited =
      access.write || access.outcome == Outcome::kMiss || access.outcome == Outcome::kPrefetchLate;
}

// A scan reads each block many times, and every lookup reads an index's root. Such hits would
// only hide the patterns between the other reads.
bool Ensemble::is_repeat(Address address, Outcome outcome) {
  const Sighting last = std::exchange(sightings_[hash_of(address)], {address, tick_});
  return outcome == Outcome::kHit && last.address == address && tick_ - last.tick < kRepeatTicks;
}

// A job whose reads are foreseen anyway gains nothing from due blocks. They wait long for their
// use, which a busy link counts as waste.
void Ensemble::reconsider_due_blocks() {
  const Arbiter& arbiter = model_->arbiter();
  const float least_waiting = wants_due_blocks_ ? kWaitingToStopRecall : kWaitingToRecall;
  wants_due_blocks_ = options_.fetches_due_blocks && arbiter.waiting() > least_waiting &&
                      arbiter.pressure() < kMaxRecallPressure;
}

std::size_t Ensemble::memory_bytes() const {
  return sizeof *this + sightings_.memory_bytes() + model_->memory_bytes();
}

}  // namespace ff
