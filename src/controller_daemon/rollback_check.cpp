#include "controller_daemon/rollback_check.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "admin/crypto.h"
#include "base/checksum.h"
#include "base/clock.h"
#include "base/error.h"
#include "base/files.h"
#include "base/pack.h"
#include "controller/forgetting.h"
#include "controller/ownership.h"

namespace ff {
namespace {

template <typename... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> evidence, Args&&... args) {
  fail(FF_UNAVAILABLE, "{} ({}), so it is not believed", kEtcdLost,
       fmt::format(evidence, std::forward<Args>(args)...));
}

[[noreturn]] void refuse_joining(ServerId id, Epoch epoch) {
  refuse("it does not know that server {} joined in map {}", id, epoch);
}

// A restore may empty the folder as well as put it back.
bool may_be_restored(const CopyDetector& detector) {
  const CopyDetector::Finding folder = detector.check();
  return folder.is_tripped || folder.is_missing;
}

// Earlier releases expect a number first.
struct StoredHead {
  Head head;
  std::uint32_t format = kRecordsFormat;

  FF_FIELDS(head, format)
};

struct StoredCommit {
  RollbackCheck::Mark mark;
  std::uint64_t crc = 0;
};

std::uint64_t checksum_of(const RollbackCheck::Mark& mark) {
  return extend_checksum(0, std::as_bytes(std::span(&mark, 1)));
}

// Why the head can't be the marked one or come after it. Empty if it can.
std::string contradiction(const Head& head, const RollbackCheck::Mark& mark) {
  constexpr const char* kOther = "it holds another history";
  if (mark.sequence == 0) return "";
  if (head.sequence != 0 && head.history != mark.history) return kOther;
  if (head.sequence < mark.sequence) {
    return fmt::format("it has {} of the {} commits seen", head.sequence, mark.sequence);
  }
  if (head.sequence == mark.sequence && head.token != mark.token) return kOther;
  // A restored backup may have gone on for longer than the real records, but not by that author.
  const bool has_it = mark.author == 0 || (mark.author <= head.last_commits.size() &&
                                           head.last_commits[mark.author - 1] >= mark.sequence);
  return has_it ? "" : kOther;
}

void check_servers(const std::map<RollbackCheck::Speaker, RollbackCheck::Extent>& servers,
                   const Head& head, const MapPtr& map, RegionId next_region) {
  for (const auto& [speaker, seen] : servers) {
    const ServerId id = speaker.first;
    if (map->epoch < seen.epoch) {
      refuse("it is at map {}, and a server at map {}: server {}", map->epoch, seen.epoch, id);
    }
    if (next_region <= seen.region) {
      refuse("it knows of {} regions, and a server has region {}: server {}", next_region - 1,
             seen.region, id);
    }
    // This holds however far a restored backup has gone on without that server.
    if (seen.joined > (id < map->servers.size() ? map->servers[id].joined : 0)) {
      refuse_joining(id, seen.joined);
    }
  }
  for (const auto& [speaker, seen] : servers) {
    const ServerId id = speaker.first;
    const std::string why = contradiction(head, seen.mark);
    if (seen.mark.history == head.history && !why.empty())
      refuse("server {} says that {}", id, why);
    // Another history may have gone further in every count.
    if (seen.first.term != 0 && seen.first.is_undone_in(*map))
      refuse("it has another map {} than server {} has", seen.first.epoch, id);
  }
}

}  // namespace

std::string seal_of(std::uint64_t history, const std::string& secret) {
  return sign(secret, fmt::format("owner of history\n{}", history));
}

std::string pack_head(const Head& head) { return pack(StoredHead{head}); }

Head unpack_head(std::string_view bytes) {
  StoredHead stored;
  try {
    stored = unpack<StoredHead>(bytes);
  } catch (const Error&) {
    return unpack<Head>(bytes);
  }
  if (stored.format > kRecordsFormat) {
    fail(FF_UNAVAILABLE, "etcd's records have format {}, and this release reads formats up to {}",
         stored.format, kRecordsFormat);
  }
  return stored.head;
}

RollbackCheck::RollbackCheck(const ClusterConfig& config, std::size_t controller)
    : config_(config),
      controller_(controller),
      copy_detector_(config.directory, fmt::format("controller-{}", controller)),
      copy_detector_token_(random_id()),
      roll_call_(may_be_restored(copy_detector_)) {
  const auto path = config.directory / fmt::format("controller-{}.mark", controller);
  mark_file_ = FileDescriptor(
      check_system(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path.string()));
  sync_name(mark_file_.get(), path);
  StoredCommit stored;
  const auto got = check_system(pread(mark_file_.get(), &stored, sizeof stored, 0), path.string());
  // Earlier releases wrote no checksum, and before that no author.
  if (got == sizeof stored ? stored.crc == checksum_of(stored.mark)
                           : got == sizeof(Mark) || got == offsetof(Mark, author)) {
    mark_ = stored.mark;
  } else if (got != 0) {
    spdlog::warn("{} is damaged, so only the other daemons can vouch for etcd", path.string());
  }
}

