// A server on its real threads and sockets, with readers on read links against writes, deletions
// and changes of the map.
#include <gtest/gtest.h>

#include <condition_variable>

#include "base/random.h"
#include "known_issue.h"
#include "net/peer.h"
#include "server/gathers.h"
#include "server_daemon/server_hosts.h"
#include "timed.h"

namespace ff {
namespace {

constexpr CpuOptions kSleeping{.bulk_threads = 0, .spin = false};
constexpr std::size_t kRowBytes = 192;  // So that neighbours share a sector.
constexpr std::size_t kBlockRows = 4;
constexpr std::size_t kThreadBlocks = 12;
constexpr std::uint32_t kBlockStride = 2 * kExtentBlocks + 1;  // Each has an extent to itself.
constexpr RegionId kRegions = 24;
constexpr int kWritesPerRegion = 150;

// A connection to the server, on which one thread asks and waits.
class Caller {
 public:
  Caller(const std::string& address, std::optional<Urgency> read_link) {
    const ServerEntry server{kIncarnation, address};
    peer_.locked([&] {
      peer_.react = [this](const Peer::Received& received) {
        const std::lock_guard lock(mutex_);
        on_message(received.message);
        if (answer_) answer_->take(received.message);
        heard_.notify_one();
      };
      link_ = read_link ? peer_.host->connect_read_link(server, *read_link)
                        : peer_.host->connect_to(server);
    });
  }

  void call(const Message& message, const std::function<bool()>& is_done,
            Lane lane = Lane::kDemand) {
    peer_.locked([&] {
      peer_.received.clear();
      peer_.host->send(link_, lane, message);
    });
    std::unique_lock lock(mutex_);
    ASSERT_TRUE(heard_.wait_for(lock, std::chrono::seconds(60), is_done));
  }
  Answer read(const Gather& gather) {
    peer_.locked([&] { answer_.emplace(gather); });
    call(gather, [&] { return answer_->is_complete(); });
    return peer_.locked([&] { return *std::exchange(answer_, std::nullopt); });
  }
  // For `on_message`.
  void send(const Message& message) const { peer_.host->send(link_, Lane::kDemand, message); }

  std::function<void(const Message&)> on_message = [](const Message& /*message*/) {};

 private:
  std::mutex mutex_;
  std::condition_variable heard_;
  std::optional<Answer> answer_;
  LinkId link_ = kNoLink;
  Peer peer_{{.cpu = kSleeping}};
};

// Each word of a row names its region, its row and the write that it came from.
struct Word {
  std::uint16_t region;
  std::uint16_t row;
  std::uint32_t write;

  bool operator==(const Word&) const = default;
};
using Row = std::array<Word, kRowBytes / sizeof(Word)>;

class ServerThreads : public testing::Test {
 protected:
  struct RegionRecord {
    std::array<std::atomic<std::uint32_t>, kThreadBlocks * kBlockRows> acknowledged{};
    std::array<std::atomic<std::uint64_t>, kThreadBlocks>
        stamps{};  // Each one's last invalidation.
  };
  struct Seen {
    std::uint32_t write = 0;
    std::uint64_t invalidations = 0;  // When it was asked for.
  };

  ServerThreads() {
    hosts_.start(server_, 3);
    agent_.on_message = [this](const Message& message) {
      if (const auto* grant = std::get_if<Grant>(&message); grant != nullptr && grant->id != 0) {
        session_ = grant->session;
        epoch_ = grant->map_epoch;
      } else if (const auto* written = std::get_if<Written>(&message)) {
        written_ = *written;
      } else if (const auto* each = std::get_if<Invalidate>(&message)) {
        for (const std::uint32_t block : each->blocks) {
          regions_.at(each->region).stamps.at(block / kBlockStride) = each->sequence;
        }
        invalidations_ = each->sequence;
        agent_.send(Invalidated{each->sequence});
      }
    };
    change_map();
  }
  ~ServerThreads() override { hosts_.stop(); }

  // Every shard gets a new epoch, and all regions before the current one are deleted.
  void change_map() {
    const Epoch next = epoch_ + 1;
    const ClusterMap map = lone_map(next, next);
    const auto at_once = [] { return true; };
    if (region_ > 1) agent_.call(Deletions{MapName::of(map), 0, {1, region_}}, at_once);
    agent_.call(update_to(map), at_once);
    agent_.call(Renew{.id = 1, .map_epoch = next}, [&] { return epoch_ == next; });
  }

