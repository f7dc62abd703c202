#include "mount/cluster_locks.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/clock.h"
#include "client/c_api.h"
#include "daemon/repeat.h"
#include "mount/file_attributes.h"

namespace ff::mount {
namespace {

constexpr Nanos kPulseGapNs = 2 * kSecond;
// A pulse of this age by the wall clocks needs no watching. Wrong clocks cost only time.
constexpr Nanos kFreshPulseNs = 3 * kPulseGapNs;
// A shorter one frees a dead mount's locks sooner, and takes them from one whose agent restarts.
constexpr Nanos kLongestSilenceNs = 15 * kSecond;
constexpr std::chrono::milliseconds kWatchingGap{100};
// If a look takes longer, the catalog may have been out of the other mount's reach too.
constexpr Nanos kSlowestLookNs = kSecond;
// Two that have withdrawn for each other try again at different times.
constexpr unsigned kMostBackoffMs = 50;

std::string folder_of_claims(Claim::Key key) {
  return fmt::format("{}{:016x}.{}/", kLocksFolder, key.file_id, key.is_flock ? "flock" : "fcntl");
}

// A claim's name ends with MOUNT.SERIAL.r or MOUNT.SERIAL.w.
std::string mount_of(const std::string& claim) {
  const std::size_t begin = claim.rfind('/') + 1;
  return claim.substr(begin, claim.find('.', begin) - begin);
}

bool is_exclusive(const std::string& claim) { return claim.ends_with('w'); }

std::string pulse_of(const std::string& mount) { return std::string(kLocksFolder) + mount; }

}  // namespace

ClusterLocks::ClusterLocks(fairfetch::Job job)
    : job_(std::move(job)),
      mount_(fmt::format("{:08x}{:08x}", std::random_device()(), std::random_device()())),
      keeper_([this](const std::stop_token& stop) {
        const Patience patience([&] { return stop.stop_requested(); });
        repeat(kPulseGapNs, stop, [this] {
          keep_pulse();
          give_back();
        });
      }) {}

ClusterLocks::~ClusterLocks() {
  keeper_ = {};
  for (const auto& [key, claim] : claims_) withdraw(*claim);
  if (pulse_) leftovers_.push_back(pulse_of(mount_));
  const Patience patience(nullptr);
  give_back();
}

fairfetch::Region ClusterLocks::make(const std::string& name) {
  return patiently([&] {
    fairfetch::Region region = job_.create('/' + name, {.kind = FF_REGION_SEALED, .replace = 1});
    region.seal();
    return region;
  });
}

void ClusterLocks::remove(const std::string& name) {
  patiently([&] {
    const ff_status status = ff_delete(job_.get(), ('/' + name).c_str());
    if (status != FF_NOT_FOUND) fairfetch::check(status);
  });
}

std::optional<Nanos> ClusterLocks::time_of(const std::string& name) {
  return patiently([&]() -> std::optional<Nanos> {
    ff_region* opened = nullptr;
    const ff_status status = ff_open_cached(job_.get(), ('/' + name).c_str(), &opened);
    if (status == FF_NOT_FOUND) return std::nullopt;
    fairfetch::check(status);
    const fairfetch::Region region(nullptr, opened);
    const RegionInfo& info = opened->handle->info();
    return info.modified_at.value_or(info.published_at);
  });
}

bool ClusterLocks::is_lost(const Claim& claim) { return !time_of(claim.name); }

std::vector<std::string> ClusterLocks::list_obstacles(Claim::Key key) {
  std::vector<std::string> names;
  const auto list = [&] { return list_names(job_, folder_of_claims(key), Listed::kAllBelow); };
  for (Entry& entry : patiently(list)) {
    if (mount_of(entry.path) != mount_ && (key.is_exclusive || is_exclusive(entry.path)))
      names.push_back(std::move(entry.path));
  }
  return names;
}

// Each look is a listing, since only that always asks a controller.
bool ClusterLocks::is_alive(const std::string& claim, const Check& check) {
  const std::string pulse = pulse_of(mount_of(claim));
  const auto is_fresh = [](std::optional<Nanos> time) {
    return time && std::abs(now_ns() - *time) < kFreshPulseNs;
  };
  const std::optional<Nanos> first = time_of(pulse);
  if (is_fresh(first) || is_fresh(time_of(claim))) return true;
  for (Nanos since = clock_now(), last = since; last - since < kLongestSilenceNs;) {
    check();
    Patience::next_check();
    std::this_thread::sleep_for(kWatchingGap);
    if (patiently([&] { return list_names(job_, claim, Listed::kFirstPage); }).empty())
      return false;
    if (const auto time = time_of(pulse); time && time != first) return true;
    const Nanos now = clock_now();
    if (now - std::exchange(last, now) > kSlowestLookNs) since = now;
  }
  report("a lock is taken from a mount that has died or is cut off");
  remove(claim);
  remove(pulse);
  return false;
}

std::optional<bool> ClusterLocks::find_obstacle(Claim::Key key, const Check& check) {
  for (const std::string& claim : list_obstacles(key)) {
    if (is_alive(claim, check)) return is_exclusive(claim);
  }
  return std::nullopt;
}

void ClusterLocks::withdraw(Claim& claim) {
  const std::scoped_lock lock(mutex_);
  if (!claim.name.empty()) leftovers_.push_back(std::exchange(claim.name, {}));
}

std::shared_ptr<const Claim> ClusterLocks::try_take(Claim::Key key, const Check& check) {
  std::unique_lock lock(mutex_);
  const auto claim = claims_.try_emplace(key, std::make_shared<Claim>()).first->second;
  const auto exclusive = claims_.find({key.file_id, key.is_flock, true});
  const auto stronger = exclusive != claims_.end() ? exclusive->second : nullptr;
  lock.unlock();
  std::unique_lock taking(claim->taking);
  if (claim->is_held) {
    if (!is_lost(*claim)) return claim;
    taking.unlock();
    lock.lock();
    if (const auto known = claims_.find(key); known != claims_.end() && known->second == claim)
      claims_.erase(known);
    lock.unlock();
    return try_take(key, check);
  }
  // Whatever others have made since will be withdrawn, and must not fail a lock's weakening.
  const bool is_covered = stronger && stronger->is_held && !is_lost(*stronger);
  while (is_covered || !find_obstacle(key, check)) {
    withdraw(*claim);  // An earlier try may have been interrupted.
    lock.lock();
    claim->name = fmt::format("{}{}.{}.{}", folder_of_claims(key), mount_, ++serials_,
                              key.is_exclusive ? 'w' : 'r');
    lock.unlock();
    make(claim->name);
    if ((is_covered && !is_lost(*stronger)) || list_obstacles(key).empty()) {
      claim->is_held = true;
      return claim;
    }
    withdraw(*claim);
    give_back();
    if (is_covered) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % kMostBackoffMs));
  }
  return nullptr;
}

