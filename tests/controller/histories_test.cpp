// Random histories of what operators do to a cluster, played on the catalog and its rules.
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/pack.h"
#include "base/random.h"
#include "controller/catalog.h"
#include "controller/maps.h"
#include "controller/ownership.h"
#include "controller/roll_call.h"

namespace ff {
namespace {

constexpr std::uint64_t kSeeds = 5000;
constexpr int kSteps = 60;

// One node with a program that outlives everything, and has private regions.
class RestoredCluster {
 public:
  // A controller that is left running during a backup counts no full stop. If only new workers use
  // the regions, no process can show a map, and the agent's record must tell.
  RestoredCluster(std::uint64_t seed, bool leaves_controllers_running, bool uses_new_workers)
      : random_(seed),
        leaves_controllers_running_(leaves_controllers_running),
        uses_new_workers_(uses_new_workers) {
    commit([&](Edit& edit) { catalog().add_tenant({.name = "t", .credential_hash = "t"}, edit); });
    start_controller();
  }

  void step() {
    const std::uint64_t choice = random_.below(10);
    if (choice < 4) return is_serving_ ? use_regions() : start_agent();
    if (choice == 4) return start_controller();
    if (choice == 5) return restart_server(random_.below(stored_.map.servers.size()));
    is_serving_ = false;
    if (choice == 6) return;
    if (choice == 7) return lose_memory();
    stop_fully();
  }

  std::uint64_t refusals = 0;
  std::uint64_t reads_after_a_stop = 0;

 private:
  static constexpr JobRef kJob{0, 1, 1};
  // Far fewer than a map lists, so that terms are often forgotten.
  static constexpr std::size_t kListedTerms = 6;

  // What a backup holds.
  struct Stored {
    Catalog catalog;
    ClusterMap map = first_map(7, entries(2), 2);
    std::map<FullRegionId, std::uint64_t> bytes;
    FolderHistory folder;
  };
  struct Region {
    std::uint64_t bytes = 0;
    bool has_met_a_stop = false;
    bool has_met_a_restore = false;
    bool may_be_deleted = false;
  };

  const Catalog& catalog() const { return stored_.catalog; }
  void commit(const std::function<void(Edit&)>& decide) {
    Edit edit;
    decide(edit);
    for (const auto& [key, value] : edit) stored_.catalog.apply(key, value);
  }

  void start_controller() {
    RollCall roll_call;
    for (const ServerId id : {0, 1}) {
      roll_call.heard({.server = id, .entry = {.incarnation = running_[id]}});
    }
    if (roll_call.follows_a_full_stop(stored_.map)) {
      commit([&](Edit& edit) { catalog().note_full_stop(edit); });
    }
    auto& terms = stored_.map.terms;
    if (terms.size() == kListedTerms && uses_new_workers_) terms.erase(terms.begin());
    terms.push_back({stored_.map.epoch + 1, random_() | 1});
    admit_servers();
  }

  void admit_servers() {
    ++stored_.map.epoch;
    for (const ServerId id : {0, 1}) stored_.map.servers[id].incarnation = running_[id];
    if (is_serving_) note_map();
  }
  void note_map() {
    memory_[place_].map = {stored_.map.epoch, stored_.map.term()};
    if (programs_agent_ == incarnation_) programs_map_ = memory_[place_].map;
  }

  void restart_server(std::size_t id) {
    running_[id] = random_() | 1;
    admit_servers();
  }

  void stop_servers() {
    for (std::uint64_t& incarnation : running_) incarnation = random_() | 1;
    for (auto& [id, region] : regions_) region.has_met_a_stop = true;
  }

  void stop_fully() {
    stop_servers();
    stored_.folder = folder_;
    if (random_.below(2) == 0) backups_.push_back(stored_);
    if (!backups_.empty() && random_.below(3) == 0) {
      stored_ = random_.below(2) == 0 ? backups_.back() : backups_[random_.below(backups_.size())];
      was_restored_ = true;
      for (auto& [id, region] : regions_) region.has_met_a_restore = true;
      // It is replaced by its copy, has that written over it, is emptied, or is rolled back.
      const std::uint64_t way = random_.below(4);
      folder_ = {way == 2 ? 0 : catalog().incarnation(0), way == 0};
      if (way == 3) folder_ = stored_.folder;
    } else if (leaves_controllers_running_ && random_.below(2) == 0) {
      return admit_servers();
    }
    start_controller();
  }

  // It is emptied, or the agent gets another container's.
  void lose_memory() {
    if (random_.below(2) == 0 || uses_new_workers_) memory_[place_] = {};
    place_ = random_.below(memory_.size());
  }

  void start_agent() {
    ServedTerm& served = memory_[place_];
    if (served.record == 0) served.record = random_() | 1;
    folder_.own_token = random_() | 1;
    const bool has_lost_record = std::exchange(last_record_, served.record) != served.record ||
                                 served.map.epoch < stored_.map.terms.front().first;
    commit([&](Edit& edit) {
      catalog().register_agent({0, ++incarnation_, random_(), served, folder_}, stored_.map, edit);
    });
    for (auto& [id, region] : regions_) {
      region.may_be_deleted |= was_restored_ || served.map.is_undone_in(stored_.map) ||
                               (has_lost_record && region.has_met_a_stop);
    }
    // It may be killed between any two steps.
    if (random_.below(3) == 0) return;
    note_map();
    if (random_.below(5) == 0) return;
    folder_ = {.last_start = incarnation_, .found_token = folder_.own_token};
    is_serving_ = true;
    was_restored_ = false;
  }