void RollbackCheck::heard(const Heartbeat& heartbeat) {
  const std::lock_guard lock(mutex_);
  roll_call_.heard(heartbeat);
  const Nanos now = clock_now();
  const std::uint64_t incarnation = heartbeat.entry.incarnation;
  witnesses_[heartbeat.server] = {heartbeat.cluster_id, now};
  // A server of a history that has been given up is emptied, and its word must then end. That of a
  // process which is still heard stands, whoever else has its id.
  for (auto& [cluster, servers] : testimony_.clusters) {
    std::erase_if(servers, [&](const auto& entry) {
      const auto& [speaker, extent] = entry;
      return speaker.first == heartbeat.server && speaker.second != incarnation &&
             now - extent.heard_at > config_.timing.suspect_ns;
    });
  }
  testimony_.crashes.erase(heartbeat.server);
  if (heartbeat.crashed_after.epoch != 0)
    testimony_.crashes[heartbeat.server] = heartbeat.crashed_after;
  if (heartbeat.cluster_id == 0) return;
  Extent& extent = testimony_.clusters[heartbeat.cluster_id][{heartbeat.server, incarnation}];
  extent.heard_at = now;
  if (extent.first.epoch == 0) extent.first = {heartbeat.map_epoch, heartbeat.term};
  extent.epoch = std::max(extent.epoch, heartbeat.map_epoch);
  extent.region = std::max(extent.region, heartbeat.last_region);
  extent.joined = std::max(extent.joined, heartbeat.entry.joined);
  if (heartbeat.mark.replaces(extent.mark)) extent.mark = heartbeat.mark;
}

void RollbackCheck::heard(const Marks& marks) {
  const std::lock_guard lock(mutex_);
  Marks& all = testimony_.marks ? *testimony_.marks : testimony_.marks.emplace();
  for (const auto& [controller, mark] : marks) all[controller] = mark;
}

void RollbackCheck::note_other_releases(std::string advice) {
  const std::lock_guard lock(mutex_);
  other_releases_ = std::move(advice);
}

RollbackCheck::Mark RollbackCheck::mark() const {
  const std::lock_guard lock(mutex_);
  return mark_;
}

RollbackCheck::Testimony RollbackCheck::testimony() const {
  const std::lock_guard lock(mutex_);
  return testimony_;
}

std::vector<ServerId> RollbackCheck::strangers(const ClusterMap& map, Nanos since) const {
  const std::lock_guard lock(mutex_);
  std::vector<ServerId> found;
  for (const auto& [id, witness] : witnesses_) {
    const bool is_foreign = witness.cluster_id != 0 && witness.cluster_id != map.cluster_id;
    if (is_foreign && witness.heard_at >= since) found.push_back(id);
  }
  return found;
}

void RollbackCheck::check_head(const Head& head, const std::function<MapPtr()>& map,
                               std::uint64_t digest) const {
  if (const std::string why = contradiction(head, mark_); !why.empty()) refuse("{}", why);
  if (head.digest.value_or(digest) != digest || (head.sequence == 0 && digest != 0)) {
    refuse("some were changed or deleted by another program");
  }
  if (has_adopted_ && head.seal != head_.seal &&
      head.seal != seal_of(head.history, config_.secret)) {
    fail(FF_UNAVAILABLE,
         "a controller with another secret has written to etcd: give each cluster its own etcd, "
         "and stop all daemons to change the secret");
  }
  if (head.sequence == 0 || (has_adopted_ && head.controllers == head_.controllers)) return;
  const MapPtr stored = map();
  if (!stored && (!has_adopted_ || head.controllers.empty())) refuse("it has no map");
  check_owner(head, stored);
}

void RollbackCheck::check_owner(const Head& head, const MapPtr& map) const {
  Claimant claimant{
      .address = config_.controllers.at(controller_).address,
      .has_secret = head.seal.empty() || head.seal == seal_of(head.history, config_.secret),
      .has_followed = mark_.history == head.history};
  for (const ServerConfig& server : config_.servers) claimant.servers.push_back(server.address);
  const std::string why = why_not_owner(claimant, head.controllers, map.get());
  if (why.empty()) return;
  fail(FF_UNAVAILABLE,
       "etcd holds another cluster{}, with {}. A new cluster needs its own `name` in the cluster "
       "file, and a copy its own etcd. If these records are meant for this one and no other "
       "uses them, run `fairfetch adopt`",
       config_.name.empty() ? "" : fmt::format(" named '{}'", config_.name), why);
}