void ClusterLocks::give_back() try {
  Patience::unless_in_outage([&] {
    const std::scoped_lock one_at_a_time(giving_back_);
    std::unique_lock lock(mutex_);
    std::erase_if(claims_, [&](const auto& each) {
      const std::shared_ptr<Claim>& claim = each.second;
      if (claim.use_count() > 1) return false;
      if (!claim->name.empty()) leftovers_.push_back(claim->name);
      return true;
    });
    for (const std::string& name : std::vector(leftovers_)) {
      lock.unlock();
      remove(name);
      lock.lock();
      std::erase(leftovers_, name);
    }
  });
} catch (const std::exception& error) {
  report(fmt::format("other mounts still meet a lock that has ended, since {}", error.what()));
}

void ClusterLocks::keep_pulse() try {
  std::unique_lock lock(mutex_);
  const bool has_claims = std::ranges::any_of(claims_, [](const auto& each) {
    return each.second->is_held && each.second.use_count() > 1;
  });
  lock.unlock();
  if (!has_claims) {
    if (pulse_) remove(pulse_of(mount_));
    pulse_.reset();
    return;
  }
  // One that has failed is made anew, since somebody may have removed it.
  std::optional<fairfetch::Region> pulse = std::exchange(pulse_, std::nullopt);
  if (pulse && set_time(*pulse->get(), now_ns()) == FF_OK) {
    pulse_ = std::move(pulse);
  } else {
    pulse_ = make(pulse_of(mount_));
  }
} catch (const std::exception& error) {
  report(fmt::format("other mounts may take this one's locks, since {}", error.what()));
}

}  // namespace ff::mount
