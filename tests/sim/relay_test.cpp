// Crowds on one server's sealed region, in simulated time.
#include <gtest/gtest.h>

#include "base/random.h"
#include "sim/replay/costs.h"
#include "sim/replay/data.h"
#include "workload/content.h"

namespace ff::sim {
namespace {

constexpr Nanos kTimeoutNs = 10 * kSecond;
constexpr std::size_t kServers = 24;
constexpr std::size_t kNodes = 120;
constexpr std::uint32_t kRelayedBlocks = 256;
constexpr RegionId kRegion = 1;

// Reads a range of blocks, one at a time.
struct Scanner : JobPort {
  Scanner(NodeHost& node, TenantId tenant)
      : host(node.host()), job(node, tenant, 4 * kRelayedBlocks, FF_PREFETCH_OFF, *this) {}

  void complete(std::uint64_t token, ff_status status, Bytes data) override {
    const BlockKey key{kRegion, static_cast<std::uint32_t>(token)};
    EXPECT_TRUE(status != FF_OK || version_of(data, key) == 0) << key.block;
    last_status = status;
    errors += status == FF_OK ? 0 : 1;
    waits_ns.push_back(host.now() - std::exchange(asked_at, kNever));
  }
  // True once it has read them all.
  bool step() {
    if (asked_at == kNever && next < end) {
      asked_at = host.now();
      ++next;
      job.read(next - 1, {kRegion, next - 1}, kTimeoutNs);
    }
    return asked_at == kNever && next == end;
  }
  void hint() {
    std::vector<BlockKey> keys;
    for (std::uint32_t block = next; block < end; ++block) keys.push_back({kRegion, block});
    job.prefetch(keys, PrefetchKind::kHint);
  }

  Host& host;
  Attachment job;
  std::uint32_t next = 0;
  std::uint32_t end = kRelayedBlocks;
  Nanos asked_at = kNever;
  std::vector<Nanos> waits_ns;
  ff_status last_status = FF_OK;
  int errors = 0;
};

class Relays : public testing::Test {
 protected:
  struct Setup {
    std::size_t nodes = kNodes;
    std::size_t servers = kServers;
    std::uint64_t blocks = kRelayedBlocks;
    bool sealed = true;
    bool is_one_tenant = false;
  };

  void start(const Setup& setup) {
    cluster_.emplace(ClusterOptions{.world = {.delay_ns = 10 * kMicrosecond + kStackNs},
                                    .servers = setup.servers,
                                    .nodes = setup.nodes});
    region_ = load_regions(*cluster_, {{"hot", setup.blocks, setup.sealed, 0}}).front();
    for (NodeHost& node : cluster_->nodes) {
      scanners_.emplace_back(node, setup.is_one_tenant ? 1 : 1 + node.options().id)
          .job.open(region_);
    }
    wait(10 * kMillisecond);
  }

  void wait(Nanos duration_ns) { cluster_->world.run_until(cluster_->world.now() + duration_ns); }
  void hint() {
    for (Scanner& scanner : scanners_) scanner.hint();
  }
  // Returns how long it took, or the limit.
  Nanos scan(Nanos limit_ns = kTimeoutNs) {
    const Nanos began = cluster_->world.now();
    cluster_->run_until(
        [&] {
          return std::ranges::count_if(scanners_, [](auto& each) { return !each.step(); }) == 0;
        },
        2 * kMicrosecond, limit_ns);
    return cluster_->world.now() - began;
  }
  // Each node reads one block of the first extent, from this one on.
  void scatter(std::uint32_t first) {
    Random random(1);
    for (Scanner& scanner : scanners_) {
      scanner.next = first + static_cast<std::uint32_t>(random.below(kExtentBlocks - first));
      scanner.end = scanner.next + 1;
    }
    scan();
  }

