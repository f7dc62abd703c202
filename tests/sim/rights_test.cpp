// A right is taken away while nodes, servers and controllers are paused or cut off from each other.
#include <gtest/gtest.h>

#include "protocol/permit.h"
#include "sim/batches.h"
#include "sim/library.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

constexpr TenantId kGuest = 2;
constexpr std::uint32_t kBlocks = 4;
constexpr Nanos kStepNs = 25 * kMillisecond;

enum class Loss : std::uint8_t { kGrant, kWriting, kCredential, kTenant, kRegions };

// A job on node 0, which tries every way to read and write.
class Guest : JobPort {
 public:
  struct Call {
    RegionId region = 0;
    bool is_write = false;
    Nanos began_at = 0;
    ff_status status = FF_PENDING;
    ShortBlock bytes{};
  };

  explicit Guest(Cluster& cluster)
      : cluster_(cluster),
        host_(cluster.nodes[0].host()),
        job_(cluster.nodes[0], kGuest, 64, FF_PREFETCH_OFF, *this) {
    job_.agent().note_credential(job_.job(), 0, host_.clock());
  }

  Attachment& job() { return job_; }

  // As the library does it, which needs no running agent.
  void hit(const RegionInfo& region, std::uint32_t block) {
    if (library_.peek(region, {block, 0, 8}).is_found()) read_piece(region, block, 0);
    if (!job_.leases().has_permit(host_.clock())) return;
    ShortBlock out;
    const auto sighting = job_.copy({region.id, block}, out);
    if (sighting && job_.confirm(*sighting, host_.clock())) {
      calls[begin(region.id, false)].status = FF_OK;
    }
  }
  const Call& read(RegionId region, std::uint32_t block) {
    job_.read(begin(region, false), {region, block}, timeout_ns);
    return calls.back();
  }
  void read_piece(const RegionInfo& region, std::uint64_t block, Nanos patience_ns) {
    Call& call = calls[begin(region.id, false)];
    const std::uint64_t place = CopyRows::place_of(call.bytes.data());
    library_.read(
        {{{&region, 0, kBlockBytes, 8, {&block, 1}, nullptr, place}},
         patience_ns,
         [&call](ff_status status, const RowReading& /*reading*/) { call.status = status; }});
  }
  void hint(const RegionInfo& region, std::uint32_t block) {
    job_.prefetch(std::array{BlockKey{region.id, block}}, PrefetchKind::kHint);
    library_.hint({&region, 0, kBlockBytes, 8, std::array<std::uint64_t, 1>{block}});
  }
  // Adds 1 to the first counter of block 0.
  const Call& add(RegionId region) {
    const std::uint64_t one = 1;
    const Bytes bytes = std::as_bytes(std::span(&one, 1));
    std::vector<std::byte> patches;
    append_patch(patches, 0, 0, bytes, patch_checksum({region, 0}, PatchOp::kAddInt64, 0, bytes));
    batches_.write(job_, {begin(region, true), {region, 0}, host_.clock() + timeout_ns},
                   PatchOp::kAddInt64, patches, host_.clock());
    return calls.back();
  }
  void write(RegionId region, std::uint32_t block) {
    job_.write(begin(region, true), {region, block}, ShortBlock{}, timeout_ns);
  }

  std::deque<Call> calls;
  Nanos timeout_ns = 10 * kSecond;

 private:
  std::uint64_t begin(RegionId region, bool is_write) {
    calls.push_back({region, is_write, cluster_.world.now()});
    return calls.size() - 1;
  }
  void complete(std::uint64_t token, ff_status status, Bytes /*data*/) override {
    calls[token].status = status;
  }

  Cluster& cluster_;
  Host& host_;
  Attachment job_;
  Batches batches_;
  Library library_{cluster_.nodes[0], job_};
};

// The catalog and the daemons' threads, around a guest that has been granted three regions.
class Scene {
 public:
  explicit Scene(const ClusterOptions& options) : cluster(options) {
    for (std::uint32_t block = 0; block < kBlocks; ++block) loader.write(block, {7});
    sealed.kind = RegionKind::kSealed;
    sealed.writable = false;
    sealed.sealed_epoch = cluster.map().epoch;
    for (RegionInfo* region : {&shared, &sealed, &kept}) region->grant = GrantSeen{0, true};
    own.kind = RegionKind::kPrivate;
    for (const RegionInfo* region : {&shared, &sealed, &kept, &own}) guest.job().open(*region);
  }

