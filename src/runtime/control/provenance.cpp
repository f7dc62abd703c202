#include "runtime/control/provenance.h"

#include <fcntl.h>

#include "base/clock.h"
#include "base/error.h"
#include "runtime/control/crypto.h"

namespace ff {
namespace {

template <typename... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> evidence, Args&&... args) {
  fail(FF_UNAVAILABLE, "{} ({}), so it is not believed", kEtcdLost,
       fmt::format(evidence, std::forward<Args>(args)...));
}

}  // namespace

Provenance::Provenance(const ClusterConfig& config, const std::filesystem::path& mark_file)
    : config_(config),
      mark_file_(check_system(open(mark_file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                              mark_file.string())) {
  const auto got =
      check_system(pread(mark_file_.get(), &mark_, sizeof mark_, 0), mark_file.string());
  if (got != sizeof mark_) mark_ = {};
}

void Provenance::heard(const Heartbeat& heartbeat) {
  const std::lock_guard lock(mutex_);
  witnesses_[heartbeat.server] = {heartbeat.entry.incarnation, heartbeat.cluster_id,
                                  heartbeat.resumes != 0, clock_now()};
  if (heartbeat.cluster_id == 0) return;
  Extent& extent = testimony_[heartbeat.cluster_id];
  extent = {std::max(extent.epoch, heartbeat.map_epoch),
            std::max(extent.region, heartbeat.last_region)};
}

Provenance::Testimony Provenance::testimony() const {
  const std::lock_guard lock(mutex_);
  return testimony_;
}

std::vector<ServerId> Provenance::strangers(const ClusterMap& map, Nanos since) const {
  const std::lock_guard lock(mutex_);
  std::vector<ServerId> found;
  for (const auto& [id, witness] : witnesses_) {
    const bool is_foreign = witness.cluster_id != 0 && witness.cluster_id != map.cluster_id;
    if (is_foreign && witness.heard_at >= since) found.push_back(id);
  }
  return found;
}

void Provenance::check_head(const Head& head, const std::function<MapPtr()>& map,
                            std::uint64_t digest) const {
  if (mark_.sequence != 0) {
    if (head.sequence != 0 && head.history != mark_.history) refuse("it holds another history");
    if (head.sequence < mark_.sequence) {
      refuse("it has {} of the {} commits seen", head.sequence, mark_.sequence);
    }
    if (head.sequence == mark_.sequence && head.token != mark_.token) {
      refuse("it holds another history");
    }
  }
  if (head.digest.value_or(digest) != digest || (head.sequence == 0 && digest != 0)) {
    refuse("some were changed or deleted by another program");
  }
  if (has_adopted_ || head.sequence == 0) return;
  const MapPtr stored = map();
  if (!stored) refuse("it has no map");
  check_owner(head, *stored);
}

// Each sign can change in a cluster's life, and each can be copied to a second cluster by mistake.
void Provenance::check_owner(const Head& head, const ClusterMap& map) const {
  // No server can have the map from this controller yet.
  if (testimony().contains(map.cluster_id)) return;
  const bool has_secret = head.seal.empty() || head.seal == seal(head.history);
  const bool has_mark = mark_.sequence != 0;
  bool has_address = false;
  for (std::size_t id = 0; id < std::min(map.servers.size(), config_.servers.size()); ++id) {
    has_address |= map.servers[id].address == config_.servers[id].address;
  }
  if (has_secret ? has_mark || has_address : has_mark && has_address) return;
  fail(FF_UNAVAILABLE,
       "etcd holds another cluster{}, with {} (its server 0 is at {}). To share this etcd, give "
       "the new cluster its own `name` in the cluster file",
       config_.name.empty() ? "" : fmt::format(" named '{}'", config_.name),
       has_secret ? "other servers" : "another secret", map.servers.at(0).address);
}

void Provenance::check_testimony(const Testimony& testimony, const MapPtr& map,
                                 RegionId next_region) {
  if (!map && !testimony.empty()) refuse("it has none, and servers remember them");
  if (!map || !testimony.contains(map->cluster_id)) return;
  const Extent& seen = testimony.at(map->cluster_id);
  if (map->epoch < seen.epoch) {
    refuse("it is at map {}, and a server at map {}", map->epoch, seen.epoch);
  }
  if (next_region <= seen.region) {
    refuse("it knows of {} regions, and a server has region {}", next_region - 1, seen.region);
  }
}

bool Provenance::check_vouched_for(const MapPtr& map) {
  if (!map || is_vouched_for_) return true;
  const std::lock_guard lock(mutex_);
  std::optional<ServerId> missing;
  for (const ShardConfig& shard : map->shards) {
    for (const ServerId id : {shard.primary, shard.backup}) {
      if (id == kNoServer) continue;
      const auto found = witnesses_.find(id);
      if (found == witnesses_.end()) {
        missing = std::min(id, missing.value_or(id));
        continue;
      }
      const Witness& witness = found->second;
      is_vouched_for_ |= witness.incarnation == map->servers[id].incarnation ||
                         (witness.has_saved_data && witness.cluster_id == map->cluster_id);
    }
  }
  // If every copy has come back empty, nothing is left to protect.
  is_vouched_for_ |= !missing;
  if (!is_vouched_for_) {
    fail(FF_UNAVAILABLE, "waiting for server {}: none has confirmed that etcd is current",
         *missing);
  }
  return false;
}

Head Provenance::next_head(std::uint64_t digest) const {
  const std::uint64_t history = mark_.sequence == 0 ? random_id() : mark_.history;
  return {history, mark_.sequence + 1, random_id(), digest, seal(history)};
}

void Provenance::adopt(const Head& head) {
  const Mark mark{head.history, head.sequence, head.token};
  mark_ = mark;
  // The mark only adds evidence, so a failure to write it must not stop the cluster.
  std::ignore = pwrite(mark_file_.get(), &mark, sizeof mark, 0);
  // An older mark is a weaker witness, and none at all is no sign of ownership.
  if (!std::exchange(has_adopted_, true)) fsync(mark_file_.get());
}

std::string Provenance::seal(std::uint64_t history) const {
  return sign(config_.secret, fmt::format("owner of history\n{}", history));
}

}  // namespace ff