void RollbackCheck::check_testimony(const Testimony& testimony, const MapPtr& map,
                                    RegionId next_region) const {
  if (!testimony.marks) fail(FF_UNAVAILABLE, "the other controllers have not been asked yet");
  for (const auto& [controller, mark] : *testimony.marks) {
    // One that is left over from another cluster refuses these records by itself.
    if (mark.history != head_.history) continue;
    if (const std::string why = contradiction(head_, mark); !why.empty()) {
      refuse("controller {} says that {}", controller, why);
    }
  }
  if (!map && !testimony.clusters.empty()) refuse("it has none, and servers remember them");
  if (!map) return;
  if (const auto own = testimony.clusters.find(map->cluster_id); own != testimony.clusters.end())
    check_servers(own->second, head_, map, next_region);
  for (const auto& [id, joined] : testimony.crashes) {
    if (joined.is_undone_in(*map)) refuse_joining(id, joined.epoch);
  }
}

bool RollbackCheck::check_vouched_for(const MapPtr& map) {
  if (!map || is_vouched_for_) return true;
  if (const std::string why = why_waiting(*map); !why.empty()) throw Error(FF_UNAVAILABLE, why);
  copy_detector_.set(copy_detector_token_);
  is_vouched_for_ = true;
  return false;
}

// A backup is taken while no controller runs, so it has an earlier start's token.
void RollbackCheck::renew_copy_detector() const {
  if (is_vouched_for_) copy_detector_.renew(copy_detector_token_);
}

std::string RollbackCheck::why_waiting(const ClusterMap& map) const {
  if (is_vouched_for_) return "";
  const std::lock_guard lock(mutex_);
  const std::vector<ServerId> absent = roll_call_.absent(map);
  if (absent.empty()) return "";
  std::string wait = fmt::format("waiting for {} to confirm that etcd is current after a full stop",
                                 name_servers(absent));
  if (!other_releases_) return wait;
  if (!other_releases_->empty()) return fmt::format("{}, but {}", wait, *other_releases_);
  return fmt::format("{}. {}, and accepts etcd as it is", wait, advice_on(absent));
}

bool RollbackCheck::must_note_full_stop(const MapPtr& map) {
  const std::lock_guard lock(mutex_);
  has_noted_full_stop_ = has_noted_full_stop_ || !map || !roll_call_.follows_a_full_stop(*map);
  return !has_noted_full_stop_;
}

Head RollbackCheck::next_head(std::uint64_t digest) {
  // The first commit may land though this process never hears of it, and the next must know it.
  if (mark_.sequence == 0) set_mark({.history = random_id()}, /*syncs=*/true);
  Head head = head_;
  head.history = mark_.history;
  head.sequence = mark_.sequence + 1;
  head.token = random_id();
  head.digest = digest;
  head.seal = seal_of(head.history, config_.secret);
  if (must_list_controllers()) {
    head.controllers = with_controllers(head.controllers, config_.controller_addresses());
  }
  head.last_commits.resize(std::max(head.last_commits.size(), controller_ + 1));
  head.last_commits[controller_] = head.sequence;
  return head;
}

void RollbackCheck::adopt(const Head& head) {
  head_ = head;
  // Only once, so that an operator can take a controller off the list while this one runs.
  has_listed_controllers_ |=
      with_controllers(head.controllers, config_.controller_addresses()) == head.controllers;
  Mark mark{head.history, head.sequence, head.token};
  for (std::size_t id = 0; id < head.last_commits.size(); ++id) {
    if (head.last_commits[id] == head.sequence) mark.author = id + 1;
  }
  // An older mark is a weaker witness, and none at all is no sign of ownership.
  set_mark(mark, /*syncs=*/!std::exchange(has_adopted_, true));
}

// The mark only adds evidence, so a failure to write it must not stop the cluster.
void RollbackCheck::set_mark(const Mark& mark, bool syncs) {
  const StoredCommit stored{mark, checksum_of(mark)};
  std::ignore = pwrite(mark_file_.get(), &stored, sizeof stored, 0);
  if (syncs) fsync(mark_file_.get());
  const std::lock_guard lock(mutex_);
  mark_ = mark;
}

}  // namespace ff