  // Of `shared` and `sealed`.
  void take_away(Loss loss) {
    loss_ = loss;
    if (loss == Loss::kRegions) {
      cluster.delete_region(shared.id);
      cluster.delete_region(sealed.id);
      deletion_.emplace(cluster.control, 0,
                        Concerns{.subjects = {shared.id, sealed.id}, .ends_handles = true});
    } else {
      cluster.control.edit([&](ClusterMap& map) {
        map.tenant_horizon = kGuest + 1;
        map.losses = {{1}, {kGuest, loss == Loss::kCredential, loss <= Loss::kWriting}};
        if (loss == Loss::kTenant) map.losses.pop_back();
      });
      epoch_ = cluster.map().epoch;
    }
  }
  [[nodiscard]] bool is_taken(RegionId region, bool is_write) const {
    if (loss_ == Loss::kCredential || loss_ == Loss::kTenant) return true;
    return (region == shared.id || region == sealed.id) && (is_write || loss_ != Loss::kWriting);
  }

  void wait(Nanos duration_ns) {
    for (const Nanos end = cluster.world.now() + duration_ns; cluster.world.now() < end;) {
      cluster.wait(std::min(kStepNs, end - cluster.world.now()));
      await_command();
      if (reaches_catalog && node().is_running()) reopen();
    }
  }
  ff_status outcome(const Guest::Call& call) {
    while (call.status == FF_PENDING) wait(kMillisecond);
    return call.status;
  }
  // How long until the command returns, or kNever if that takes a minute.
  Nanos time_command() {
    const Nanos began = cluster.world.now();
    while (!returned_at && cluster.world.now() < began + 60 * kSecond) wait(kStepNs);
    return returned_at ? *std::exchange(returned_at, std::nullopt) - began : kNever;
  }

  Host& node() { return cluster.nodes[0].host(); }
  void set_node_cut(std::initializer_list<ServerId> servers, bool is_cut) {
    for (std::size_t id = 0; id < cluster.control.size(); ++id) {
      set_cut(node(), cluster.control.host(id), is_cut);
    }
    for (const ServerId id : servers) set_cut(node(), cluster.servers[id].host(), is_cut);
    reaches_catalog = !is_cut;
  }

  // The highest that any server has of the counter that the guest adds to.
  [[nodiscard]] std::uint64_t counter() const {
    std::uint64_t most = 0;
    for (const ServerHost& host : cluster.servers) {
      if (host.server() == nullptr) continue;
      host.server()->for_each_block(0, [&](const BlockCopy& block) {
        std::uint64_t value = 0;
        std::memcpy(&value, block.data.data(), sizeof value);
        if (block.key == BlockKey{shared.id, 0}) most = std::max(most, value);
      });
    }
    return most;
  }

  ScriptedCluster cluster;
  RegionInfo shared = ScriptedJob::shared_region(cluster, kBlocks);
  RegionInfo sealed = ScriptedJob::shared_region(cluster, kBlocks);
  RegionInfo kept = ScriptedJob::shared_region(cluster, kBlocks);
  RegionInfo own = ScriptedJob::shared_region(cluster, kBlocks);
  ScriptedJob loader{cluster, 1, sealed};
  Guest guest{cluster};
  bool reaches_catalog = true;
  std::optional<Nanos> returned_at;
  std::uint64_t counter_at_return = 0;

 private:
  bool is_map_in_force() {
    const Host& host = cluster.control.host(0);
    if (epoch_ == 0 || !host.is_running()) return false;
    in_force_at_ = std::min(in_force_at_, cluster.control.reach(epoch_).in_force_at);
    return host.clock() >= in_force_at_;
  }
  void await_command() {
    if (!(deletion_ ? deletion_->has_returned() : is_map_in_force())) return;
    deletion_.reset();
    returned_at = cluster.world.now();
    counter_at_return = counter();
    epoch_ = 0;
    in_force_at_ = kNever;
  }
  void reopen() {
    Agent& agent = guest.job().agent();
    for (const Suspension& each : agent.suspensions()) {
      const auto id = static_cast<RegionId>(each.region);
      agent.end_suspension(each, is_taken(id, false) ? FF_DENIED : FF_OK,
                           {.id = id, .grant = GrantSeen{1, !is_taken(id, true)}}, node().clock());
    }
  }