  void write(std::size_t row) {
    Row words;
    words.fill({static_cast<std::uint16_t>(region_), static_cast<std::uint16_t>(row), ++writes_});
    const BlockKey key{region_, static_cast<std::uint32_t>(row / kBlockRows * kBlockStride)};
    std::vector<std::byte> buffer;
    agent_.call(write_of(writes_, key, row % kBlockRows * kRowBytes,
                         std::as_bytes(std::span(words)), epoch_, buffer),
                [&] { return written_.id == writes_; });
    if (written_.refusals.empty()) regions_.at(region_).acknowledged[row] = writes_;
  }

  // Reads all the current region's rows, and judges them and those that it has kept from before.
  void read_all(Caller& read_link, Urgency urgency, bool as_blocks,
                std::map<std::pair<RegionId, std::size_t>, Seen>& kept) {
    const RegionId region = region_;
    RegionRecord& record = regions_.at(region);
    std::vector<RoutedPiece> pieces;
    std::array<std::uint32_t, kThreadBlocks * kBlockRows> least{};
    for (std::size_t row = 0; row < least.size(); ++row) {
      least[row] = record.acknowledged[row];
      const auto old = kept.find({region, row});
      if (old != kept.end() && old->second.write < least[row]) {
        ASSERT_GT(record.stamps[row / kBlockRows], old->second.invalidations) << "a stale copy";
      }
      const auto block = static_cast<std::uint32_t>(row / kBlockRows * kBlockStride);
      pieces.push_back(as_blocks ? piece_at(block)
                                 : piece_at(block, row % kBlockRows * kRowBytes, kRowBytes));
    }
    const std::uint64_t invalidations = invalidations_;
    Gather gather = gather_of(region, pieces, session_, epoch_);
    gather.urgency = urgency;
    const Answer answer = read_link.read(gather);
    ASSERT_TRUE(answer.are_sums_right);
    for (std::size_t row = 0; row < least.size(); ++row) {
      if (!answer.has(row)) {
        ASSERT_NE(answer.gaps.at(row), Reason::kCorrupt);
        continue;
      }
      Row words;
      const std::size_t at =
          as_blocks ? row * kBlockBytes + row % kBlockRows * kRowBytes : row * kRowBytes;
      std::memcpy(words.data(), &answer.bytes[at], kRowBytes);
      const Word first = words[0];
      ASSERT_EQ(std::ranges::count(words, first), words.size()) << "a torn row";
      ASSERT_TRUE(first.write == 0 || (first.region == region && first.row == row));
      ASSERT_GE(first.write, least[row]);
      kept[{region, row}] = {first.write, invalidations};
      ++rows_read_;
    }
  }

