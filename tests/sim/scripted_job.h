// A program on a scripted cluster, whose operations can be under way while the test goes on.
#pragma once

#include <map>
#include <set>

#include "sim/batches.h"
#include "sim/scripted_cluster.h"

namespace ff::sim {

// It takes a block for a row of counters.
class ScriptedJob : JobPort {
 public:
  using Ticket = std::uint64_t;
  using Row = std::array<std::uint64_t, kShortBlockBytes / sizeof(std::uint64_t)>;
  struct Answer {
    ff_status status = FF_PENDING;
    Row row{};  // Of a read.

    bool operator==(const Answer&) const = default;
  };

  ScriptedJob(ScriptedCluster& cluster, std::size_t node, const RegionInfo& region,
              TenantId tenant = 1)
      : cluster_(cluster),
        host_(cluster.nodes[node].host()),
        region_(region.id),
        job_(cluster.nodes[node], tenant, 8, FF_PREFETCH_OFF, *this) {
    job_.open(region);
    cluster.wait(10 * kMillisecond);  // For its leases.
  }

  static RegionInfo shared_region(Cluster& cluster, std::uint64_t blocks) {
    return {.id = cluster.create_region(), .size_bytes = blocks * kBlockBytes, .writable = true};
  }

  Ticket start_read(std::uint32_t block) {
    job_.read(++last_, {region_, block}, timeout_ns);
    return last_;
  }
  // Writes the row to each of these blocks, in one message for each server.
  Ticket start_write(std::vector<std::uint32_t> blocks, const Row& row) {
    return start_patches(PatchOp::kSet, blocks, 0, std::as_bytes(std::span(row)));
  }
  // To the first counter.
  Ticket start_add(std::vector<std::uint32_t> blocks, std::uint64_t addend) {
    return start_patches(PatchOp::kAddInt64, blocks, 0, std::as_bytes(std::span(&addend, 1)));
  }
  Ticket start_patches(PatchOp op, std::span<const std::uint32_t> blocks, std::size_t offset,
                       Bytes bytes) {
    std::vector<std::byte> patches;
    for (const std::uint32_t block : blocks) {
      append_patch(patches, block, offset, bytes,
                   patch_checksum({region_, block}, op, offset, bytes));
    }
    return start_packed(op, blocks.front(), patches);
  }
  Ticket start_packed(PatchOp op, std::uint32_t first_block, Bytes patches) {
    const Operation operation{.token = ++last_,
                              .key = {region_, first_block},
                              .deadline = host_.clock() + timeout_ns,
                              .has_more = timeouts > 1,
                              .latest_deadline = host_.clock() + timeouts * timeout_ns};
    batches_.write(job_, operation, op, patches, host_.clock());
    return last_;
  }

  Ticket start_section(const Section& section) {
    batches_.write(job_, {.token = ++last_, .deadline = host_.clock() + timeout_ns}, {&section, 1},
                   host_.clock());
    return last_;
  }

  void give_up(Ticket write) { given_up_.insert(write); }
  [[nodiscard]] bool is_done(Ticket ticket) const { return answers_.contains(ticket); }
  Answer await(Ticket ticket) {
    cluster_.await([&] { return is_done(ticket); });
    return answers_[ticket];
  }
  Answer read(std::uint32_t block) { return await(start_read(block)); }
  ff_status write(std::uint32_t block, const Row& row) {
    return await(start_write({block}, row)).status;
  }
  ff_status add(std::uint32_t block, std::uint64_t addend) {
    return await(start_add({block}, addend)).status;
  }
  Attachment& attachment() { return job_; }

  Nanos timeout_ns = 2 * kSecond;
  int timeouts = 1;  // With several, its writes are batches of one call that stays open.
  bool is_killed = false;

 private:
  void complete(std::uint64_t token, ff_status status, Bytes data) override {
    Answer& answer = answers_[token] = {status};
    if (status == FF_OK)
      std::ranges::copy(data, std::as_writable_bytes(std::span(answer.row)).begin());
  }
  [[nodiscard]] bool is_given_up(std::uint64_t token) const override {
    return given_up_.contains(token);
  }
  [[nodiscard]] bool has_ended(std::uint64_t /*token*/) const override { return is_killed; }

  ScriptedCluster& cluster_;
  Host& host_;
  RegionId region_;
  Attachment job_;
  Batches batches_;
  Ticket last_ = 0;
  std::map<Ticket, Answer> answers_;
  std::set<Ticket> given_up_;
};

// As failing memory would.
inline void flip_a_bit(ServerHost& host, ShardId shard, BlockKey key, std::size_t byte) {
  host.server()->for_each_block(shard, [&](const BlockCopy& stored) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
    if (stored.key == key) const_cast<std::byte&>(stored.data[byte]) ^= std::byte{1};
  });
}

}  // namespace ff::sim
