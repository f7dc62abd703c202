// Tables go back to their snapshots, beside steps and under faults.
#include <gtest/gtest.h>

#include "protocol/restore_plan.h"
#include "sim/faults/faults.h"
#include "sim/scripted_job.h"
#include "sim/snapshot_programs.h"

namespace ff::sim {
namespace {

constexpr Nanos kStraysNs = kRestoreTermNs + kRestoreTermNs / 20;

ff_status await_cut(Cluster& cluster, NodeHost& node, Agent& agent, CutId cut) {
  std::uint32_t status = FF_PENDING;
  const auto has_ended = [&] {
    status = agent.snapshots().progress(cut, node.host().clock()).status;
    return status != FF_PENDING;
  };
  cluster.run_until(has_ended, kMillisecond, 5 * kSecond);
  return static_cast<ff_status>(status);
}

// Of regions that nobody is writing, by node 0.
std::vector<RegionInfo> take_sealed_copies(Cluster& cluster, Attachment& job,
                                           std::span<const RegionInfo> regions) {
  Agent& agent = job.agent();
  std::vector<RegionId> ids;
  std::vector<RegionCopy> copies;
  std::vector<RegionInfo> sealed;
  for (RegionInfo region : regions) {
    ids.push_back(region.id);
    region.hashed_as = region.hashed_id();
    region.id = cluster.create_region();
    copies.push_back({ids.back(), region});
    region.kind = RegionKind::kSealed;
    sealed.push_back(as_published(region, cluster.map().epoch));
  }
  NodeHost& node = cluster.nodes[0];
  const std::vector<ShardId> shards = shards_in(regions, cluster.map().shards.size());
  const CutId cut = agent.snapshots().mark(job.job(), ids, shards, node.host().clock());
  EXPECT_EQ(await_cut(cluster, node, agent, cut), FF_OK);
  agent.snapshots().copy(cut, copies, shards, shards, node.host().clock());
  EXPECT_EQ(await_cut(cluster, node, agent, cut), FF_OK);
  agent.snapshots().drop(cut);
  return sealed;
}

// The second of each is a state that lies apart.
CutId begin_restore(Cluster& cluster, Attachment& job, std::span<const RegionInfo> saved,
                    std::span<const RegionInfo> regions, Nanos clock) {
  const auto end = static_cast<std::uint32_t>(regions[0].blocks());
  TableRestore table{.blocks = {1, end, end}, .terms = StepLedger::kTerms};
  table.terms.sets_state = StepTerms::kRowAndState;
  if (regions.size() == 2 && !regions[1].inline_states) table.source_state = table.target_state = 1;
  const std::size_t shard_count = cluster.map().shards.size();
  return job.agent().snapshots().restore(job.job(),
                                         plan_restore({&table, 1}, saved, regions, shard_count),
                                         shards_in(regions, shard_count), kNever, clock);
}

// Steps are as in StepLedger, so a row's weight and its state each tell how many it has had.
struct Model {
  static constexpr std::uint32_t kRows = 8;
  using Counts = std::array<std::uint32_t, kRows>;

  Model(Stage& stage, bool is_inline) {
    auto& [table, state] = regions;
    table = stage.create_region(RegionKind::kShared);
    table.block_bytes = table.first_block_bytes = is_inline ? kRowBytes : kShortBlockBytes;
    table.size_bytes = (kExtentBlocks + 6) * table.block_bytes;
    if (is_inline) table.inline_states = {kRowBytes, sizeof(float)};
    state = table;
    state.id = stage.cluster.create_region();
    state.hashed_as = state.state_of = table.id;
    state.size_bytes = table.first_block_bytes + (is_inline ? 0 : table.size_bytes / 2);
    if (!is_inline) state.extents = {kExtentBlocks / 2, 1 + kExtentBlocks / 2};
  }

  // Half of them are in each of two extents.
  [[nodiscard]] std::uint32_t offset_of(std::uint32_t row) const {
    const std::uint32_t first_block = 1 + row / (kRows / 2) * kExtentBlocks;
    return first_block * regions[0].block_bytes + row % (kRows / 2) * kRowBytes;
  }
  [[nodiscard]] std::pair<BlockKey, std::uint32_t> place_of(std::uint32_t row,
                                                            bool is_state) const {
    const bool lies_apart = is_state && !regions[1].inline_states;
    const RegionInfo& region = regions[lies_apart ? 1 : 0];
    const std::uint32_t offset =
        lies_apart ? kShortBlockBytes + offset_of(row) / 2 : offset_of(row);
    return {{region.id, offset / region.block_bytes},
            is_state && !lies_apart ? kRowBytes : offset % region.block_bytes};
  }

