#include <sys/mman.h>

#include <csignal>
#include <thread>

#include "admin/wait_until.h"
#include "base/random.h"
#include "child.h"
#include "cluster_fixture.h"
#include "known_issue.h"

namespace ff {
namespace {

constexpr std::uint64_t kPinnedBlocks = 600;  // Two such regions don't fit in a job's cache.

// One of each block.
std::vector<std::uint64_t> gather_words(const fairfetch::Region& region, std::uint64_t within) {
  std::vector<std::uint64_t> offsets = first_blocks(region.info().blocks);
  for (std::uint64_t& offset : offsets) offset = offset * kBlockBytes + within;
  std::vector<std::uint64_t> words(offsets.size());
  region.gather(offsets, sizeof(std::uint64_t), std::as_writable_bytes(std::span(words)));
  return words;
}

class PinsTest : public ClusterTest {
 protected:
  fairfetch::Region store(const std::string& name, ff_region_kind kind = FF_REGION_SHARED) const {
    fairfetch::Region region = create(writer, name, kPinnedBlocks, kind);
    load(region, 0);
    if (kind == FF_REGION_SEALED) region.seal();
    return region;
  }
  // A lease may lapse on a busy machine, and then everything misses for a moment.
  bool hits_anywhere(const fairfetch::Region& region) {
    return wait_until(10 * kSecond, [&] {
      const std::uint64_t before = job.stats().demand_reads;
      gather_words(region, within = (within + 64) % kBlockBytes);
      return job.stats().demand_reads == before;
    });
  }
  std::ptrdiff_t filled_blocks(const fairfetch::Region& region) const {
    const RowCache::Pin pin = attachment_of(job).rows().pin_of(region.get()->handle->id);
    return std::ranges::count_if(
        pin.blocks, [&](const PinnedBlock& block) { return block.state > pin.dropped; });
  }
  bool is_pinned(const fairfetch::Region& region) const {
    return !attachment_of(job).rows().pinned(region.get()->handle->id).empty();
  }

