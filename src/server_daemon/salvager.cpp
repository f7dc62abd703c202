#include "server_daemon/salvager.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <fstream>
#include <future>

#include "base/checksum.h"
#include "base/clock.h"
#include "base/error.h"
#include "controller/eras.h"
#include "server/disk/archive.h"
#include "server_daemon/omissions.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBlocksAtOnce = 128;
constexpr Nanos kPatientLeases = 4;

// False if it is to stop.
bool pause(const std::stop_token& stop, Nanos pause_ns) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, std::chrono::nanoseconds(pause_ns),
                                                 [&] { return stop.stop_requested(); });
}

// Of the shards that miss an era. 0 if there are none.
Epoch latest_change(const ClusterMap& map) {
  Epoch latest = 0;
  for (const ShardConfig& shard : map.shards) {
    if (shard.eras.size() > 1) latest = std::max(latest, shard.epoch);
  }
  return latest;
}

// One that came empty and stopped before it knew had this data, but was no copy by it.
bool is_named_by(const SavedOrigin& origin, const Era& era) {
  return std::ranges::count(era.founders, origin.incarnation) != 0 ||
         std::ranges::count(era.successors, origin.incarnation) != 0 ||
         std::ranges::find_first_of(era.successors, origin.unjoined) != era.successors.end();
}

// The missing era that the save has all of, or null. Its process may have been a last copy of
// others too, and have freed their blocks, or never heard of them.
const Era* era_held(const SavedOrigin& origin, const ClusterMap& map, std::size_t shard) {
  if (shard >= origin.shards.size()) return nullptr;
  const auto [held_at, was_full] = origin.shards[shard];
  for (const Era& era : map.shards[shard].eras) {
    if (era.end <= held_at) continue;
    if (is_named_by(origin, era)) return &era;
    if (!was_full) break;  // What it has may be part of a merge that this reset cut short.
  }
  return nullptr;
}

bool takes_writes(const ClusterMap& map, const ShardConfig& shard) {
  const auto up = [&](ServerId id) { return id != kNoServer && map.servers[id].up; };
  return up(shard.primary) && (map.copies == 1 || up(shard.backup));
}

// Sends blocks until they are answered. A shard that takes none for long is put off.
class IoWorker {
 public:
  IoWorker(Host& host, Server& server, const Timing& timing, const std::stop_token& stop)
      : host_(host), server_(server), timing_(timing), stop_(stop) {}

  [[nodiscard]] bool has_put_off(ShardId shard) const { return put_off_.contains(shard); }
  void put_off(ShardId shard) { put_off_.insert(shard); }

  void add(const Salvage& salvage) {
    const Bytes bytes = salvage.block.data;
    requests_[salvage.id] = {salvage, {bytes.begin(), bytes.end()}};
    if (requests_.size() == kBlocksAtOnce) flush();
  }

  void flush() {
    const Nanos deadline = clock_now() + kPatientLeases * timing_.lease_ns;
    for (Nanos gap_ns = kMillisecond; !requests_.empty() && clock_now() < deadline;
         gap_ns = std::min(2 * gap_ns, timing_.lease_ns / 4)) {
      for (auto& [id, request] : requests_) {
        request.salvage.block.data = request.bytes;
        const Host::Guard guard(host_);
        server_.give_back(request.salvage, guard.now());
      }
      if (!pause(stop_, gap_ns)) break;
      const Host::Guard guard(host_);
      for (const std::uint64_t id : server_.salvaging().take_answers()) requests_.erase(id);
      put_off_hopeless(*server_.map());
    }
    for (const auto& [id, request] : std::exchange(requests_, {}))
      put_off_.insert(request.salvage.shard);
  }

 private:
  struct Request {
    Salvage salvage;
    std::vector<std::byte> bytes;
  };

  // Another server may have given the shard back, or it may have lost a copy.
  void put_off_hopeless(const ClusterMap& map) {
    std::erase_if(requests_, [&](const auto& each) {
      const Salvage& salvage = each.second.salvage;
      const Recovery recovery{salvage.shard, salvage.reset_epoch, salvage.era_end};
      if (recovery.is_open_in(map) && takes_writes(map, map.shards[salvage.shard])) return false;
      put_off_.insert(salvage.shard);
      return true;
    });
  }

  Host& host_;
  Server& server_;
  const Timing& timing_;
  const std::stop_token& stop_;
  std::map<std::uint64_t, Request> requests_;
  std::set<ShardId> put_off_;
};

struct Stopped {};

}  // namespace