  static constexpr std::uint16_t kRowBytes = sizeof(StepLedger::Row);
  std::array<RegionInfo, 2> regions;
  std::vector<RegionInfo> saved;
  Counts saved_steps{};
  Counts begun{};
  Counts ended{};
  Counts undone{};           // Had ended before the last restore that succeeded.
  Counts kept{};             // Began after the last restore, and were acknowledged.
  std::uint32_t period = 0;  // It is odd while a restore may write.
  std::string flaw;
};

// It steps and reads rows. One of them also restores the table, and now and then stops half-way.
class Trainer final : public SourceUser {
 public:
  Trainer(Stage& stage, std::size_t node, Model& model, std::uint64_t seed)
      : SourceUser(stage, stage.cluster.nodes[node], model.regions, seed), model_(model) {}

  Attachment& job() { return *job_; }
  Agent& agent() { return job_->agent(); }
  [[nodiscard]] bool is_idle() const { return task_ == Task::kNone; }

  bool restores = false;
  bool rests = false;
  std::uint64_t restored = 0;

 private:
  enum class Task : std::uint8_t {
    kNone,
    kStep,
    kReadRow,
    kReadState,
    kRestore,
    kEndRestore,
    kLost
  };

  void on_agent_lost(Nanos now) override {
    if (task_ == Task::kRestore) {
      cut_ = 0;
      strays_end_ = now + kStraysNs;
    } else if (task_ == Task::kStep) {
      task_ = Task::kLost;
      due_ = now + 2 * stage_.cluster.options.timing.lease_ns;
    } else if (task_ == Task::kReadRow || task_ == Task::kReadState) {
      task_ = Task::kNone;
    }
  }

  void act(Nanos now, Nanos clock) override {
    if (task_ == Task::kLost) return end_step(false);
    if (task_ == Task::kRestore) return go_on_restoring(now, clock);
    if (task_ == Task::kEndRestore && now >= strays_end_) return end_restore();
    if (task_ != Task::kNone || rests) return;
    row_ = random_.below(Model::kRows);
    period_ = model_.period;
    least_ = model_.kept[row_];
    undone_ = model_.undone[row_];
    if (restores && one_in(random_, 12)) {
      task_ = Task::kRestore;
      ++model_.period;
      model_.kept = {};
      ended_before_ = model_.ended;
      stops_at_ = one_in(random_, 3) ? now + spread(random_, kMillisecond, kSecond) : kNever;
    } else if (one_in(random_, 3)) {
      step(clock);
    } else {
      task_ = one_of(random_, {Task::kReadRow, Task::kReadState});
      job_->read(0, model_.place_of(row_, task_ == Task::kReadState).first, kSecond);
    }
  }

  void step(Nanos clock) {
    task_ = Task::kStep;
    ++model_.begun[row_];
    const auto [key, offset] = model_.place_of(row_, false);
    const Bytes gradient = std::as_bytes(std::span(StepLedger::kGradient));
    std::vector<std::byte> patch;
    append_patch(patch, key.block, offset, gradient,
                 patch_checksum(key, PatchOp::kStep, offset, gradient));
    const Section section{{.region = key.region,
                           .op = PatchOp::kStep,
                           .state = model_.regions[1].full_id(),
                           .terms = StepLedger::kTerms},
                          patch};
    const Nanos timeout_ns = spread(random_, 10 * kMillisecond, kSecond);
    batches_.write(*job_, {.deadline = clock + timeout_ns}, {&section, 1}, clock);
  }

  void end_step(bool has_succeeded) {
    task_ = Task::kNone;
    ++model_.ended[row_];
    if (has_succeeded && period_ == model_.period && period_ % 2 == 0) ++model_.kept[row_];
  }

  // As the library does.
  void go_on_restoring(Nanos now, Nanos clock) {
    if (!agent().map()) return;
    if (cut_ == 0) cut_ = begin_restore(stage_.cluster, *job_, model_.saved, sources_, clock);
    const std::uint32_t status = agent().snapshots().progress(cut_, clock).status;
    if (status == FF_PENDING && now < stops_at_) return;
    agent().snapshots().drop(std::exchange(cut_, 0));
    has_succeeded_ = status == FF_OK;
    ++stage_.marks[has_succeeded_ ? "restores" : status == FF_PENDING ? "stopped" : "failed tries"];
    if (status != FF_OK && status != FF_PENDING && status != FF_UNAVAILABLE) {
      model_.flaw = fmt::format("a restore gives status {}", status);
    }
    if (!has_succeeded_) strays_end_ = now + kStraysNs;
    if (has_succeeded_ || now >= stops_at_) task_ = Task::kEndRestore;
  }