  fairfetch::Job writer = attach(1);
  fairfetch::Job job = attach(0);
  std::uint64_t within = 0;
};

TEST_F(PinsTest, APinnedRegionNeedsNoServerWhateverElseIsRead) {
  const auto stored = store("table", FF_REGION_SEALED);
  const auto table = job.open("table");
  table.pin();
  const auto other = create(job, "other", 4096);
  load(other, 0);
  for (std::uint64_t at = 0; at < kBlockBytes; at += 128) gather_words(other, at);
  const std::uint64_t misses = job.stats().demand_reads;
  EXPECT_EQ(gather_words(table, 1000), first_blocks(kPinnedBlocks));
  EXPECT_EQ(job.stats().demand_reads, misses);
}

TIMED_TEST_F(PinsTest, AKeptTableReturnsAfterItsAgentAndGoesWithItsRegion) {
  const auto stored = store("table", FF_REGION_SEALED);
  const auto table = job.open("table");
  const auto is_kept = [&] {
    EXPECT_EQ(gather_words(table, within = (within + 64) % kBlockBytes),
              first_blocks(kPinnedBlocks));
    return is_pinned(table);
  };
  ASSERT_TRUE(wait_until(30 * kSecond, is_kept));
  cluster.kill(Role::kAgent, 0);
  cluster.start(Role::kAgent, 0);
  cluster.wait_ready(Role::kAgent, 0);
  write(create(job, "other", 1), 0, 1);  // It needs the new agent, as hits don't.
  ASSERT_TRUE(wait_until(30 * kSecond, is_kept));
  EXPECT_TRUE(hits_anywhere(table));
  ASSERT_EQ(ff_delete(job.get(), "table"), FF_OK);
  EXPECT_THAT([&] { gather_words(table, within); }, Fails(FF_NOT_FOUND, "table"));
}

TEST_F(PinsTest, APinnedRegionShowsEveryAcknowledgedWrite) {
  const auto stored = store("table");
  const auto table = job.open("table");
  table.pin();
  std::vector<std::uint64_t> expected = first_blocks(kPinnedBlocks);
  Random random(1);
  for (int step = 0; step < 200; ++step) {
    const std::uint64_t block = random.below(20);
    write(step % 2 == 0 ? stored : table, block, expected[block] = random());
    ASSERT_EQ(gather_words(table, 8 * random.below(512)), expected);
  }
  EXPECT_TRUE(hits_anywhere(table));
}

TEST_F(PinsTest, APinLastsUntilEachHandleThatMadeItHasLetGo) {
  const auto stored = std::pair(store("one"), store("two"));
  const auto first = job.open("one");
  std::optional second = job.open("one");
  const auto other = job.open("two");
  first.pin();
  first.pin();
  second->pin();
  first.unpin();
  EXPECT_THAT([&] { other.pin(); }, Fails(FF_FULL, "local_bytes of 4194304"));
  second.reset();
  other.pin();
  EXPECT_FALSE(is_pinned(first));
  EXPECT_EQ(gather_words(first, 8), first_blocks(kPinnedBlocks));
}

TEST_F(PinsTest, AWorkersPinServesTheJobAndEndsWithTheWorker) {
  const auto stored = store("table", FF_REGION_SEALED);
  const auto table = job.open("table");
  const Signpost pinned;
  auto worker = std::make_unique<Child>([&] {
    job.inherit();
    table.pin();
    pinned.reach();
    pause();
  });
  pinned.await();
  const std::uint64_t misses = job.stats().demand_reads;
  EXPECT_EQ(gather_words(table, 1000), first_blocks(kPinnedBlocks));
  EXPECT_EQ(job.stats().demand_reads, misses);
  worker.reset();
  EXPECT_TRUE(wait_until(30 * kSecond, [&] { return !is_pinned(table); }));
}

TIMED_TEST_F(PinsTest, APinOutlastsItsAgent) {
  const auto stored = store("table");
  const auto table = job.open("table");
  table.pin();
  cluster.kill(Role::kAgent, 0);
  write(stored, 0, 77);
  cluster.start(Role::kAgent, 0);
  cluster.wait_ready(Role::kAgent, 0);
  EXPECT_EQ(gather_words(table, 8)[0], 77);
  EXPECT_TRUE(is_pinned(table));
  EXPECT_TRUE(hits_anywhere(table));
}

TIMED_TEST_F(PinsTest, ARegionThatWasDeletedWhileTheAgentWasAwayIsNotFound) {
  const auto stored = store("table");
  const auto table = job.open("table");
  cluster.kill(Role::kAgent, 0);
  ASSERT_EQ(ff_delete(writer.get(), "table"), FF_OK);
  cluster.start(Role::kAgent, 0);
  cluster.wait_ready(Role::kAgent, 0);
  EXPECT_THAT([&] { table.pin(); }, Fails(FF_NOT_FOUND, "'table' was deleted"));
}

TEST_F(PinsTest, WhatAPinnedRegionGrowsByCanBeReadAndPinned) {
  const auto stored = store("table");
  const auto table = job.open("table");
  table.pin();
  table.grow((kPinnedBlocks + 300) * kBlockBytes);
  load(table, 0);
  EXPECT_EQ(gather_words(table, 8), first_blocks(kPinnedBlocks + 300));
  table.pin();
  EXPECT_EQ(attachment_of(job).rows().pinned(table.get()->handle->id).size(), kPinnedBlocks + 300);
  EXPECT_EQ(gather_words(table, 800), first_blocks(kPinnedBlocks + 300));
}

TEST_F(PinsTest, ATableCanBePinnedEachTimeThatItHasGrown) {
  const auto table = create(job, "table", 1);
  for (const std::uint64_t blocks : {700, 750, 800}) {
    table.grow(blocks * kBlockBytes);
    table.pin();
    EXPECT_EQ(attachment_of(job).rows().pinned(table.get()->handle->id).size(), blocks);
  }
}

TIMED_TEST_F(PinsTest, APinThatFailsChangesNothing) {
  const auto stored = store("table");
  const auto earlier = job.open("table");
  earlier.pin();
  const auto later = job.open("table");
  write(stored, 0, 77);  // So a pin must fetch that block.
  for (const std::size_t server : {0, 1, 2}) cluster.kill(Role::kServer, server);
  cluster.revive();
  EXPECT_NE(ff_pin(later.get()), FF_OK);
  EXPECT_NE(ff_pin(earlier.get()), FF_OK);
  EXPECT_TRUE(is_pinned(earlier));
  earlier.unpin();
  EXPECT_FALSE(is_pinned(later));
}

TEST_F(PinsTest, AForkedWorkerLeavesAGrownTablesPinAsItIs) {
  const auto stored = store("table");
  const auto table = job.open("table");
  table.pin();
  table.grow((kPinnedBlocks + 1) * kBlockBytes);
  EXPECT_TRUE(Child([&] {
                job.inherit();
                EXPECT_EQ(read(table, 3), 3);
              }).passes());
  EXPECT_EQ(filled_blocks(table), kPinnedBlocks);
}

TEST_F(PinsTest, APinOutlastsItsRegionsSeal) {
  auto table = create(job, "table", kPinnedBlocks, FF_REGION_SEALED);
  load(table, 0);
  table.pin();
  table.seal();
  EXPECT_EQ(filled_blocks(table), kPinnedBlocks);
}

TEST_F(PinsTest, ACachedOpeningsPinEndsWithTheLastThatMadeIt) {
  const auto stored = store("table", FF_REGION_SEALED);
  const auto table = job.open("table");
  std::array<ff_region*, 2> openings{};
  for (ff_region*& opening : openings) {
    ASSERT_EQ(ff_open_cached(job.get(), "table", &opening), FF_OK);
    ASSERT_EQ(ff_pin(opening), FF_OK);
  }
  ff_close(openings[0]);
  EXPECT_TRUE(is_pinned(table));
  ff_close(openings[1]);
  EXPECT_FALSE(is_pinned(table));
}

TIMED_TEST_F(PinsTest, ACachedOpeningsCloseWaitsForNoAgentToEndItsPin) {
  const auto stored = store("table", FF_REGION_SEALED);
  const auto patient = attach(0, {.timeout_ms = 120'000});
  ff_region* opening = nullptr;
  ASSERT_EQ(ff_open_cached(patient.get(), "table", &opening), FF_OK);
  ASSERT_EQ(ff_pin(opening), FF_OK);
  cluster.kill(Role::kAgent, 0);
  std::atomic<bool> is_closed = false;
  const std::jthread closer([&] {
    ff_close(opening);
    is_closed = true;
  });
  EXPECT_TRUE(wait_until(30 * kSecond, [&] { return is_closed.load(); }));
  cluster.start(Role::kAgent, 0);
  cluster.wait_ready(Role::kAgent, 0);
  const auto table = patient.open("table");
  EXPECT_TRUE(attachment_of(patient).rows().pinned(table.get()->handle->id).empty());
}

TEST_F(PinsTest, AWorkerThatJoinsAfterASealLearnsOfIt) {
  auto table = create(job, "table", kPinnedBlocks, FF_REGION_SEALED);
  load(table, 0);
  const Signpost sealed;
  Child worker([&] {
    job.inherit();
    sealed.await();
    EXPECT_EQ(read(table, 3), 3);
    EXPECT_NE(table.get()->handle->info().sealed_epoch, 0);
  });
  table.seal();
  sealed.reach();
  EXPECT_TRUE(worker.passes());
}

bool has_protection_keys() { return pkey_free(pkey_alloc(0, PKEY_DISABLE_ACCESS)) == 0; }

TIMED_TEST_F(PinsTest, AStrayWriteInOneProcessSpoilsNothingForAnother) {
  const auto stored = store("table", FF_REGION_SEALED);
  const auto table = job.open("table");
  const auto words = gather_words(stored, 0);
  table.pin();
  const auto is_stopped = [&](const std::function<void(std::byte*)>& scribble) {
    Child worker([&] {
      job.inherit();
      const RowCache& rows = attachment_of(job).rows();
      std::byte* const page = rows.start_of(rows.pinned(table.get()->handle->id)[0].page);
      struct sigaction action {};
      action.sa_flags = SA_SIGINFO;
      action.sa_sigaction = [](int, siginfo_t* fault, void*) {
        _exit(fault->si_code == SEGV_PKUERR ? 0 : 1);
      };
      sigaction(SIGSEGV, &action, nullptr);
      scribble(page);
      _exit(1);
    });
    return worker.passes();
  };
  const auto check = [&] {
    const std::uint64_t offset = 7 * kBlockBytes;
    EXPECT_TRUE(is_stopped([](std::byte* page) { *page = std::byte{1}; }));
    EXPECT_TRUE(is_stopped([&](std::byte* page) { ff_read(table.get(), 7, page); }));
    EXPECT_TRUE(is_stopped([&](std::byte* page) { ff_gather(table.get(), &offset, 1, 8, page); }));
    EXPECT_EQ(gather_words(table, 0), words);
  };
  has_protection_keys() ? check() : expect_known_issue(check);
}

// So it is with a thread that began before the first job, or has jumped out of a signal handler.
TEST_F(PinsTest, AThreadThatHasNoRightToAnyKeyUsesTheCache) {
  const auto stored = store("table", FF_REGION_SEALED);
  const auto words = gather_words(stored, 0);
  std::optional own = attach(0);
  std::optional table = own->open("table");
  const auto without_rights = [](const std::function<void()>& call) {
    std::jthread([&] {
      for (int key = 1; key < 16 && has_protection_keys(); ++key)
        pkey_set(key, PKEY_DISABLE_ACCESS);
      call();
    }).join();
  };
  const std::uint64_t offset = 64;
  without_rights([&] { table->hint({&offset, 1}, 64); });
  without_rights([&] { EXPECT_EQ(gather_words(*table, 0), words); });
  without_rights([&] { table->pin(); });
  without_rights([&] { EXPECT_EQ(gather_words(*table, 0), words); });
  without_rights([&] { table.reset(); });
  without_rights([&] { own.reset(); });
}

}  // namespace
}  // namespace ff
