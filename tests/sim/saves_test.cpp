// Servers stop, crash, and start with their saves or without, at random. When a shard is lost, the
// saves that the map names must have every write, and one that surely has must be among them.
#include <gtest/gtest.h>

#include "base/invariant.h"
#include "sim/chance.h"
#include "sim/disk_site.h"

namespace ff::sim {
namespace {

class SavesTrial {
 public:
  explicit SavesTrial(std::uint64_t seed)
      : random_(seed),
        site_(random_.between(2, 4), seed, /*shard_count=*/1, /*hosts=*/seed % 4 == 0 ? 2 : 0) {
    site_.on_map = [this](const ClusterMap* /*old*/, const ClusterMap& next, Nanos /*now*/) {
      watch(next);
    };
  }

  void play() {
    store();
    if (site_.options.hosts != 0 && one_in(random_, 2)) lose_the_first_host();
    for (auto steps = random_.between(2, 5); steps > 0 && !is_lost_; --steps) take_a_step();
    while (!is_lost_ && start_one()) settle();
    if (is_lost_) return;
    for (const RegionInfo& region : regions_) {
      DiskSite::require(site_.read(region) == DiskSite::Statuses{FF_OK}, "a region can't be read");
    }
  }

 private:
  struct Save {
    ServerId server = kNoServer;
    std::uint64_t incarnation = 0;
    std::set<RegionId> regions;
    // Its server was a full copy, and only that one's partner has been named a copy since.
    bool is_surely_current = false;
    ServerId partner = kNoServer;
  };

  [[nodiscard]] const ShardConfig& shard() const { return site_.map().shards[0]; }
  [[nodiscard]] bool runs(ServerId id) const {
    return id != kNoServer && site_.servers[id].server() != nullptr;
  }
  void settle() { site_.wait(15 * site_.options.timing.suspect_ns); }

  void take_a_step() {
    const ServerId id = one_of(random_, {shard().primary, shard().backup});
    const std::uint64_t kind = random_.below(4);
    if (!runs(id) || (kind == 0 && shard().merging)) {
      restart(runs(shard().primary) ? shard().primary : shard().backup);
    } else if (kind == 1) {
      site_.servers[id].stop(true);
    } else {
      stop(id);
    }
    settle();
    store();
  }

  void store() {
    if (is_lost_ || !runs(shard().primary) || !runs(shard().backup) || shard().merging ||
        one_in(random_, 4)) {
      return;
    }
    written_.insert(regions_.emplace_back(site_.store(kExtentBlocks)).id);
    site_.sync(kSecond);
  }

  void stop(ServerId id) {
    ServerHost& server = site_.servers[id];
    server.server()->announce_saving(true, server.host().clock());
    site_.wait(10 * kMillisecond);
    const RestartNote note{id, server.server()->saved_incarnation(), 0,
                           shards_with_blocks(server.server()->holdings())};
    site_.stop_cleanly(id);
    if (one_in(random_, 2)) site_.control.tell(0, note);
    const SavedData& data = site_.saves[id];
    Save save{id, data.incarnation};
    for (const SavedData::Block& block : data.blocks) save.regions.insert(block.copy.key.region);
    for (const Omission& omission : data.omissions) save.regions.insert(omission.segment.region);
    save.is_surely_current = shard().is_full_copy(id);
    save.partner = shard().primary == id ? shard().backup : shard().primary;
    saves_.push_back(save);
    site_.wait(100 * kMillisecond);
    if (site_.map().servers[id].awaited_since == 0) return;
    site_.control.edit([=](ClusterMap& next) { next.servers[id].saved_wait_ns = 900 * kSecond; });
  }

  void restart(ServerId id) {
    if (!runs(id)) return;
    stop(id);
    resume(id);
  }

  void resume(ServerId id) {
    std::erase_if(saves_, [&](const Save& save) { return save.server == id; });
    site_.start(id);
  }

  // Just as a server of the other is stopped.
  void lose_the_first_host() {
    for (std::size_t id = 0; id < site_.servers.size(); id += 2) site_.servers[id].stop(false);
    stop(shard().primary % 2 == 1 ? shard().primary : shard().backup);
    settle();
  }

  bool start_one() {
    std::vector<ServerId> stopped;
    for (ServerId id = 0; id < static_cast<ServerId>(site_.servers.size()); ++id) {
      if (!runs(id)) stopped.push_back(id);
    }
    if (stopped.empty()) return false;
    const ServerId id = stopped[random_.below(stopped.size())];
    one_in(random_, 4) ? resume(id) : site_.servers[id].start(nullptr);
    return true;
  }

  void watch(const ClusterMap& map) {
    const ShardConfig& next = map.shards[0];
    if (is_lost_) return;
    if (next.reset_epoch != 0) {
      is_lost_ = true;
      return judge(next.eras.front());
    }
    for (Save& save : saves_) {
      const auto is_new = [&](ServerId id) {
        return id != save.server && id != save.partner && runs(id);
      };
      save.is_surely_current &= !is_new(next.primary) && !is_new(next.backup) &&
                                !(runs(save.server) && runs(save.partner) && !next.primary_gone);
    }
  }

  void judge(const Era& era) const {
    for (const Save& save : saves_) {
      const bool is_named = std::ranges::count(era.founders, save.incarnation) != 0 ||
                            std::ranges::count(era.successors, save.incarnation) != 0;
      DiskSite::require(!is_named || std::ranges::includes(save.regions, written_),
                        "a save that lacks a write would be given back");
      DiskSite::require(is_named || !save.is_surely_current,
                        "a save that has every write would not be given back");
    }
  }

  Random random_;
  DiskSite site_;
  std::vector<Save> saves_;
  std::vector<RegionInfo> regions_;
  std::set<RegionId> written_;
  bool is_lost_ = false;
};

// FAIRFETCH_SAVE_SEEDS asks for more.
TEST(Saves, AreTrustedIfAndOnlyIfTheyMayBeUnderRandomRestarts) {
  invariants = Invariants::kThrow;
  const char* asked = std::getenv("FAIRFETCH_SAVE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seeds = asked != nullptr ? std::stoull(asked) : 100;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    EXPECT_NO_THROW(SavesTrial(seed).play()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ff::sim