  void end_restore() {
    task_ = Task::kNone;
    ++model_.period;
    if (!has_succeeded_) return;
    model_.undone = ended_before_;
    ++restored;
  }

  void complete(std::uint64_t /*token*/, ff_status status, Bytes data) override {
    due_ = node_.host().now() + spread(random_, kMicrosecond, stage_.habits.think_ns);
    if (task_ == Task::kStep) return end_step(status == FF_OK);
    const bool is_state = std::exchange(task_, Task::kNone) == Task::kReadState;
    if (status != FF_OK) return;
    const Bytes bytes = data.subspan(model_.place_of(row_, is_state).second);
    const std::uint32_t saved = model_.saved_steps[row_];
    const std::uint32_t least = saved + (period_ == model_.period ? least_ : 0);
    const std::uint32_t most = saved + model_.begun[row_] - undone_;
    const auto steps = is_state ? std::optional<std::uint32_t>(read_head<float>(bytes))
                                : StepLedger::steps_to(read_head<StepLedger::Row>(bytes), most);
    if (steps && *steps >= least && *steps <= most) return;
    model_.flaw = fmt::format("the {} of row {} has not had from {} to {} steps",
                              is_state ? "state" : "weight", row_, least, most);
  }

  Model& model_;
  Batches batches_;
  Task task_ = Task::kNone;
  std::uint32_t row_ = 0;
  std::uint32_t period_ = 0;  // These three are as when the task began.
  std::uint32_t least_ = 0;
  std::uint32_t undone_ = 0;
  Model::Counts ended_before_{};
  CutId cut_ = 0;
  Nanos stops_at_ = kNever;
  Nanos strays_end_ = 0;
  bool has_succeeded_ = false;
};

void run_restore_trial(std::uint64_t seed, Marks& marks) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  Random random(seed);
  Stage stage(draw_cluster(random), nullptr);
  Cluster& cluster = stage.cluster;
  stage.habits = {.think_ns = one_of<Nanos>(random, {5, 50}) * kMillisecond};
  stage.regions.push_back(stage.create_region(RegionKind::kShared));  // For faults to replace.
  Model model(stage, /*is_inline=*/one_in(random, 3));
  std::deque<Trainer> trainers;
  Trainer& first = trainers.emplace_back(stage, 0, model, random());
  cluster.world.run_until(cluster.world.now() + 300 * kMillisecond);
  first.rests = true;
  cluster.run_until([&] { return first.is_idle(); }, kMillisecond, 5 * kSecond);
  if (model.kept != model.begun) return;  // A straggler has failed a step.
  model.saved = take_sealed_copies(cluster, first.job(), model.regions);
  model.saved_steps = std::exchange(model.kept, {});
  model.undone = model.ended;
  first.rests = false;
  first.restores = true;
  for (auto count = random.below(3); count > 0; --count) {
    trainers.emplace_back(stage, random.below(cluster.nodes.size()), model, random());
  }
  Faults faults(stage, random());
  faults.run_for(4 * kSecond);
  faults.repair_all();
  const std::uint64_t wanted = first.restored + 2;
  EXPECT_TRUE(
      cluster.run_until([&] { return first.restored >= wanted; }, 10 * kMillisecond, 60 * kSecond));
  EXPECT_EQ(model.flaw, "");
  for (const auto& [name, times] : stage.marks) marks[name] += times;
}

void run_every_third(std::uint64_t first) {
  const char* more = std::getenv("RESTORE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seeds = more != nullptr ? std::stoull(more) : 90;
  Marks marks;
  for (std::uint64_t seed = first; seed <= seeds && !testing::Test::HasFailure(); seed += 3) {
    run_restore_trial(seed, marks);
  }
  for (const char* name : {"restores", "stopped", "failed tries"})
    EXPECT_GT(marks[name], 0) << name;
}

TEST(TableRestores, UndoEarlierStepsAndKeepLaterOnesUnderRandomFaults1) { run_every_third(1); }
TEST(TableRestores, UndoEarlierStepsAndKeepLaterOnesUnderRandomFaults2) { run_every_third(2); }
TEST(TableRestores, UndoEarlierStepsAndKeepLaterOnesUnderRandomFaults3) { run_every_third(3); }

// The snapshot has 1 in the table's only block of rows.
class RestoredBlock : public testing::Test {
 protected:
  RestoredBlock() {
    EXPECT_EQ(writer.write(1, {1}), FF_OK);
    saved = take_sealed_copies(cluster, restorer.attachment(), {&region, 1});
  }

  Agent& agent() { return restorer.attachment().agent(); }
  Host& host_of(std::size_t node) { return cluster.nodes[node].host(); }
  Host& primary() { return cluster.servers[cluster.map().shards[0].primary].host(); }
  Host& backup() { return cluster.servers[cluster.map().shards[0].backup].host(); }
  CutId begin() {
    return begin_restore(cluster, restorer.attachment(), saved, {&region, 1}, host_of(0).clock());
  }
  ff_status restore() {
    const CutId cut = begin();
    const ff_status status = await_cut(cluster, cluster.nodes[0], agent(), cut);
    agent().snapshots().drop(cut);
    return status;
  }
  void swap_copies() {
    const ServerId next = cluster.map().shards[0].backup;
    cluster.control.edit([](ClusterMap& map) {
      std::swap(map.shards[0].primary, map.shards[0].backup);
      map.shards[0].epoch = map.epoch;
    });
    ASSERT_TRUE(cluster.await([&] { return cluster.map().shards[0].primary == next; }));
    cluster.wait(20 * kMillisecond);
  }

  ScriptedCluster cluster{{.servers = 2, .nodes = 3, .shards = 1}};
  RegionInfo region = ScriptedJob::shared_region(cluster, 2);
  ScriptedJob restorer{cluster, 0, region};
  ScriptedJob writer{cluster, 1, region};
  ScriptedJob reader{cluster, 2, region};
  std::vector<RegionInfo> saved;
};

TEST_F(RestoredBlock, SharesTheSnapshotsFrameWhichItsNextWriteLeavesAlone) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(writer.add(1, 5), FF_OK);
    EXPECT_EQ(reader.read(1).row[0], 6);
    EXPECT_EQ(restore(), FF_OK);
    EXPECT_EQ(reader.read(1).row[0], 1);
  }
  for (ServerHost& host : cluster.servers) {
    EXPECT_EQ(host.server()->counters().whole_blocks_replicated, 0);
    EXPECT_EQ(host.server()->counters().corrupt_blocks, 0);
  }
}

