#include "server/scrubber.h"

namespace ff {
namespace {

// 128 MB a second: a pass over 512 GB takes about 70 minutes. Faster would find damage sooner, and
// take more of the memory's bandwidth and the processor's cache from reads.
constexpr std::uint64_t kBlocksPerStep = 32;
constexpr Nanos kStepGapNs = kMillisecond;
// Between passes, so that a server that holds little can sleep.
constexpr Nanos kRestNs = kSecond;

}  // namespace

void Scrubber::advance(Nanos now) {
  if (now < next_step_) return;
  if (!replica_.is_member()) {
    next_step_ = now + kRestNs;
    return;
  }
  if (!began_at_) began_at_ = now;
  for (const auto& shards = replica_.map().shards; shard_ < shards.size(); ++shard_, from_ = {}) {
    while (shards[shard_].has_role(replica_.options.id) && repairer_.check_next(shard_, from_)) {
      if (++checked_ % kBlocksPerStep == 0) next_step_ = now + kStepGapNs;
      if (now < next_step_ || replica_.network.is_demand_waiting()) return;
    }
  }
  shard_ = 0;
  last_began_at_ = std::exchange(began_at_, std::nullopt);
  next_step_ = now + kRestNs;
}

std::optional<Nanos> Scrubber::age(Nanos now) const {
  return last_began_at_ ? std::optional(now - *last_began_at_) : std::nullopt;
}

}  // namespace ff
