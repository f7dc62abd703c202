#include "cache/row_door.h"

#include <cstdlib>
namespace ff {
double T(const char* n, double d) {
  const char* v = getenv(n);
  return v ? atof(v) : d;
}
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// A note has so many times, and the clock goes round once in four caches' worth of misses.
constexpr unsigned kTimes = 64;
constexpr std::size_t kTicksPerCache = 16;
// "Lately" is within this part of the rows' room.
const double kLately = T("W", 0.25);
// One in so many of those that come back later gets in too, or a new set that is read in a loop
// never would.
const unsigned kLatePart = T("LP", 8);
// One row in so many is never let in at once, so these always show how many would come back.
constexpr std::uint64_t kSampledPart = 16;
const std::uint32_t kSamples = T("S", 32);
constexpr std::uint32_t kAll = 1 << 16;
// A working set that just fits gives 0.2.
const std::uint32_t kManyReturning = kAll * T("M", 0.15);

}  // namespace

RowDoor::RowDoor(const RowCache& cache)
    : cache_(cache),
      is_full_(cache.state->is_full.load(kRelaxed) != 0),
      tick_bytes_(cache.layout.capacity() * cache.layout.page_bytes() / kTicksPerCache + 1),
      room_bytes_(cache.room_bytes()),
      now_(cache.state->judged_bytes.load(kRelaxed) / tick_bytes_ % kTimes),
      returning_(cache.state->returning.load(kRelaxed)),
      usual_bytes_(cache.state->usual_bytes.load(kRelaxed)) {}

RowDoor::~RowDoor() {
  if (judged_bytes_ == 0) return;
  RowState& state = *cache_.state;
  state.judged_bytes.fetch_add(judged_bytes_, kRelaxed);
  state.returning.store(returning_, kRelaxed);
  state.usual_bytes.store(usual_bytes_, kRelaxed);
  if (regret_bytes_ != 0) state.regret_bytes.fetch_add(regret_bytes_, kRelaxed);
}

std::optional<unsigned> RowDoor::note(std::uint64_t hash, std::uint64_t tag_source) {
  const unsigned tag = std::max<unsigned>(tag_source >> 54, 1);
  std::atomic<std::uint16_t>* oldest = nullptr;
  unsigned most_age = 0;
  for (std::atomic<std::uint16_t>& each : cache_.index.home(hash).refused) {
    const unsigned noted = each.load(kRelaxed);
    const unsigned age = noted == 0 ? kTimes : (now_ - noted) % kTimes;
    if (noted / kTimes == tag) {
      each.store(tag * kTimes + now_, kRelaxed);
      return age;
    }
    if (age >= most_age) oldest = &each;
    most_age = std::max(most_age, age);
  }
  oldest->store(tag * kTimes + now_, kRelaxed);
  return std::nullopt;
}

bool RowDoor::admits(std::uint64_t hash, std::size_t record_bytes) {
  if (!is_full_) return true;
  judged_bytes_ += record_bytes;
  // It settles at the size below which half of the bytes lie.
  const std::uint64_t luck = mix(hash + now_);
  if (luck % (usual_bytes_ + 1ULL) < record_bytes) {
    usual_bytes_ = (7 * std::size_t{usual_bytes_} + record_bytes) / 8;
  }
  const std::optional<unsigned> age = note(hash, hash);
  // A hit is worth the same for a row of any size, so a short one may take longer to come back.
  const bool came_back =
      age && double(*age * tick_bytes_ * record_bytes) <=
                 kLately * room_bytes_ * std::max<std::size_t>(usual_bytes_, record_bytes);
  const bool is_sampled = (hash >> 40) % kSampledPart == 0;
  if (is_sampled) returning_ += (came_back ? kAll / kSamples : 0) - returning_ / kSamples;
  if (age && *age <= kTicksPerCache / 4) regret_bytes_ += record_bytes;
  return came_back || (age && (luck >> 32) % kLatePart == 0) ||
         (returning_ > kManyReturning && !is_sampled);
}

bool RowDoor::admits_rewritten(std::uint64_t hash, Stamp written) {
  return note(hash, mix(hash + written)).has_value();
}

}  // namespace ff