TEST_F(RestoredBlock, LeavesEveryCacheThoughAnUnfinishedWriteHasGivenItTheRightBytes) {
  EXPECT_EQ(writer.write(1, {2}), FF_OK);
  EXPECT_EQ(reader.read(1).row[0], 2);
  host_of(2).stall(primary().id(), Lane::kDemand);
  writer.start_write({1}, {1});
  cluster.wait(kMillisecond);
  EXPECT_EQ(restore(), FF_OK);
  const auto read = reader.start_read(1);
  host_of(2).release(primary().id(), Lane::kDemand);
  EXPECT_EQ(reader.await(read).row[0], 1);
}

TEST_F(RestoredBlock, OutranksAnUnfinishedWriteAtAnEarlierPrimary) {
  Host& first = primary();
  Host& second = backup();
  second.stall(first.id(), Lane::kDemand);
  writer.timeout_ns = 10 * kMillisecond;
  EXPECT_EQ(writer.write(1, {2}), FF_WRITE_UNKNOWN);
  swap_copies();
  second.release(first.id(), Lane::kDemand);
  EXPECT_EQ(restore(), FF_OK);
  swap_copies();
  EXPECT_EQ(reader.read(1).row[0], 1);
}

TEST_F(RestoredBlock, OutranksAnUnfinishedWriteFromBeforeTheSnapshotEvenIfItIsUnwritten) {
  std::deque<ScriptedJob> trainers;
  for (const std::uint64_t value : {1, 0}) {
    region = ScriptedJob::shared_region(cluster, 2);
    ScriptedJob& trainer = trainers.emplace_back(cluster, 1, region);
    if (value != 0) {
      EXPECT_EQ(trainer.write(1, {value}), FF_OK);
    }
    EXPECT_EQ(trainer.read(0).status, FF_OK);
    Host& first = primary();
    Host& second = backup();
    second.stall(first.id(), Lane::kDemand);
    trainer.timeout_ns = 10 * kMillisecond;
    EXPECT_EQ(trainer.write(1, {2}), FF_WRITE_UNKNOWN);
    swap_copies();
    second.release(first.id(), Lane::kDemand);
    saved = take_sealed_copies(cluster, restorer.attachment(), {&region, 1});
    EXPECT_EQ(restore(), FF_OK);
    const ShardConfig shard = cluster.map().shards[0];
    const Block* block = cluster.servers[shard.primary].server()->store().find(0, {region.id, 1});
    EXPECT_TRUE(block != nullptr && block->epoch == shard.epoch) << value;
    swap_copies();
    trainer.timeout_ns = 10 * kSecond;
    EXPECT_EQ(trainer.read(1), (ScriptedJob::Answer{FF_OK, {value}}));
  }
}

