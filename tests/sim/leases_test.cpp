// Random histories of one name, which is opened, replaced and deleted through any controller, while
// nodes are paused or cut off from the controllers, and controllers restart.
#include <gtest/gtest.h>

#include <list>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

constexpr TenantId kTenant = 1;
constexpr std::uint64_t kNameHash = 1'000'000;
constexpr std::size_t kControllers = 2;

class History : JobPort {
 public:
  History(std::uint64_t seed, std::map<std::string, int>& marks, bool lists = false)
      : random_(seed),
        lists_(lists),
        marks_(marks),
        cluster_({.world = {.seed = seed},
                  .controllers = kControllers,
                  .shards = 1,
                  .max_drift_ppm = 10'000}) {
    cluster_.collects_by_itself = false;
    for (NodeHost& node : cluster_.nodes)
      programs_.emplace_back(node, static_cast<JobPort&>(*this));
  }

  void run() {
    for (int step = 0; step < 1500 && !testing::Test::HasFailure(); ++step) {
      Program& program = programs_[random_.below(programs_.size())];
      if (one_in(random_, 60)) disturb(program);
      if (one_in(random_, 25)) change();
      if (program.node.host().is_running()) {
        collect(program);
        if (one_in(random_, 3)) use(program);
      }
      cluster_.wait(one_in(random_, 20) ? 400 * kMillisecond : 5 * kMillisecond);
      await_changes();
      sweep();
      for (Program& each : programs_) check(each);
    }
  }

 private:
  struct Program {
    Program(NodeHost& host, JobPort& port)
        : node(host), job(host, kTenant, 8, FF_PREFETCH_OFF, port) {}
    [[nodiscard]] NodeLeases& leases() const { return *node.options().catalog; }

    NodeHost& node;
    Attachment job;
    RegionId region = 0;  // That it has open, or is opening.
    std::optional<NodeLeases::Opening> opening;
    NameChanges::Mark opening_mark = 0;
    std::map<RegionId, NameChanges::Mark> opened;  // Each with the mark of its last opening.
    std::size_t controller = 0;
    std::optional<std::pair<std::size_t, std::uint64_t>> collection;
    bool is_cut = false;
  };
  struct Change {
    ControlPlane::Command command;
    RegionId last = 0;  // The name means a later version afterwards.
    std::vector<RegionId> deleted;
  };

  void disturb(Program& program) {
    Host& host = program.node.host();
    if (!host.is_running()) return host.set_paused(false);
    if (program.is_cut || one_in(random_, 2)) {
      program.is_cut = !program.is_cut;
      for (std::size_t id = 0; id < kControllers; ++id)
        set_cut(host, cluster_.control.host(id), program.is_cut);
    } else if (one_in(random_, 2)) {
      host.set_paused(true);
    } else {
      const std::size_t id = random_.below(kControllers);
      cluster_.control.host(id).stop(true);
      cluster_.control.start(id);
    }
  }

  void collect(Program& program) {
    const NodeId node = program.node.options().id;
    if (program.collection) {
      if (program.leases().has_older_openings()) return;
      cluster_.end_collection(node, program.collection->first, program.collection->second);
      program.collection.reset();
    } else if (const auto lessor = program.leases().next_lessor(program.node.host().clock())) {
      program.controller = *lessor;
      program.collection.emplace(*lessor, cluster_.begin_collection(node, *lessor));
    }
  }

  // One step of a session, so that anything can happen in the middle of an opening.
  void use(Program& program) {
    const Nanos now = program.node.host().clock();
    Agent& agent = program.job.agent();
    if (program.opening) {
      const RegionInfo region{program.region, 1, RegionKind::kSealed, false, 1};
      program.opening->remember(kTenant, "name", region);
      agent.open(program.job.job(), region, now);
      agent.apply(program.opening->changes_to(region.id), now);
      program.leases().hold(region.id);
      program.opening.reset();
      program.opened[region.id] = program.opening_mark;
    } else if (const auto due = program.leases().begin_settlement()) {
      if (std::ranges::count(due->replaced, program.region) != 0)
        stored_[&program] = program.region;
      program.leases().end_settlement(*due);
    } else if (program.region == 0) {
      begin_opening(program, now);
    } else if (one_in(random_, program.is_cut ? 20 : 2)) {
      agent.close(program.job.job(), program.region, now);
      program.leases().let_go(std::exchange(program.region, 0));
      stored_.erase(&program);
    }
  }

  void begin_opening(Program& program, Nanos now) {
    program.opening_mark = program.node.leases()->names.mark();
    const auto known = program.opening.emplace(program.leases()).look_up({kTenant}, "name", now);
    if (known && program.job.agent().has_permit(now)) {
      ++marks_["openings from memory"];
      EXPECT_GT(known->id, outdated_) << "an opening has got an outdated version";
      program.region = known->id;
    } else if (program.is_cut) {
      program.opening.reset();
    } else {
      if (one_in(random_, 5)) program.controller = random_.below(kControllers);
      cluster_.control.lease(program.node.options().id, program.region = latest_,
                             program.controller);
    }
  }

  void change() {
    const bool deletes = one_in(random_, 3);
    std::vector<CatalogChange> changes;
    std::vector<RegionId> deleted;
    replaced_.push_back(latest_);
    if (deletes) deleted = std::exchange(replaced_, {});
    if (!deletes) changes.push_back({{0, latest_, ChangeKind::kReplaced}, kNameHash});
    for (const RegionId id : deleted) changes.push_back({{0, id, ChangeKind::kDeleted}, kNameHash});
    for (CatalogChange& change : changes) change.owner = kTenant;
    cluster_.control.catalog.commit(changes);
    if (lists_)
      changes_.push_back(
          {{cluster_.control, random_.below(kControllers), {.owners = {kTenant}}}, latest_});
    const Concerns concerns{.subjects = {kNameHash}, .ends_handles = deletes};
    changes_.push_back({{cluster_.control, one_in(random_, 4) ? 1U : 0U, concerns},
                        std::exchange(latest_, cluster_.create_region()),
                        deleted});
  }

  void await_changes() {
    changes_.remove_if([&](Change& change) {
      if (!change.command.has_returned()) return false;
      outdated_ = std::max(outdated_, change.last);
      ended_.insert(change.deleted.begin(), change.deleted.end());
      return true;
    });
    marks_["recalls"] += cluster_.map().recalls.empty() ? 0 : 1;
    marks_["floors"] += cluster_.map().catalog_floor == 0 ? 0 : 1;
  }

  void sweep() {
    const LeaseBook& book = cluster_.control.take_call(random_.below(kControllers));
    std::erase_if(replaced_, [&](RegionId id) {
      const auto is_it = [&](const auto& hold) { return hold.second == id; };
      if (book.may_be_held(id) || std::ranges::any_of(stored_, is_it)) return false;
      ++marks_["versions freed"];
      EXPECT_EQ(std::ranges::count(programs_, id, &Program::region), 0)
          << "an open version is freed";
      cluster_.control.catalog.commit({{{0, id, ChangeKind::kDeleted}, kNameHash}});
      return true;
    });
  }

  void check(Program& program) {
    for (const auto& [region, mark] : program.opened) {
      const Nanos now = program.node.host().clock();
      if (!program.node.leases()->names.is_unchanged(region, mark, now)) continue;
      ++marks_["names that a program may keep"];
      EXPECT_GT(region, outdated_) << "a program may keep an outdated version under its name";
    }
    if (program.opening || !ended_.contains(program.region)) return;
    ++marks_["handles on deleted regions"];
    const bool is_served = program.job.job().regions.at(program.region).is_in_use() &&
                           program.job.agent().has_permit(program.node.host().clock());
    EXPECT_FALSE(is_served) << "a deleted region is served";
  }

  void complete(std::uint64_t /*token*/, ff_status /*status*/, Bytes /*data*/) override {}

  Random random_;
  bool lists_;  // After each change.
  std::map<std::string, int>& marks_;
  ScriptedCluster cluster_;
  std::deque<Program> programs_;
  RegionId latest_ = cluster_.create_region();
  std::vector<RegionId> replaced_;
  std::map<const Program*, RegionId> stored_;  // The holds in the catalog.
  std::list<Change> changes_;
  // By the changes that have returned.
  RegionId outdated_ = 0;
  std::set<RegionId> ended_;
};

TEST(Leases, NoNodeOpensAnOutdatedNameOrLosesAnOpenVersionOrServesADeletedOne) {
  std::map<std::string, int> marks;
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    History(seed, marks).run();
  }
  EXPECT_EQ(marks.size(), 6);
  for (const auto& [mark, count] : marks) EXPECT_GT(count, 0) << mark;
}