void Salvager::start() try {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    try {
      note_needed_save(latest_change(*map()) != 0);
      do {
        note_needed_save(look_for_saves(stop));
      } while (pause(stop, Timing{}.lease_ns / 4));
    } catch (const Stopped&) {
      spdlog::info("stopped giving back saved blocks");
    }
  });
} catch (const std::system_error& error) {
  spdlog::warn("can't look for the blocks of lost shards: {}", error.what());
  tried_under_ = std::numeric_limits<Epoch>::max();
}

bool Salvager::is_behind() const {
  return server_.is_member() && tried_under_ < latest_change(*server_.map());
}

MapPtr Salvager::map() const {
  const Host::Guard guard(host_);
  return server_.map();
}

void Salvager::note_needed_save(bool has_one) {
  const Host::Guard guard(host_);
  server_.archive().note_needed_save(has_one);
}

bool Salvager::look_for_saves(const std::stop_token& stop) {
  const MapPtr first = map();
  if (latest_change(*first) == 0) return false;
  bool is_any_needed = false;
  try {
    for (const fs::path& path : file_.all_saves()) {
      const auto stamp = SavedFile::stamp_of(path);
      if (!stamp) continue;
      Save& save = saves_[*stamp];
      try {
        salvage(path, save, stop);
      } catch (const Error& error) {
        if (!std::exchange(save.is_unreadable, true)) {
          spdlog::warn("can't give back the blocks in {}: {}", path.string(), error.what());
        }
        // Anything else may pass, and is tried again.
        if (error.status() != FF_UNAVAILABLE) save.origin.emplace();
      }
      is_any_needed = is_any_needed || save.is_needed_by(*map());
    }
  } catch (const std::exception& error) {
    spdlog::debug("{}", error.what());
  }
  tried_under_ = first->epoch;
  return is_any_needed;
}

Salvager::Found Salvager::search(const Segment& segment, const std::stop_token& stop) {
  const Nanos deadline = clock_now() + kPatientLeases * timing_.lease_ns + extra_patience_ns_;
  while (clock_now() < deadline) {
    const auto promise = std::make_shared<std::promise<Found>>();
    std::future<Found> answer = promise->get_future();
    const auto then = [promise](Finding finding, std::optional<SegmentFile> file, Nanos /*now*/) {
      promise->set_value({finding, std::move(file)});
    };
    {
      const Host::Guard guard(host_);
      server_.archive().find(segment, guard.now(), then);
    }
    const std::chrono::nanoseconds gap(timing_.retry_ns);
    while (answer.wait_for(gap) != std::future_status::ready) {
      if (stop.stop_requested()) throw Stopped{};
      if (clock_now() < deadline) continue;
      extra_patience_ns_ += kPatientLeases * timing_.lease_ns;
      return {};
    }
    if (Found found = answer.get(); found.finding != Finding::kUnsure) return found;
    if (!pause(stop, timing_.heartbeat_ns)) throw Stopped{};
  }
  return {};
}

bool Salvager::Try::may_do_better_under(const ClusterMap& later, ShardId shard) const {
  return eras != later.shards[shard].eras.size() ||
         (unfound != 0 && (later.is_deleted(unfound) || later.servers != map->servers));
}

std::map<ShardId, Recovery> Salvager::Save::wanted_by(const ClusterMap& map) {
  std::map<ShardId, Recovery> wanted;
  for (std::size_t index = 0; index < map.shards.size(); ++index) {
    const ShardConfig& shard = map.shards[index];
    const Era* era = era_held(origin.value(), map, index);
    if (era == nullptr) continue;
    const Recovery recovery{static_cast<ShardId>(index), shard.reset_epoch, era->end};
    if (spent[recovery].may_do_better_under(map, recovery.shard) && takes_writes(map, shard)) {
      wanted[recovery.shard] = recovery;
    }
  }
  return wanted;
}

// With only one era missing, a try gives all that it ever can.
bool Salvager::Save::is_needed_by(const ClusterMap& map) const {
  for (std::size_t index = 0; index < map.shards.size(); ++index) {
    const ShardConfig& shard = map.shards[index];
    const auto is_missed = [&](const Era& era) {
      return era.end != 0 && !has_only_deleted_regions(era, shard.lost_below, map);
    };
    if (!origin) {
      if (std::ranges::any_of(shard.eras, is_missed)) return true;
      continue;
    }
    const Era* era = era_held(*origin, map, index);
    if (era == nullptr || !is_missed(*era)) continue;
    const auto tried = spent.find({static_cast<ShardId>(index), shard.reset_epoch, era->end});
    if (tried == spent.end() || tried->second.eras != 2) return true;
  }
  return false;
}

