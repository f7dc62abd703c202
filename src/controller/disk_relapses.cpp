#include "controller/disk_relapses.h"

namespace ff {
namespace {

constexpr int kMostDoublings = 6;

}  // namespace

void DiskRelapses::hold_back(std::map<ServerId, DiskState>& changes, const ClusterMap& map,
                             bool is_any_behind, Nanos now) {
  bool are_all_sound = !is_any_behind;
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    const ServerEntry& server = map.servers[id];
    if (!server.disk.is_failing) {
      if (records_.contains(id)) records_[id].rests_until = kNever;
      continue;
    }
    are_all_sound = are_all_sound && !server.up;
    Record& record = records_[id];
    if (record.rests_until == kNever) {
      record.failures = std::min(record.failures + 1, kMostDoublings);
      record.rests_until = now + (lease_ns_ << record.failures);
    }
    const auto change = changes.find(id);
    if (change == changes.end() || !is_any_behind || now >= record.rests_until) continue;
    change->second.is_failing = true;
    if (change->second == server.disk) changes.erase(change);
  }
  if (are_all_sound) records_.clear();
}

}  // namespace ff