TEST(Leases, NoNodeOpensAVersionThatAListingHasShownToBeOutdated) {
  std::map<std::string, int> marks;
  for (std::uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    History(seed, marks, /*lists=*/true).run();
  }
  EXPECT_GT(marks["openings from memory"], 0);
}

TEST(Leases, ANodeThatNobodyCanTellWhatItHasMissedServesNothingUntilItHasAsked) {
  ScriptedCluster cluster({});
  cluster.collects_by_itself = false;  // Those calls would pass the cut.
  const RegionInfo region = ScriptedJob::shared_region(cluster, 1);
  ScriptedJob job(cluster, 1, region);
  Host& node = cluster.nodes[1].host();
  set_cut(node, cluster.control.host(0), true);
  cluster.control.host(0).stop(true);
  cluster.delete_region(region.id);
  cluster.control.start(0);
  ControlPlane::Command repeat(cluster.control, 0, {.subjects = {region.id}, .ends_handles = true});
  ASSERT_TRUE(
      cluster.run_until([&] { return repeat.has_returned(); }, 10 * kMillisecond, 10 * kSecond));
  EXPECT_FALSE(cluster.nodes[1].agent()->has_permit(node.clock()));
  set_cut(node, cluster.control.host(0), false);
  cluster.collects_by_itself = true;
  cluster.wait(2 * kSecond);
  EXPECT_TRUE(cluster.nodes[1].agent()->has_permit(node.clock()));
  EXPECT_EQ(job.read(0).status, FF_NOT_FOUND);
}

TEST(Leases, ANodeIsToldOnlyOfWhatItHasOpenedAndNoMapIsMade) {
  ScriptedCluster cluster({.controllers = kControllers});
  cluster.delete_region(cluster.create_region());
  cluster.wait(2 * kSecond);
  const Epoch epoch = cluster.map().epoch;
  cluster.nodes[1].host().set_paused(true);
  const RegionId region = cluster.create_region();
  cluster.control.lease(0, region, 0);
  cluster.control.catalog.commit({{{0, region, ChangeKind::kDeleted}}});
  const Sequence before = cluster.control.catalog.sequence() - 1;
  EXPECT_EQ(cluster.control.take_call(0).news(0, before, 0).changes.size(), 1);
  ControlPlane::Command deletion(cluster.control, 0, {.subjects = {region}, .ends_handles = true});
  EXPECT_FALSE(deletion.has_returned());
  cluster.wait(5 * kMillisecond);
  EXPECT_TRUE(deletion.has_returned());
  for (std::size_t id = 0; id < kControllers; ++id)
    EXPECT_TRUE(cluster.control.take_call(id).news(1, before, 0).changes.empty());
  EXPECT_EQ(cluster.map().epoch, epoch);
}

}  // namespace
}  // namespace ff::sim