// One reading of a save, under one map.
class Salvager::Pass {
 public:
  Pass(Salvager& salvager, Save& save, MapPtr map, std::map<ShardId, Recovery> wanted,
       const std::stop_token& stop)
      : salvager_(salvager),
        save_(save),
        map_(std::move(map)),
        wanted_(std::move(wanted)),
        stop_(stop),
        io_worker_(salvager.host_, salvager.server_, salvager.timing_, stop) {}

  // Returns the segments that the save has left out.
  std::vector<Segment> give_saved(std::istream& in) {
    auto omitted = for_each_saved_block(in, salvager_.id_, std::bind_front(&Pass::is_wanted, this),
                                        std::bind_front(&Pass::give_back, this));
    io_worker_.flush();
    return omitted;
  }

  void give_omitted(std::vector<Segment> omitted) {
    std::ranges::sort(omitted);
    std::ranges::rotate(omitted, std::ranges::upper_bound(omitted, save_.last_searched));
    for (const Segment& segment : omitted) {
      const ShardId shard = segment.shard;
      if (!is_wanted(shard, {segment.region, segment.first})) continue;
      auto file = read_sound_file(segment, map_->cluster_id, salvager_.file_.sealed_folder());
      // Readers get these blocks from the disks anyway, so they are fetched only to end an era.
      if (!file && !incomplete_.contains(shard)) file = fetch(segment);
      for (std::size_t place = 0; file && place < file->blocks(); ++place) {
        give_back(shard, file->at(place));
      }
    }
    io_worker_.flush();
  }

  void report(const fs::path& path) {
    std::erase_if(wanted_, [&](const auto& each) { return io_worker_.has_put_off(each.first); });
    if (wanted_.empty()) return;
    std::size_t whole = 0;
    for (const auto& [shard, recovery] : wanted_) {
      tries_[shard].eras = map_->shards[shard].eras.size();
      save_.spent[recovery] = tries_[shard];
      if (incomplete_.contains(shard)) continue;
      ++whole;
      const Host::Guard guard(salvager_.host_);
      salvager_.server_.salvaging().report(recovery);
    }
    spdlog::info("gave back {} lost shards from {}", whole, path.string());
    if (whole == wanted_.size()) return;
    spdlog::warn(
        "{} more are back only in part: blocks are damaged, or may have been overwritten "
        "in data that is missing too",
        wanted_.size() - whole);
  }

 private:
  bool is_wanted(ShardId shard, BlockKey key) {
    if (stop_.stop_requested()) throw Stopped{};
    const auto found = wanted_.find(shard);
    if (found == wanted_.end() || io_worker_.has_put_off(shard) || map_->is_deleted(key.region))
      return false;
    if (!map_->shards[shard].is_lost_since(found->second.era_end, key.region)) return true;
    incomplete_.insert(shard);
    return false;
  }

  void give_back(ShardId shard, const BlockCopy& block) {
    const Recovery& recovery = wanted_.at(shard);
    if (checksum(block.key, block.data) == block.crc) {
      io_worker_.add({++salvager_.last_id_, recovery.reset_epoch, recovery.era_end, shard, block});
    } else {
      incomplete_.insert(shard);
    }
  }

  std::optional<SegmentFile> fetch(const Segment& segment) {
    Found found = may_search_ ? salvager_.search(save_.last_searched = segment, stop_) : Found{};
    if (found.finding == Finding::kUnsure) {
      may_search_ = false;
      io_worker_.put_off(segment.shard);
    } else if (found.finding != Finding::kFound) {
      incomplete_.insert(segment.shard);
      tries_[segment.shard] = {.unfound = segment.region, .map = map_};
    }
    return std::move(found.file);
  }

  Salvager& salvager_;
  Save& save_;
  const MapPtr map_;
  std::map<ShardId, Recovery> wanted_;
  const std::stop_token& stop_;
  IoWorker io_worker_;
  std::set<ShardId> incomplete_;
  std::map<ShardId, Try> tries_;
  // After a search in vain the rest wait for the next look, which goes on from there.
  bool may_search_ = true;
};

void Salvager::salvage(const fs::path& path, Save& save, const std::stop_token& stop) {
  std::ifstream in(path, std::ios::binary);
  check_system(in ? 0 : -1, "open", FF_UNAVAILABLE);
  if (!save.origin) save.origin = file_.origin_of(in);
  const MapPtr map = this->map();
  std::map<ShardId, Recovery> wanted = save.wanted_by(*map);
  if (wanted.empty()) return;
  note_needed_save(true);
  // The name may have gone to another file.
  if (read_origin(in.seekg(0), id_).incarnation != save.origin->incarnation)
    return save.origin.reset();
  Pass pass(*this, save, map, std::move(wanted), stop);
  pass.give_omitted(pass.give_saved(in.seekg(0)));
  pass.report(path);
}

}  // namespace ff
