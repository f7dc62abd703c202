#include "checkers/share.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "link/accuracy.h"

namespace ff {
namespace {

using Columns = std::vector<std::vector<double>>;  // By contender, then by time.
using ContenderIndex = absl::flat_hash_map<TenantId, std::size_t>;

// Adds one counter of each claimed tenant to its column, in blocks, at the given times.
void accumulate(const Timeline& timeline, std::uint64_t TenantTally::*counter,
                const std::vector<Nanos>& times, const ContenderIndex& index, Columns& columns) {
  if (timeline.empty()) return;
  const auto add = [&](const Tally& tally, std::size_t step, double part) {
    for (const TenantTally& entry : tally.tenants) {
      const auto found = index.find(entry.tenant);
      if (found == index.end()) continue;
      columns[found->second][step] += part * static_cast<double>(entry.*counter) / kWireBlockBytes;
    }
  };
  for (std::size_t step = 0; step < times.size(); ++step) {
    const Blend blend = blend_at(timeline, times[step]);
    add(*blend.before, step, 1 - blend.part);
    add(*blend.after, step, blend.part);
  }
}

// The documented definition, worked out afresh so that a fault in Accuracy would show.
std::vector<double> accuracy_over(const std::vector<Nanos>& times, const std::vector<double>& used,
                                  const std::vector<double>& arrived) {
  std::vector<double> accuracy(times.size(), 1);
  double recent_used = 1;
  double recent_arrived = 1;
  for (std::size_t step = 1; step < times.size(); ++step) {
    const auto age = static_cast<double>(times[step] - times[step - 1]);
    const double kept = std::max(std::exp(-age / Accuracy::kFadeNs),
                                 std::min(1.0, Accuracy::kLeastMemoryBlocks / recent_arrived));
    const double new_used = used[step] - used[step - 1];
    recent_used = recent_used * kept + new_used;
    recent_arrived = recent_arrived * kept + arrived[step] - arrived[step - 1];
    accuracy[step] = std::clamp(recent_used / recent_arrived, Accuracy::kFloor, 1.0);
  }
  return accuracy;
}

ShareErrors judge(double got, double due, TenantId tenant, Nanos from) {
  const double blocks = std::abs(got - due);
  const bool is_large = due >= ShareErrors::kLargeFromBlocks;
  return {.promised = due >= ShareErrors::kPromisedFromBlocks ? blocks / due : 0,
          .large = is_large ? blocks / due : 0,
          .small_blocks = is_large ? 0 : blocks,
          .worst_tenant = tenant,
          .worst_from = from,
          .windows = 1};
}

}  // namespace

Blend blend_at(const Timeline& timeline, Nanos at) {
  const auto after = std::ranges::lower_bound(timeline, at, {}, &Tally::at);
  if (after == timeline.begin()) return {&*after, &*after};
  const Tally& before = *(after - 1);
  if (after == timeline.end()) return {&before, &before};
  return {&before, &*after,
          static_cast<double>(at - before.at) / static_cast<double>(after->at - before.at)};
}

void ShareErrors::merge(const ShareErrors& other) {
  if (other.promised > promised) {
    promised = other.promised;
    worst_tenant = other.worst_tenant;
    worst_from = other.worst_from;
  }
  large = std::max(large, other.large);
  small_blocks = std::max(small_blocks, other.small_blocks);
  windows += other.windows;
}

ShareLedger::ShareLedger(const Timeline& server, const std::vector<Timeline>& agents,
                         const std::vector<Contender>& contenders) {
  for (const Tally& tally : server) times_.push_back(tally.at);
  ContenderIndex index;
  for (std::size_t i = 0; i < contenders.size(); ++i) index[contenders[i].tenant] = i;
  Columns got(contenders.size(), std::vector<double>(times_.size()));
  Columns used = got;
  Columns arrived = got;
  accumulate(server, &TenantTally::prefetch_bytes, times_, index, got);
  for (const Timeline& agent : agents) {
    accumulate(agent, &TenantTally::used_bytes, times_, index, used);
    accumulate(agent, &TenantTally::arrived_bytes, times_, index, arrived);
  }
  for (std::size_t i = 0; i < contenders.size(); ++i) {
    tracks_.push_back({contenders[i], accuracy_over(times_, used[i], arrived[i]), std::move(got[i]),
                       std::vector<double>(times_.size())});
  }
  apportion();
}

void ShareLedger::apportion() {
  for (std::size_t step = 1; step < times_.size(); ++step) {
    const auto entitlement = [&](const ShareTrack& track) {
      if (times_[step - 1] < track.contender.from || times_[step] > track.contender.until)
        return 0.0;
      return track.contender.weight * (track.accuracy[step - 1] + track.accuracy[step]) / 2;
    };
    double all_entitled = 0;
    double all_got = 0;
    for (const ShareTrack& track : tracks_) {
      all_entitled += entitlement(track);
      if (entitlement(track) > 0) all_got += track.got[step] - track.got[step - 1];
    }
    const double per_weight = all_entitled > 0 ? all_got / all_entitled : 0;
    for (ShareTrack& track : tracks_) {
      track.due[step] = track.due[step - 1] + per_weight * entitlement(track);
    }
  }
}

ShareErrors ShareLedger::errors(Nanos from, Nanos window_ns) const {
  ShareErrors errors;
  std::size_t last = 0;
  for (std::size_t first = 0; first < times_.size(); ++first) {
    while (last < times_.size() && times_[last] < times_[first] + window_ns) ++last;
    if (last == times_.size()) break;
    for (const ShareTrack& track : tracks_) {
      if (times_[first] < std::max(from, track.contender.from) ||
          times_[last] > track.contender.until) {
        continue;
      }
      errors.merge(judge(track.got[last] - track.got[first], track.due[last] - track.due[first],
                         track.contender.tenant, times_[first]));
    }
  }
  return errors;
}

}  // namespace ff