TEST_F(RestoredBlock, TakesNoWriteWhoseProgramWasKilledAfterItsAgentHadAnswered) {
  const HostId node = host_of(1).id();
  primary().stall(node, Lane::kDemand);
  writer.start_write({1}, {5});
  EXPECT_EQ(reader.write(1, {2}), FF_OK);
  host_of(1).stall(primary().id(), Lane::kDemand);
  primary().release(node, Lane::kDemand);
  cluster.wait(kMillisecond);
  primary().stall(node, Lane::kDemand);
  host_of(1).release(primary().id(), Lane::kDemand);
  cluster.wait(kMillisecond);
  writer.is_killed = true;
  EXPECT_EQ(restore(), FF_OK);
  primary().release(node, Lane::kDemand);
  cluster.wait(kSecond);
  EXPECT_EQ(reader.read(1).row[0], 1);
}

TEST_F(RestoredBlock, TakesNoLateAddOfAProgramThatWasKilledBefore) {
  primary().stall(host_of(1).id(), Lane::kDemand);
  writer.start_add({1}, 5);
  cluster.wait(kMillisecond);
  writer.is_killed = true;
  EXPECT_EQ(restore(), FF_OK);
  primary().release(host_of(1).id(), Lane::kDemand);
  cluster.wait(kSecond);
  EXPECT_EQ(reader.read(1).row[0], 1);
}

TEST_F(RestoredBlock, IsNotWrittenOnceItsProgramHasStoppedAsking) {
  primary().stall(host_of(0).id(), Lane::kDemand);
  begin();
  cluster.wait(kStraysNs);
  EXPECT_EQ(writer.write(1, {2}), FF_OK);
  primary().release(host_of(0).id(), Lane::kDemand);
  cluster.wait(kSecond);
  EXPECT_EQ(reader.read(1).row[0], 2);
}

TEST_F(RestoredBlock, IsNotWrittenOnceANewCredentialIsInForce) {
  EXPECT_EQ(writer.write(1, {2}), FF_OK);
  agent().note_credential(restorer.attachment().job(), 0, host_of(0).clock());
  cluster.wait(kSecond);
  primary().stall(host_of(0).id(), Lane::kDemand);
  const Nanos began_at = cluster.world.now();
  begin();
  cluster.control.edit([](ClusterMap& map) {
    map.tenant_horizon = 2;
    map.losses = {{1, /*credentials=*/1}};
  });
  ASSERT_TRUE(cluster.await([&, epoch = cluster.map().epoch] {
    return cluster.control.host(0).clock() >= cluster.control.reach(epoch).in_force_at;
  }));
  EXPECT_GE(cluster.world.now() - began_at, kRestoreTermNs);
  primary().release(host_of(0).id(), Lane::kDemand);
  cluster.wait(kSecond);
  EXPECT_EQ(reader.read(1).row[0], 2);
}

TEST_F(RestoredBlock, ComesFromTheOtherCopyIfTheSnapshotsIsDamaged) {
  EXPECT_EQ(writer.write(1, {2}), FF_OK);
  flip_a_bit(cluster.servers[cluster.map().shards[0].primary], 0, {saved[0].id, 1}, 0);
  EXPECT_EQ(restore(), FF_OK);
  for (ServerHost& host : cluster.servers) {  // A read would have the block repaired.
    host.server()->for_each_block(0, [&](const BlockCopy& block) {
      EXPECT_TRUE(block.key.region != region.id || checksum(block.key, block.data) == block.crc);
    });
  }
  EXPECT_EQ(reader.read(1).row[0], 1);
}

}  // namespace
}  // namespace ff::sim