  Loss loss_ = Loss::kGrant;
  Epoch epoch_ = 0;
  std::optional<ControlPlane::Command> deletion_;
  Nanos in_force_at_ = kNever;
};

class Trial {
 public:
  explicit Trial(std::uint64_t seed)
      : random_(seed),
        scene_({.world = {.seed = seed, .jitter_ns = 200 * kMicrosecond},
                .servers = random_.between(2, 5),
                .spare_servers = 2,
                .controllers = 2,
                .shards = 1,
                .max_drift_ppm = 10'000}) {}

  void run() {
    ScriptedCluster& cluster = scene_.cluster;
    work(static_cast<Nanos>(random_.below(kSecond)));
    const bool is_cut = !one_in(random_, 5);
    if (is_cut) split();
    change_servers();
    work(static_cast<Nanos>(one_in(random_, 8) ? 40 * kSecond : random_.below(2 * kSecond)));
    const auto loss = static_cast<Loss>(random_.below(5));
    scene_.take_away(loss);
    for (int round = 0; round < 3; ++round) {
      work(static_cast<Nanos>(random_.below(6 * kSecond)));
      if (one_in(random_, 3)) heal_one();
      if (one_in(random_, 3)) scene_.node().set_paused(!scene_.node().is_paused());
    }
    scene_.node().set_paused(false);
    work(kSecond);
    while (!cuts_.empty()) heal_one();
    for (std::size_t id = 0; id < cluster.control.size(); ++id) {
      cluster.control.host(id).set_paused(false);
    }
    scene_.reaches_catalog = true;
    work(3 * kSecond);
    ASSERT_TRUE(scene_.returned_at);
    check_calls(*scene_.returned_at);
    const ff_status refusal = loss == Loss::kRegions   ? FF_NOT_FOUND
                              : loss == Loss::kWriting ? FF_READ_ONLY
                                                       : FF_DENIED;
    EXPECT_EQ(scene_.outcome(scene_.guest.add(scene_.shared.id)), refusal);
    EXPECT_EQ(scene_.outcome(scene_.guest.add(scene_.kept.id)),
              scene_.is_taken(scene_.kept.id, true) ? FF_DENIED : FF_OK);
  }

 private:
  void check_calls(Nanos returned_at) const {
    for (const Guest::Call& call : scene_.guest.calls) {
      ASSERT_FALSE(call.status == FF_OK && call.began_at >= returned_at &&
                   scene_.is_taken(call.region, call.is_write))
          << "a call began " << call.began_at - returned_at << " ns after the command returned";
    }
    ASSERT_FALSE(has_late_write_) << "a write was applied after the command returned";
  }

  void work(Nanos duration_ns) {
    Guest& guest = scene_.guest;
    for (const Nanos end = scene_.cluster.world.now() + duration_ns;
         scene_.cluster.world.now() < end;) {
      const RegionInfo& region = *one_of(random_, {&scene_.shared, &scene_.sealed, &scene_.kept});
      const auto block = static_cast<std::uint32_t>(random_.below(kBlocks));
      guest.hit(region, block);
      if (scene_.node().is_running()) {
        guest.timeout_ns = one_of(random_, {kSecond / 10, kSecond, 10 * kSecond});
        if (one_in(random_, 2)) guest.read(region.id, block);
        if (one_in(random_, 3)) guest.read_piece(region, block, guest.timeout_ns);
        if (one_in(random_, 3)) guest.hint(region, block);
        if (one_in(random_, 3)) guest.add(scene_.shared.id);
        if (one_in(random_, 3) && block != 0) guest.write(scene_.shared.id, block);
      }
      scene_.wait(static_cast<Nanos>(random_.below(4 * kStepNs)) + 1);
      has_late_write_ |= scene_.returned_at && scene_.counter() > scene_.counter_at_return;
    }
    guest.timeout_ns = 10 * kSecond;
  }

  // The first controller takes the command. The node is on the other side, with some of the rest.
  void split() {
    ScriptedCluster& cluster = scene_.cluster;
    std::vector<Host*> near{&cluster.control.host(0), &cluster.nodes[1].host()};
    std::vector<Host*> far{&scene_.node()};
    const ShardConfig& shard = cluster.map().shards[0];
    const bool has_both_copies = one_in(random_, 2);
    for (std::size_t id = 0; id < cluster.servers.size(); ++id) {
      const bool is_far = has_both_copies ? shard.has_role(static_cast<ServerId>(id))
                                          : id < cluster.options.servers && one_in(random_, 3);
      if (!is_far && one_in(random_, 6)) continue;  // It reaches both sides.
      (is_far ? far : near).push_back(&cluster.servers[id].host());
    }
    near.push_back(&cluster.control.host(1));
    if (one_in(random_, 2)) {
      far.push_back(near.back());
      near.pop_back();
      cluster.control.cut_from_store(1, true);
    }
    for (Host* one : near) {
      for (Host* other : far) set_cut(*cuts_.emplace_back(one, other).first, *other, true);
    }
    scene_.reaches_catalog = false;
  }
  void heal_one() {
    if (cuts_.empty()) return;
    std::swap(cuts_[random_.below(cuts_.size())], cuts_.back());
    set_cut(*cuts_.back().first, *cuts_.back().second, false);
    cuts_.pop_back();
    if (cuts_.empty()) scene_.cluster.control.cut_from_store(1, false);
  }
  void change_servers() {
    ScriptedCluster& cluster = scene_.cluster;
    if (!one_in(random_, 2)) return;
    for (std::size_t id = cluster.options.servers; id < cluster.servers.size(); ++id) {
      cluster.servers[id].start(nullptr);
    }
    work(kSecond);
    for (auto count = random_.below(3); count > 0; --count) {
      const std::size_t id = random_.below(cluster.options.servers);
      cluster.control.edit([&](ClusterMap& map) { map.servers[id].draining = true; });
    }
  }

  Random random_;
  Scene scene_;
  std::vector<std::pair<Host*, Host*>> cuts_;
  bool has_late_write_ = false;
};

// In parts, since each takes a minute under TSan.
void try_25_seeds(std::uint64_t first) {
  for (std::uint64_t seed = first; seed < first + 25 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Trial(seed).run();
  }
}

TEST(Rights, NothingIsServedOnceItsCommandHasReturned) { try_25_seeds(1); }
TEST(Rights, NothingIsServedOnceItsCommandHasReturnedFromSeed26) { try_25_seeds(26); }
TEST(Rights, NothingIsServedOnceItsCommandHasReturnedFromSeed51) { try_25_seeds(51); }
TEST(Rights, NothingIsServedOnceItsCommandHasReturnedFromSeed76) { try_25_seeds(76); }

TEST(Rights, ReadsAndWritesGoOnWithMostOfTheServersAndNoController) {
  Scene scene({.servers = 3, .shards = 1});
  scene.cluster.control.host(0).stop(true);
  for (ServerId id = 0; id < 3; ++id) {
    if (!scene.cluster.map().shards[0].has_role(id)) scene.cluster.servers[id].stop(true);
  }
  scene.wait(3 * kPermitNs);
  EXPECT_EQ(scene.outcome(scene.guest.read(scene.sealed.id, 0)), FF_OK);
  EXPECT_EQ(scene.outcome(scene.guest.add(scene.shared.id)), FF_OK);
}

TEST(Rights, WithFewerNothingIsServed) {
  Scene scene({.servers = 5, .shards = 1});
  scene.cluster.control.set_store_down(true);
  for (ServerId id = 0; id < 5; ++id) {
    if (!scene.cluster.map().shards[0].has_role(id)) scene.cluster.servers[id].stop(true);
  }
  scene.wait(kPermitNs - kSecond);
  EXPECT_EQ(scene.outcome(scene.guest.read(scene.sealed.id, 0)), FF_OK);
  scene.wait(kSecond);
  EXPECT_EQ(scene.outcome(scene.guest.read(scene.sealed.id, 0)), FF_TIMEOUT);
  EXPECT_EQ(scene.outcome(scene.guest.add(scene.shared.id)), FF_TIMEOUT);
  EXPECT_EQ(scene.outcome(scene.guest.add(scene.own.id)), FF_TIMEOUT);

  const Guest::Call& waiting = scene.guest.read(scene.sealed.id, 0);
  scene.cluster.control.set_store_down(false);
  EXPECT_EQ(scene.outcome(waiting), FF_OK) << "a controller is enough";
}

TEST(Rights, ANodeThatIsCutOffWithBothCopiesServesNoPrivateRegionOfARemovedTenant) {
  Scene scene({.servers = 5, .shards = 1});
  ScriptedCluster& cluster = scene.cluster;
  ASSERT_EQ(scene.outcome(scene.guest.add(scene.own.id)), FF_OK);
  const std::set<Host*> inside{&scene.node(),
                               &cluster.servers[cluster.map().shards[0].primary].host(),
                               &cluster.servers[cluster.map().shards[0].backup].host()};
  for (const auto& outer : cluster.world.hosts()) {
    for (Host* inner : inside) {
      if (!inside.contains(outer.get())) set_cut(*inner, *outer, true);
    }
  }
  scene.take_away(Loss::kTenant);
  ASSERT_NE(scene.time_command(), kNever);
  EXPECT_EQ(scene.outcome(scene.guest.read(scene.own.id, 0)), FF_TIMEOUT);
  EXPECT_EQ(scene.outcome(scene.guest.add(scene.own.id)), FF_TIMEOUT);
}

TEST(Rights, ALostGrantHoldsUpOnlyWhatWasGrantedToItsTenant) {
  Scene scene({.shards = 1});
  RegionInfo lent = ScriptedJob::shared_region(scene.cluster, 1);
  lent.grant = GrantSeen{0, true};
  ScriptedJob other(scene.cluster, 0, lent);
  scene.set_node_cut({}, true);
  scene.take_away(Loss::kGrant);
  scene.wait(kSecond);
  EXPECT_EQ(other.write(0, {1}), FF_OK);
  EXPECT_EQ(scene.outcome(scene.guest.add(scene.own.id)), FF_OK);
  const Guest::Call& write = scene.guest.add(scene.kept.id);
  const Guest::Call& revoked = scene.guest.add(scene.shared.id);
  scene.wait(kSecond);
  EXPECT_EQ(write.status, FF_PENDING);
  scene.set_node_cut({}, false);
  EXPECT_EQ(scene.outcome(write), FF_OK);
  EXPECT_EQ(scene.outcome(revoked), FF_DENIED);
}

TEST(Rights, ASuspendedHandleHasNoHits) {
  Scene scene({.shards = 1});
  Guest& guest = scene.guest;
  guest.read(scene.sealed.id, 0);
  guest.hint(scene.sealed, 1);
  scene.wait(kSecond);
  const auto count_hits = [&] {
    const std::size_t before = guest.calls.size();
    for (const std::uint32_t block : {0, 1}) guest.hit(scene.sealed, block);
    return guest.calls.size() - before;
  };
  ASSERT_EQ(count_hits(), 2);
  scene.reaches_catalog = false;
  scene.take_away(Loss::kGrant);
  ASSERT_LT(scene.time_command(), kSecond);
  EXPECT_EQ(count_hits(), 0);
}

TEST(Rights, AnOpeningThatTheMapHasOvertakenGivesNothing) {
  Scene scene({.shards = 1});
  scene.take_away(Loss::kGrant);
  EXPECT_LT(scene.time_command(), kSecond);
  ASSERT_EQ(scene.outcome(scene.guest.add(scene.shared.id)), FF_DENIED);
  scene.guest.job().open(scene.shared);
  EXPECT_EQ(scene.outcome(scene.guest.add(scene.shared.id)), FF_DENIED);
}

TEST(Rights, ARefusalThatANewGrantHasOvertakenTakesNothing) {
  Scene scene({.shards = 1});
  scene.reaches_catalog = false;
  scene.take_away(Loss::kGrant);
  scene.wait(kSecond);
  Agent& agent = scene.guest.job().agent();
  const std::vector<Suspension> asked = agent.suspensions();
  scene.shared.grant = GrantSeen{1, true};
  scene.guest.job().open(scene.shared);
  for (const Suspension& each : asked)
    agent.end_suspension(each, FF_DENIED, {}, scene.node().clock());
  EXPECT_EQ(scene.outcome(scene.guest.add(scene.shared.id)), FF_OK);
}

TEST(Rights, ANodeConfirmsOnlyOnceItsWritesCanNoLongerLand) {
  Scene scene({.shards = 1});
  scene.wait(kSecond);
  Host& primary = scene.cluster.servers[scene.cluster.map().shards[0].primary].host();
  primary.stall(scene.node().id(), Lane::kDemand);
  scene.guest.add(scene.shared.id);
  scene.take_away(Loss::kGrant);
  ASSERT_LT(scene.time_command(), 2 * kSecond);
  primary.release(scene.node().id(), Lane::kDemand);
  scene.wait(kSecond);
  EXPECT_EQ(scene.counter(), 0);
}

TEST(Rights, ANodeConfirmsOnlyOnceTheWritesOfAClosedRegionCanNoLongerLand) {
  Scene scene({.shards = 1});
  scene.wait(kSecond);
  ASSERT_EQ(scene.outcome(scene.guest.add(scene.shared.id)), FF_OK);
  Host& primary = scene.cluster.servers[scene.cluster.map().shards[0].primary].host();
  primary.stall(scene.node().id(), Lane::kDemand);
  primary.stall(scene.node().id(), Lane::kBulk);
  // Beside so many writes it takes the bulk lane, and the notice of its end doesn't.
  for (int count = 0; count < 8; ++count) scene.guest.write(scene.own.id, 1);
  scene.guest.write(scene.shared.id, 0);
  Attachment& job = scene.guest.job();
  job.agent().close(job.job(), scene.shared.id, scene.node().clock());
  scene.take_away(Loss::kGrant);
  ASSERT_LT(scene.time_command(), 2 * kSecond);
  primary.release(scene.node().id(), Lane::kBulk);
  scene.wait(kSecond);
  EXPECT_EQ(scene.counter(), 1);
}

TEST(Rights, ASnapshotEndsWithItsRight) {
  for (const Loss loss : {Loss::kGrant, Loss::kCredential, Loss::kRegions}) {
    Scene scene({.shards = 1});
    scene.wait(kSecond);
    Attachment& job = scene.guest.job();
    Snapshots& snapshots = job.agent().snapshots();
    const CutId cut = snapshots.mark(job.job(), {scene.shared.id}, std::array<ShardId, 1>{},
                                     scene.node().clock());
    scene.wait(kSecond);
    ASSERT_EQ(snapshots.progress(cut, scene.node().clock()).status, FF_OK);
    scene.take_away(loss);
    ASSERT_LT(scene.time_command(), kSecond);
    EXPECT_EQ(snapshots.progress(cut, scene.node().clock()).status, FF_UNAVAILABLE);
  }
}

// The node and both copies go on with their leases, as a minority.
TEST(Rights, AWriteThatIsHeldUpEndsWithItsPermit) {
  Scene scene({.servers = 5, .shards = 1});
  ScriptedCluster& cluster = scene.cluster;
  const ShardConfig shard = cluster.map().shards[0];
  scene.wait(kSecond);
  scene.set_node_cut({}, true);
  for (ServerId id = 0; id < 5; ++id) {
    set_cut(cluster.servers[id].host(), shard.has_role(id) ? cluster.control.host(0) : scene.node(),
            true);
  }
  Host& primary = cluster.servers[shard.primary].host();
  primary.stall(scene.node().id(), Lane::kBulk);
  // Beside so many of the tenant's writes, the next takes the bulk lane.
  for (int count = 0; count < 8; ++count) scene.guest.write(scene.own.id, 1);
  scene.guest.write(scene.shared.id, 1);
  scene.take_away(Loss::kGrant);
  ASSERT_LT(scene.time_command(), 6 * kSecond);
  primary.release(scene.node().id(), Lane::kBulk);
  EXPECT_EQ(scene.outcome(scene.guest.calls[7]), FF_TIMEOUT);
  EXPECT_EQ(scene.outcome(scene.guest.calls[8]), FF_TIMEOUT);
}

TEST(Rights, ANodeThatIsGoneIsWaitedForOnlyAtFirst) {
  Scene scene({.shards = 1});
  scene.set_node_cut({0, 1, 2}, true);
  scene.take_away(Loss::kGrant);
  EXPECT_GE(scene.time_command(), kPermitNs);
  scene.wait(Enforcement::kAbsentAfterNs + kSecond);
  scene.take_away(Loss::kRegions);
  EXPECT_LT(scene.time_command(), kSecond);

  scene.set_node_cut({0, 1, 2}, false);
  EXPECT_EQ(scene.outcome(scene.guest.add(scene.kept.id)), FF_OK);
}

// The controller can't tell the server's silence from a partition that has the node on its side.
TEST(Rights, AnAbsentNodeGetsNoPermitFromServersThatOnlyItReaches) {
  Scene scene({.shards = 1});
  scene.set_node_cut({0, 1, 2}, true);
  scene.wait(Enforcement::kAbsentAfterNs + 2 * kPermitNs);
  for (ServerHost& server : scene.cluster.servers) {
    set_cut(server.host(), scene.cluster.control.host(0), true);
    set_cut(server.host(), scene.node(), false);
  }
  scene.take_away(Loss::kGrant);
  ASSERT_LT(scene.time_command(), kSecond);
  EXPECT_EQ(scene.outcome(scene.guest.read(scene.sealed.id, 0)), FF_TIMEOUT);
}

TEST(Rights, ANodeThatOnlyTheServersHearIsNeverAbsent) {
  Scene scene({.shards = 1});
  for (const RegionInfo* region : {&scene.shared, &scene.kept, &scene.own}) {
    scene.guest.job().agent().close(scene.guest.job().job(), region->id, scene.node().clock());
  }
  scene.set_node_cut({}, true);
  const Epoch before = scene.cluster.map().epoch;
  scene.wait(3 * Enforcement::kAbsentAfterNs);
  EXPECT_EQ(scene.cluster.map().epoch, before);
  EXPECT_EQ(scene.outcome(scene.guest.read(scene.sealed.id, 0)), FF_OK);
}

// The second agent would confirm maps for the node from the end of its wait.
TEST(Takeovers, EndTheFirstAgentsPermitWhicheverServersAreCutOffWithIt) {
  for (ServerId far = 0; far <= 3; ++far) {
    Scene scene({.servers = 3, .shards = 1});
    ScriptedCluster& cluster = scene.cluster;
    const auto set_split = [&](bool is_cut) {
      if (far != 0) scene.set_node_cut({}, is_cut);
      for (ServerId id = 0; id < far; ++id) {
        set_cut(cluster.servers[id].host(), cluster.control.host(0), is_cut);
        for (ServerId near = far; near < 3; ++near) {
          set_cut(cluster.servers[near].host(), cluster.servers[id].host(), is_cut);
          set_cut(cluster.servers[near].host(), scene.node(), is_cut);
        }
        set_cut(cluster.servers[id].host(), cluster.nodes[1].host(), is_cut);
      }
    };
    set_split(true);
    const Takeover takeover{0, cluster.nodes[0].options().incarnation + 1};
    cluster.control.edit([&](ClusterMap& map) { map.takeovers = {takeover}; });
    const auto may_begin_wait = [&, epoch = cluster.map().epoch] {
      return cluster.control.lagging_voters(epoch).empty();
    };
    if (far >= 2) {
      scene.wait(2 * kPermitNs);
      EXPECT_FALSE(may_begin_wait());
      set_split(false);
    }
    ASSERT_TRUE(cluster.await(may_begin_wait));
    scene.wait(kPermitNs);
    EXPECT_FALSE(cluster.nodes[0].agent()->has_permit(scene.node().clock())) << far;
    EXPECT_EQ(cluster.nodes[0].agent()->is_ousted(), far != 1);
  }
}

// The old processes are most of the voters that the node knows of.
TEST(Rights, ServersThatWereReplacedElsewhereCountUntilEveryNodeHasHeard) {
  Scene scene({.servers = 3, .shards = 1});
  ScriptedCluster& cluster = scene.cluster;
  scene.set_node_cut({0}, true);
  std::deque<ServerHost> old;
  for (const ServerId id : {1, 2}) {
    for (Host* other :
         {&cluster.control.host(0), &cluster.servers[0].host(), &cluster.nodes[1].host()}) {
      set_cut(cluster.servers[id].host(), *other, true);
    }
    old.push_back(cluster.move_server(id, /*takes_address=*/true));
    cluster.servers[id].start(nullptr);
  }
  for (const ServerId id : {1, 2})
    ASSERT_TRUE(cluster.await([&] { return cluster.servers[id].server()->is_member(); }));
  scene.take_away(Loss::kGrant);
  EXPECT_EQ(scene.time_command(), kNever);
  scene.set_node_cut({0}, false);
  EXPECT_LT(scene.time_command(), kSecond);
  scene.wait(kSecond);
  EXPECT_TRUE(cluster.map().past_voters.empty());
}

}  // namespace
}  // namespace ff::sim