  void return_to_agent() {
    if (std::exchange(programs_agent_, incarnation_) == incarnation_) return;
    for (auto& [id, region] : regions_) {
      if (!programs_map_.is_undone_in(stored_.map)) break;
      const auto number = static_cast<RegionId>(id);
      commit([&](Edit& edit) { catalog().discard(kJob, number, edit, Lifetime::kJob); });
      region.may_be_deleted |= region.has_met_a_restore;
    }
    note_map();
  }

  void use_regions() {
    if (!uses_new_workers_) return_to_agent();
    for (auto& [id, region] : regions_) {
      try {
        std::ignore = catalog().reopen(1, kJob, id);
      } catch (const Error& error) {
        ASSERT_EQ(error.status(), FF_NOT_FOUND);
        ASSERT_TRUE(region.may_be_deleted) << "a region was deleted for nothing";
        ++refusals;
        continue;
      }
      ASSERT_EQ(stored_.bytes[id], region.bytes) << "a region has old bytes";
      reads_after_a_stop += region.has_met_a_stop ? 1 : 0;
      stored_.bytes[id] = region.bytes = random_();
    }
    commit([&](Edit& edit) {
      const NewRegion spec{.size_bytes = 1, .kind = RegionKind::kPrivate};
      regions_[catalog().create({{}, spec, 1, kJob, random_()}, stored_.map, edit).full_id()];
    });
  }

  Random random_;
  bool leaves_controllers_running_;
  bool uses_new_workers_;
  Stored stored_;
  std::vector<Stored> backups_;
  std::array<std::uint64_t, 2> running_{100, 101};  // The servers' incarnations.
  std::array<ServedTerm, 2> memory_;
  std::size_t place_ = 0;
  std::uint64_t last_record_ = 0;
  std::uint32_t incarnation_ = 0;
  bool is_serving_ = false;
  std::map<FullRegionId, Region> regions_;  // As the program knows them.
  FolderHistory folder_;
  std::uint32_t programs_agent_ = 0;
  ServedMap programs_map_;
  bool was_restored_ = false;  // Since the agent last served.
};

TEST(Histories, APrivateRegionNeverGoesBackAndIsOnlyDeletedWhereItMayHave) {
  std::uint64_t refusals = 0;
  std::uint64_t reads_after_a_stop = 0;
  for (std::uint64_t seed = 1; seed <= 4 * kSeeds; ++seed) {
    const std::uint64_t quarter = (seed - 1) / kSeeds;
    RestoredCluster cluster(seed, /*leaves_controllers_running=*/quarter % 2 == 0,
                            /*uses_new_workers=*/quarter >= 2);
    for (int step = 0; step < kSteps; ++step) {
      cluster.step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    refusals += cluster.refusals;
    reads_after_a_stop += cluster.reads_after_a_stop;
  }
  EXPECT_GT(std::min(refusals, reads_after_a_stop), 2 * kSeeds);
}

// A cluster that grows, and changes its secret, beside others that are given its etcd: a copy with
// all its files, and a stranger that has the same addresses on another host.
TEST(Histories, OnlyTheClusterThatTheRecordsListUsesThem) {
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Random random(seed);
    ClusterMap map = first_map(7, entries(2), 2);
    map.servers[1].address = "live:server";
    std::vector<std::string> own{"live:0"};
    std::vector<std::string> listed;
    if (random.below(2) == 0) listed = own;
    for (int step = 0; step < 8; ++step) {
      const bool has_secret = random.below(2) == 0;
      const Claimant copy{"copy:0", {"copy:0", "copy:server"}, has_secret, true};
      const Claimant stranger{own[random.below(own.size())], {"", "live:server"}};
      ASSERT_NE(why_not_owner(copy, listed, &map), "") << "seed " << seed;
      ASSERT_NE(why_not_owner(stranger, listed, &map), "") << "seed " << seed;
      const Claimant live{own[random.below(own.size())],
                          {"", "live:server"},
                          has_secret,
                          !has_secret || random.below(2) == 0};
      ASSERT_EQ(why_not_owner(live, listed, &map), "") << "seed " << seed;
      if (random.below(2) == 0) own.push_back(fmt::format("live:{}", own.size()));
      listed = with_controllers(listed, own);
    }
  }
}

// The upgrade is a full stop, and the release before kept no record.
TEST(Histories, AnUpgradeKeepsPrivateRegionsUnlessATermIsMissing) {
  const auto last = unpack<AgentRecord>(pack(std::tuple(0, 5, 99)));
  const ClusterMap map{.epoch = 10, .terms = {{1, 11}, {9, 12}}};
  EXPECT_FALSE(may_have_lost_writes(last, {.served = {3}}, map, 2));
  EXPECT_FALSE(may_have_lost_writes(last, {.served = {3, {9, 12}}}, map, 2));
  EXPECT_TRUE(may_have_lost_writes(last, {.served = {3, {9, 13}}}, map, 2));
}

}  // namespace
}  // namespace ff