  template <typename Count>
  std::uint64_t total(Count count) const {
    std::uint64_t sum = 0;
    for (const ServerHost& host : cluster_->servers) {
      if (host.server() != nullptr) sum += std::invoke(count, host.server()->counters());
    }
    return sum;
  }
  [[nodiscard]] int errors() const {
    int sum = 0;
    for (const Scanner& scanner : scanners_) sum += scanner.errors;
    return sum;
  }
  [[nodiscard]] std::size_t reads_over(Nanos limit_ns) const {
    std::size_t sum = 0;
    for (const Scanner& scanner : scanners_) {
      sum += std::ranges::count_if(scanner.waits_ns, [&](Nanos ns) { return ns > limit_ns; });
    }
    return sum;
  }
  // A server that has no copy of the block, and passes it on to other relays.
  [[nodiscard]] ServerId inner_relay(std::uint32_t from_block) const {
    RelayTree tree;
    tree.on_map(cluster_->map());
    for (std::uint32_t block = from_block;; block += kStripeBlocks) {
      const ShardId shard = region_.shard_of(block, cluster_->map().shards.size());
      const ShardConfig& config = cluster_->map().shards[shard];
      const ServerId relay = tree.server_at({kRegion, block}, 1, config.primary);
      if (!config.is_full_copy(relay)) return relay;
    }
  }

