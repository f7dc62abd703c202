#include "mount/cluster_locks.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/checksum.h"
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

// Two paths with one checksum only keep each other out.
std::string folder_of_claims(const WantedClaim& wanted, std::uint64_t file_id) {
  const std::string file =
      file_id != 0
          ? fmt::format("{:016x}", file_id)
          : fmt::format("path-{:08x}", extend_checksum(0, std::as_bytes(std::span(wanted.path))));
  return fmt::format("{}{}.{}/", kLocksFolder, file, wanted.is_flock ? "flock" : "fcntl");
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
          follow_new_files(/*asks_catalog=*/true);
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

std::optional<RegionInfo> ClusterLocks::look_up(const std::string& name) {
  return patiently([&]() -> std::optional<RegionInfo> {
    ff_region* opened = nullptr;
    const ff_status status = ff_open_cached(job_.get(), ('/' + name).c_str(), &opened);
    if (status == FF_NOT_FOUND) return std::nullopt;
    fairfetch::check(status);
    const fairfetch::Region region(nullptr, opened);
    return opened->handle->info();
  });
}

std::optional<Nanos> ClusterLocks::time_of(const std::string& name) {
  const auto info = look_up(name);
  return info ? std::optional(info->modified_at.value_or(info->published_at)) : std::nullopt;
}

std::uint64_t ClusterLocks::present_id(const WantedClaim& wanted) {
  if (const std::uint64_t id = wanted.file_id(); id != 0) return id;
  const auto info = look_up(wanted.path);
  return info ? info->file_id() : 0;
}

bool ClusterLocks::is_lost(const Claim& claim) {
  std::unique_lock lock(mutex_);
  const std::vector<std::string> names = claim.made_names;
  lock.unlock();
  return std::ranges::any_of(names, [&](const std::string& name) { return !look_up(name); });
}

std::vector<std::string> ClusterLocks::list_obstacles(const WantedClaim& wanted) {
  std::vector<std::string> names;
  const auto add_those_on = [&](std::uint64_t file_id) {
    const std::string folder = folder_of_claims(wanted, file_id);
    for (Entry& entry : patiently([&] { return list_names(job_, folder, Listed::kAllBelow); })) {
      if (mount_of(entry.path) != mount_ && (wanted.is_exclusive || is_exclusive(entry.path)))
        names.push_back(std::move(entry.path));
    }
  };
  if (!wanted.path.empty()) add_those_on(0);
  if (const std::uint64_t id = present_id(wanted); id != 0) add_those_on(id);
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

std::optional<bool> ClusterLocks::find_obstacle(const WantedClaim& wanted, const Check& check) {
  for (const std::string& claim : list_obstacles(wanted)) {
    if (is_alive(claim, check)) return is_exclusive(claim);
  }
  return std::nullopt;
}

void ClusterLocks::add_name(Claim& claim, const Key& key) {
  const std::string name =
      fmt::format("{}{}.{}.{}", key.first, mount_, ++serials_, key.second ? 'w' : 'r');
  std::unique_lock lock(mutex_);
  claim.names.push_back(name);
  lock.unlock();
  make(name);
  lock.lock();
  claim.made_names.push_back(name);
}

void ClusterLocks::withdraw(Claim& claim) {
  const std::scoped_lock lock(mutex_);
  std::ranges::move(std::exchange(claim.names, {}), std::back_inserter(leftovers_));
  claim.made_names.clear();
}

std::shared_ptr<const Claim> ClusterLocks::try_take(const WantedClaim& wanted, const Check& check) {
  const std::uint64_t file_id = wanted.file_id();
  const Key key{folder_of_claims(wanted, file_id), wanted.is_exclusive};
  std::unique_lock lock(mutex_);
  const auto claim = claims_.try_emplace(key, std::make_shared<Claim>()).first->second;
  if (file_id == 0) claim->of_new_file = wanted;
  const auto exclusive = claims_.find({key.first, true});
  const auto stronger = exclusive != claims_.end() ? exclusive->second : nullptr;
  lock.unlock();
  std::unique_lock taking(claim->taking);
  if (claim->is_held) {
    if (!is_lost(*claim)) return claim;
    taking.unlock();
    lock.lock();
    if (const auto known = claims_.find(key); known != claims_.end() && known->second == claim)
      claims_.erase(known);
    std::ranges::move(std::exchange(claim->names, {}), std::back_inserter(leftovers_));
    lock.unlock();
    return try_take(wanted, check);
  }
  // Whatever others have made since will be withdrawn, and must not fail a lock's weakening.
  const auto is_covered = [&] { return stronger && stronger->is_held && !is_lost(*stronger); };
  while (is_covered() || !find_obstacle(wanted, check)) {
    withdraw(*claim);  // An earlier try may have been interrupted.
    add_name(*claim, key);
    if (is_covered() || list_obstacles(wanted).empty()) {
      claim->is_held = true;
      return claim;
    }
    withdraw(*claim);
    give_back();
    std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % kMostBackoffMs));
  }
  return nullptr;
}

void ClusterLocks::follow_new_files(bool asks_catalog) try {
  std::vector<std::pair<std::weak_ptr<Claim>, WantedClaim>> of_new_files;
  std::unique_lock lock(mutex_);
  for (const auto& [key, claim] : claims_) {
    if (claim->is_held && claim->of_new_file) of_new_files.emplace_back(claim, *claim->of_new_file);
  }
  lock.unlock();
  for (auto& [known, wanted] : of_new_files) {
    if (std::string path = wanted.later_path(); !path.empty()) wanted.path = std::move(path);
    const std::uint64_t id = asks_catalog ? present_id(wanted) : wanted.file_id();
    const Key key{folder_of_claims(wanted, id), wanted.is_exclusive};
    // An unlocking must not find the claim in use here, and leave it.
    const std::scoped_lock not_given_back(giving_back_);
    const std::shared_ptr<Claim> claim = known.lock();
    if (!claim) continue;
    lock.lock();
    const bool has_it = std::ranges::any_of(
        claim->made_names, [key](const std::string& name) { return name.starts_with(key.first); });
    lock.unlock();
    if (!has_it) add_name(*claim, key);
  }
} catch (const std::exception& error) {
  report(fmt::format("a new file's lock holds only under its name, since {}", error.what()));
}

void ClusterLocks::give_back() try {
  Patience::unless_in_outage([&] {
    const std::scoped_lock one_at_a_time(giving_back_);
    std::unique_lock lock(mutex_);
    std::erase_if(claims_, [&](const auto& each) {
      const std::shared_ptr<Claim>& claim = each.second;
      if (claim.use_count() > 1) return false;
      std::ranges::copy(claim->names, std::back_inserter(leftovers_));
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
