#include "server/disk/surplus.h"

namespace ff {
namespace {

// A pass over a full server's files takes about half a minute.
constexpr int kFilesPerRound = 512;

}  // namespace

void Surplus::advance(Nanos now) {
  if (now < next_round_) return;
  const Timing& timing = replica_.options.timing;
  const ClusterMap& map = replica_.map();
  next_round_ = now + timing.heartbeat_ns;
  asked_under_ = map.epoch;
  unanswered_.clear();
  const Keepers keepers(map);
  std::map<ServerId, std::vector<Segment>> questions;
  // One that is only marked down will need its files again.
  const ServerEntry& self = map.servers[replica_.options.id];
  for (int count = 0; count < kFilesPerRound && (self.up || self.draining); ++count) {
    const auto segment = disk_.after(last_seen_);
    last_seen_ = segment.value_or(Segment{});
    if (!segment) break;
    if (segment->shard >= map.shards.size() || duties_.keeps(segment->shard)) continue;
    const std::vector<ServerId> others = keepers.of(segment->shard);
    if (others.size() < keepers.wanted()) continue;
    unanswered_[*segment] = others;
    for (const ServerId keeper : others) questions[keeper].push_back(*segment);
  }
  if (!questions.empty() || last_seen_ == Segment{}) next_round_ = now + timing.lease_ns;
  for (auto& [keeper, segments] : questions) {
    replica_.network.send(replica_.link_to(keeper), Lane::kBulk,
                          SegmentsKept{map.epoch, kNoServer, std::move(segments)});
  }
}

void Surplus::on_kept(LinkId link, const SegmentsKept& message, Nanos now) {
  replica_.maps.notice(link, message.map_epoch, now);
  if (message.map_epoch != replica_.maps.epoch()) return;
  if (message.keeper == kNoServer) {
    SegmentsKept answer{message.map_epoch, replica_.options.id, message.segments};
    std::erase_if(answer.segments, [&](const Segment& segment) {
      return disk_.is_in_doubt() || !disk_.keeps(segment);
    });
    return replica_.network.send(link, Lane::kBulk, std::move(answer));
  }
  if (message.map_epoch != asked_under_) return;
  for (const Segment& segment : message.segments) {
    const auto found = unanswered_.find(segment);
    if (found == unanswered_.end()) continue;
    std::erase(found->second, message.keeper);
    if (found->second.empty()) disk_.remove(segment);
  }
}

}  // namespace ff