  // What the scans need of two links.
  static constexpr Nanos kTwoLinksNs = kNodes * kRelayedBlocks * kBlockBytes * 8 / 25 / 2;
  std::optional<Cluster> cluster_;
  RegionInfo region_;
  std::deque<Scanner> scanners_;
};

TEST_F(Relays, ACrowdIsNotHeldToItsCopiesLinksAndSeldomWaitsLong) {
  start({});
  hint();
  EXPECT_LT(scan(), kTwoLinksNs / 4);
  EXPECT_EQ(errors(), 0);
  EXPECT_LT(reads_over(100 * kMicrosecond), 4 * kNodes);
}

TEST_F(Relays, OneTenantsCrowdIsRelayedToo) {
  start({.is_one_tenant = true});
  hint();
  EXPECT_LT(scan(), kTwoLinksNs / 3);
  EXPECT_EQ(errors(), 0);
}

TEST_F(Relays, ACrowdThatDoesNotPrefetchIsRelayedToo) {
  start({});
  EXPECT_LT(scan(), kTwoLinksNs * 3 / 4);
  EXPECT_EQ(errors(), 0);
  EXPECT_LT(total(&ServerCounters::relay_fetches), total(&ServerCounters::relay_answers) / 4);
}

TEST_F(Relays, ACrowdThatIsScatteredOverAnExtentWaitsThreeRoundTrips) {
  constexpr std::size_t kReaders = 250;
  start({.nodes = kReaders, .servers = 60});
  scatter(0);
  EXPECT_EQ(errors(), 0);
  EXPECT_LT(reads_over(110 * kMicrosecond), kReaders / 20);
  EXPECT_LE(total(&ServerCounters::relay_fetches), kExtentBlocks);
}

TEST_F(Relays, AScatteredCrowdThatFallsIntoStepLeavesItsSpot) {
  constexpr std::size_t kReaders = 250;
  start({.nodes = kReaders, .servers = 60});
  scatter(1);
  for (Scanner& scanner : scanners_) {
    scanner.next = 0;
    scanner.end = 1;
  }
  // One link would need 290 us for those that were sent away.
  EXPECT_LT(scan(), 200 * kMicrosecond);
  EXPECT_EQ(errors(), 0);
}

TEST_F(Relays, ALongScanStaysWithTheRelays) {
  constexpr std::uint32_t kLongBlocks = 8 * kRelayedBlocks;
  constexpr std::size_t kScanners = 60;
  start({.nodes = kScanners, .blocks = kLongBlocks});
  hint();
  scan();
  const auto from_primary = [&] {
    std::uint64_t blocks = 0;
    for (const auto& [id, sent] : cluster_->servers[0].server()->counters().tenants) {
      blocks += blocks_worth(sent.demand_bytes + sent.prefetch_bytes);
    }
    return blocks;
  };
  const std::uint64_t before = from_primary();
  // One after another, so that no extent looks crowded.
  for (Scanner& scanner : scanners_) {
    while (scanner.end < kLongBlocks) {
      scanner.end += kRelayedBlocks;
      scanner.hint();
      scan();
    }
  }
  EXPECT_EQ(errors(), 0);
  EXPECT_LT(from_primary() - before, kScanners * kLongBlocks / 10);
}

TEST_F(Relays, ALoneReaderWaitsOnlyOnceForASilentRelay) {
  start({});
  cluster_->servers[inner_relay(kRelayedBlocks / 4)].host().set_paused(true);
  hint();
  wait(3 * kMillisecond);
  for (Scanner& scanner : scanners_) scanner.end = 0;
  // One whose prefetches hang, whichever copy placed it.
  const auto stuck = std::ranges::find_if(
      scanners_, [](Scanner& each) { return each.job.job().prefetches_in_flight != 0; });
  ASSERT_NE(stuck, scanners_.end());
  stuck->end = kRelayedBlocks;
  scan();
  EXPECT_EQ(errors(), 0);
  EXPECT_LE(reads_over(kMillisecond), 1);
}

TEST_F(Relays, AReaderIsNotSentAwayFromAShortLine) {
  start({.nodes = 22});
  // Out of step, they nearly fill the link, and never line up.
  for (Scanner& scanner : scanners_) {
    scanner.step();
    wait(1400);
  }
  scan();
  EXPECT_EQ(total(&ServerCounters::sent_to_relays), 0);
}

// A writable region has no relays, so the whole crowd shares one link, with hints or without.
TEST_F(Relays, AreNotNeededForACrowdsHintsToKeepItsP99) {
  const auto p99_ns = [&](bool hints) {
    scanners_.clear();
    start({.sealed = false});
    wait(kSecond);
    if (hints) hint();
    const Nanos took_ns = scan();
    std::vector<Nanos> waits_ns;
    for (const Scanner& scanner : scanners_) {
      std::ranges::copy_if(scanner.waits_ns, std::back_inserter(waits_ns),
                           [](Nanos ns) { return ns > 10 * kMicrosecond; });
    }
    std::ranges::sort(waits_ns);
    const auto offered = [](const ServerCounters& counters) {
      return counters.tenants.contains(1) ? counters.tenants.at(1).offered_bytes : 0;
    };
    EXPECT_EQ(total(offered) > 0, hints);
    const Nanos p99 = waits_ns.at(waits_ns.size() * 99 / 100);
    fmt::print("{} reads waited: p99 {} us, longest {} us, in {} us\n", waits_ns.size(),
               p99 / kMicrosecond, waits_ns.back() / kMicrosecond, took_ns / kMicrosecond);
    return p99;
  };
  const Nanos off_ns = p99_ns(false);
  EXPECT_LE(2 * p99_ns(true), 3 * off_ns);
}

TEST_F(Relays, AFewNodesAreNoCrowd) {
  start({.nodes = 12});
  hint();
  scan();
  EXPECT_EQ(total(&ServerCounters::sent_to_relays), 0);
}

// Half of them begin at each copy.
TEST_F(Relays, TwentyAreOne) {
  start({.nodes = 20});
  hint();
  scan();
  EXPECT_GT(total(&ServerCounters::sent_to_relays), 0);
}

TEST_F(Relays, ManyNodesThatReadDifferentExtentsAreNoCrowd) {
  start({.blocks = kNodes * kExtentBlocks});
  std::uint32_t block = 0;
  for (Scanner& scanner : scanners_)
    scanner.next = std::exchange(block, scanner.end = block + kExtentBlocks);
  hint();
  scan();
  EXPECT_EQ(total(&ServerCounters::sent_to_relays), 0);
}

TEST_F(Relays, AWritableRegionIsNeverRelayed) {
  start({.nodes = 40, .sealed = false});
  hint();
  scan();
  EXPECT_EQ(errors(), 0);
  EXPECT_EQ(total(&ServerCounters::sent_to_relays), 0);
}

TEST_F(Relays, OneTenantsGuessesArePrefetchesOnEveryLink) {
  start({.is_one_tenant = true});
  hint();
  wait(50 * kMillisecond);
  EXPECT_GT(total(&ServerCounters::relay_fetches), 0);
  EXPECT_EQ(total([](const ServerCounters& counters) {
              return counters.tenants.contains(1) ? counters.tenants.at(1).demand_bytes : 0;
            }),
            0);
}

TEST_F(Relays, ServersAreLinkedBeforeAnyCrowd) {
  start({.nodes = 1});
  for (ServerHost& server : cluster_->servers) {
    EXPECT_GE(server.host().open_links(), kServers - 1);
  }
}

TEST(RelayTree, ADeathMovesOnlyTheDeadServersPlaces) {
  ClusterMap map;
  map.servers.assign(40, {.up = true});
  const ShardConfig shard{.primary = 0, .backup = 1};
  RelayTree before;
  before.on_map(map);
  for (const ServerId dead : {7, 39}) {
    map.servers[dead].up = false;
    RelayTree after;
    after.on_map(map);
    for (std::uint32_t block = 0; block < kRelayedBlocks; ++block) {
      for (const Place place : {Place{1}, Place{20}, kSpotPlace}) {
        const ServerId was = before.server_at({kRegion, block}, place, shard.primary);
        const ServerId is = after.server_at({kRegion, block}, place, shard.primary);
        EXPECT_TRUE(map.servers[was].up ? is == was : map.servers.at(is).up);
      }
    }
  }
}

TEST(RelayTree, AnyRunOfStripesLoadsTheServersEvenly) {
  constexpr std::uint32_t kStripes = 32;
  constexpr Place kPlaces = 10;
  ClusterMap map;
  map.servers.assign(16, {.up = true});
  RelayTree tree;
  tree.on_map(map);
  for (std::uint32_t first = 0; first < 100; ++first) {
    std::vector<std::uint32_t> load(map.servers.size());
    for (std::uint32_t stripe = first; stripe < first + kStripes; ++stripe) {
      for (Place place = 1; place <= kPlaces; ++place)
        ++load.at(tree.server_at({kRegion, stripe * kStripeBlocks}, place, 0));
    }
    EXPECT_LE(std::ranges::max(load), kStripes * kPlaces / tree.places() + 2) << first;
  }
}

TEST_F(Relays, ReadsGoRoundARelayThatDies) {
  start({});
  hint();
  scan(200 * kMicrosecond);
  cluster_->servers[inner_relay(kRelayedBlocks / 4)].stop(true);
  scan();
  EXPECT_EQ(errors(), 0);
  EXPECT_EQ(reads_over(10 * kMillisecond), 0);
}

TEST_F(Relays, ReadsGoRoundARelayThatFallsSilent) {
  start({});
  cluster_->servers[inner_relay(kRelayedBlocks / 4)].host().set_paused(true);
  hint();
  scan();
  EXPECT_EQ(errors(), 0);
  EXPECT_GT(reads_over(5 * kMillisecond), 0);
  EXPECT_EQ(reads_over(40 * kMillisecond), 0);
}

TEST_F(Relays, ReadsOutliveThePrimary) {
  start({});
  hint();
  scan(200 * kMicrosecond);
  cluster_->servers[0].stop(true);
  scan();
  EXPECT_EQ(errors(), 0);
  EXPECT_EQ(reads_over(40 * kMillisecond), 0);
}

TEST_F(Relays, ARegionThatIsDeletedIsRefused) {
  start({});
  scan(kMillisecond);
  ASSERT_GT(total(&ServerCounters::relay_answers), 0);
  cluster_->delete_region(kRegion);
  scan();
  for (const Scanner& scanner : scanners_) EXPECT_EQ(scanner.last_status, FF_NOT_FOUND);
}

}  // namespace
}  // namespace ff::sim