  const std::string address_ = free_address();
  ServerHosts hosts_{{.listen = address_,
                      .incarnation = kIncarnation,
                      .cpu = {.spin = false},
                      .contended = HostOptions::Contended::kSending}};
  Server server_{{.entry = {.incarnation = kIncarnation, .capacity_blocks = 2 * kThreadBlocks},
                  .timing = {.lease_ns = 1000 * kSecond}},
                 hosts_.main()};
  std::array<RegionRecord, kRegions + 1> regions_;
  std::atomic<RegionId> region_ = 1;
  std::atomic<Epoch> epoch_ = 0;
  std::atomic<std::uint64_t> session_ = 0;
  std::atomic<std::uint64_t> invalidations_ = 0;
  std::atomic<std::uint64_t> rows_read_ = 0;
  std::uint32_t writes_ = 0;
  Written written_;
  Caller agent_{address_, std::nullopt};
};

TIMED_SUITE(ServerThreads);

TEST_F(ServerThreads, ReadersSeeOnlyWholeCurrentRowsAndAreInvalidated) {
  std::vector<std::jthread> readers;
  for (const Urgency urgency : {Urgency::kSingle, Urgency::kBatch, Urgency::kPrefetch}) {
    readers.emplace_back([this, urgency](const std::stop_token& stop) {
      Caller read_link(address_, urgency);
      std::map<std::pair<RegionId, std::size_t>, Seen> kept;
      for (int turn = 1; !stop.stop_requested() && !HasFailure(); ++turn) {
        read_all(read_link, urgency, turn % 4 == 0, kept);
      }
    });
  }
  while (rows_read_ == 0 && !HasFailure()) std::this_thread::yield();
  Random random(1);
  while (region_ < kRegions && !HasFailure()) {
    for (int count = 0; count < kWritesPerRegion; ++count) {
      write(random.below(kThreadBlocks * kBlockRows));
      if (count == kWritesPerRegion / 2) change_map();
    }
    ++region_;
    change_map();
  }
  EXPECT_GT(invalidations_, 0);
}

// Each adds to all the rows, so writes that are prepared side by side build on the same versions.
TEST_F(ServerThreads, LongWritesOfManyAgentsAllCount) {
  constexpr std::uint64_t kAgents = 4;
  constexpr std::uint64_t kAdds = 500;
  std::array<std::uint64_t, kRowBytes / sizeof(std::uint64_t)> words{};
  words.fill(1);
  const Bytes ones = std::as_bytes(std::span(words));
  std::vector<std::byte> patches;
  std::vector<BlockHead> heads;
  for (std::uint32_t block = 0; block < kThreadBlocks * kBlockStride; block += kBlockStride) {
    append_patch(patches, block, 0, ones, patch_checksum({1, block}, PatchOp::kAddInt64, 0, ones));
    heads.push_back({block, 1, shard_of(block), sizeof(PatchHead) + kRowBytes});
  }
  const auto add_all = [&](NodeId node) {
    Caller agent(address_, std::nullopt);
    bool has_session = false;
    std::uint64_t acknowledged = 0;
    agent.on_message = [&](const Message& message) {
      has_session = has_session || std::holds_alternative<Grant>(message);
      const auto* written = std::get_if<Written>(&message);
      if (written != nullptr && written->refusals.empty()) ++acknowledged;
    };
    agent.call(Renew{.id = 1, .map_epoch = 1, .node = node}, [&] { return has_session; });
    for (std::uint32_t id = 1; id <= kAdds; ++id) {
      const Write add{.write = {id, id, node},
                      .region = 1,
                      .shape = {kRegionBlocks * kBlockBytes},
                      .term = {kNever, kNever},
                      .origin = {.alive_at = kNever},  // So no agent need be asked.
                      .op = PatchOp::kAddInt64,
                      .heads = heads,
                      .patches = {patches}};
      agent.call(
          add, [&] { return id % 20 != 0 || acknowledged == id; }, Lane::kBulk);
    }
  };
  {
    std::vector<std::jthread> agents;
    for (NodeId node = 1; node <= kAgents; ++node) agents.emplace_back(add_all, node);
  }
  const Host::Guard guard(hosts_.main());
  for (const BlockHead& head : heads) {
    const BlockCopy copy = server_.store().next(head.shard, {1, head.block}).value();
    EXPECT_EQ(read_head<std::uint64_t>(copy.data), kAgents * kAdds);
    EXPECT_EQ(copy.crc, checksum(copy.key, copy.data));
  }
}

// As when a thread that serves prefetches loses its core at the worst moment.
TEST_F(ServerThreads, DemandIsServedWhileAnotherThreadHoldsTheMachinesLock) {
  write(0);
  const Host::Guard guard(hosts_.main());
  std::jthread([&] {
    for (const Urgency urgency : {Urgency::kSingle, Urgency::kBatch}) {
      Caller read_link(address_, urgency);
      std::map<std::pair<RegionId, std::size_t>, Seen> kept;
      read_all(read_link, urgency, urgency == Urgency::kBatch, kept);
      EXPECT_EQ((kept[{1, 0}].write), 1);
    }
  }).join();
}

// See journal/bugs/writes-share-a-lock-with-prefetches.md.
TEST_F(ServerThreads, AWriteIsServedWhileAnotherThreadHoldsTheMachinesLock) {
  write(0);
  std::jthread writer;  // It is joined once the lock is free.
  const Host::Guard guard(hosts_.main());
  writer = std::jthread([&] { write(0); });
  std::map<std::pair<RegionId, std::size_t>, Seen> kept;
  std::jthread([&] {
    Caller read_link(address_, Urgency::kSingle);
    for (int turn = 0; turn < 200; ++turn) read_all(read_link, Urgency::kSingle, false, kept);
  }).join();
  expect_known_issue([&] { EXPECT_EQ((kept[{1, 0}].write), 2); });
}

// As when a thread that serves a flood of batches does.
TEST_F(ServerThreads, SingleReadsAreServedWhileAnotherThreadHoldsTheLockOfReads) {
  write(0);
  Caller read_link(address_, Urgency::kSingle);
  const auto read = [&] {
    std::map<std::pair<RegionId, std::size_t>, Seen> kept;
    read_all(read_link, Urgency::kSingle, false, kept);
    EXPECT_EQ((kept[{1, 0}].write), 1);
  };
  const auto counted_bytes = [&] {
    const Host::Guard main(hosts_.main());
    const Host::Guard demand(hosts_.demand());
    server_.collect_counts();
    return server_.counters().tenants.at(0).demand_bytes;
  };
  const std::uint64_t before = counted_bytes();
  read();
  const std::uint64_t each = counted_bytes() - before;
  {
    const Host::Guard guard(hosts_.demand());
    std::jthread(read).join();
  }
  read();
  EXPECT_EQ(counted_bytes() - before, 3 * each);
}

}  // namespace
}  // namespace ff
