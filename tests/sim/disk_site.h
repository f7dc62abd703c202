// A simulated cluster with disks, and a program that stores sealed regions and checks every answer.
#pragma once

#include "controller/forgetting.h"
#include "protocol/keepers.h"
#include "sim/block_calls.h"
#include "sim/cluster.h"
#include "workload/content.h"

namespace ff::sim {

// Its calls throw if a promise is broken.
class DiskSite : public Cluster, JobPort {
 public:
  explicit DiskSite(std::size_t server_count, std::uint64_t seed = 1, std::size_t shard_count = 8,
                    std::size_t hosts = 0)
      : Cluster({.world = {.seed = seed, .delay_ns = 100 * kMicrosecond, .jitter_ns = kMillisecond},
                 .servers = server_count,
                 .nodes = 1,
                 .shards = shard_count,
                 .hosts = hosts,
                 .has_disks = true}) {
    attach();
  }

  RegionInfo store(std::uint32_t blocks, RegionKind kind = RegionKind::kSealed) {
    const RegionInfo region = load(blocks, kind);
    return kind == RegionKind::kSealed ? seal(region) : region;
  }
  // Every fifth block is written, and the others stay zeros.
  RegionInfo load(std::uint32_t blocks, RegionKind kind) {
    RegionInfo region{create_region(), std::uint64_t{blocks} * kBlockBytes, kind, true};
    job_->open(region);
    for (BlockKey key{region.id, 0}; key.block < blocks; key.block += kStride) {
      job_->write(key.bits(), key, content_of(key), kTimeoutNs);
      ++pending_;
    }
    require(finish() == Statuses{FF_OK}, "a write failed");
    return regions_[region.id] = region;
  }
  RegionInfo seal(RegionInfo region) {
    region.sealed_epoch = job_->agent().end_loading(job_->job(), region.id);
    region.writable = false;
    job_->agent().update(job_->job(), region, nodes[0].host().clock());
    seal_region(region);
    return regions_[region.id] = region;
  }
  void remove(const RegionInfo& region) {
    regions_.erase(region.id);
    delete_region(region.id);
  }

  using Statuses = std::set<ff_status>;
  // Of all that were written, and some of the others.
  void start_reading(const RegionInfo& region) {
    for (BlockKey key{region.id, 0}; key.block < region.blocks();) {
      std::vector<BlockRead> reads;
      do {
        if (key.block % kStride < 2) reads.push_back({key.bits(), key});
      } while (++key.block % kExtentBlocks != 0 && key.block < region.blocks());
      pending_ += reads.size();
      if (!reads.empty()) job_->block_calls().read(reads, kTimeoutNs);
    }
  }
  Statuses finish() {
    await([this] { return pending_ == 0; }, "a call hangs");
    return std::exchange(statuses_, {});
  }
  Statuses read(const RegionInfo& region) {
    start_reading(region);
    return finish();
  }

  // As far as it gets.
  SyncState sync(Nanos patience_ns = 20 * kSecond) {
    SyncState state;
    const auto has_ended = [&] {
      state = control.sync_state();
      return state.is_done() || state.lost != 0;
    };
    run_until(has_ended, kMillisecond, patience_ns);
    return state;
  }

  void cut_power() {
    stop_all_but_servers();
    for (ServerHost& server : servers) {
      if (server.server() == nullptr) continue;
      server.stop(false);
      server.lose_power();
    }
    wait(100 * kMillisecond);
  }
  void stop_cleanly() {
    stop_all_but_servers();
    for (ServerId id = 0; id < server_count(); ++id) stop_cleanly(id);
  }
  void stop_cleanly(ServerId id) {
    saves[id] = servers[id].save();
    servers[id].stop(true);
  }
  void start(ServerId id) {
    const auto save = saves.extract(id);
    servers[id].start(save ? &save.mapped() : nullptr);
  }
  void start_all_but(const std::set<ServerId>& absent = {}) {
    for (ServerId id = 0; id < server_count(); ++id) {
      if (!absent.contains(id) && servers[id].server() == nullptr) start(id);
    }
    if (job_) return;
    control.start(0);
    nodes[0].start();
    attach();
  }
  void forget(ServerId id, bool has_successor = false) {
    control.edit([=](ClusterMap& next) { ff::forget(next, id, has_successor); });
  }

  // For each file, on how many disks it is.
  [[nodiscard]] std::set<std::size_t> copies_on_disks() const {
    std::map<std::string, std::size_t> counts;
    for (const ServerHost& server : servers) {
      for (const std::string& name : server.disk().names()) ++counts[name];
    }
    std::set<std::size_t> all;
    for (const auto& [name, count] : counts) all.insert(count);
    return all;
  }

  void wait(Nanos duration_ns) { world.run_until(world.now() + duration_ns); }
  void await(const std::function<bool()>& condition, const char* otherwise) {
    require(run_until(condition, kMillisecond, 30 * kSecond), otherwise);
  }
  static void require(bool condition, std::string_view otherwise) {
    if (!condition) fail(FF_INTERNAL, "{}", otherwise);
  }

  std::map<ServerId, SavedData> saves;

 private:
  static constexpr std::uint32_t kStride = 5;
  static constexpr Nanos kTimeoutNs = 10 * kSecond;

  [[nodiscard]] ServerId server_count() const { return static_cast<ServerId>(servers.size()); }
  static ShortBlock content_of(BlockKey key) {
    ShortBlock block{};
    if (key.block % kStride == 0) fill_block(block, key, 1);
    return block;
  }
  void attach() {
    await([this] { return nodes[0].agent()->has_permit(nodes[0].host().clock()); }, "no permit");
    job_ =
        std::make_unique<Attachment>(nodes[0], 1, 2, FF_PREFETCH_OFF, static_cast<JobPort&>(*this));
    for (const auto& [id, region] : regions_) job_->open(region);
  }
  void stop_all_but_servers() {
    nodes[0].stop(false);
    job_.reset();
    pending_ = 0;
    control.host(0).stop(false);
  }
  void complete(std::uint64_t token, ff_status status, Bytes data) override {
    const BlockKey key = BlockKey::from_bits(token);
    if (status == FF_OK && !data.empty() && !std::ranges::equal(data, content_of(key))) {
      fail(FF_CORRUPT, "block {} of region {} reads wrong", key.block, key.region);
    }
    statuses_.insert(status);
    --pending_;
  }

  std::unique_ptr<Attachment> job_;
  std::map<RegionId, RegionInfo> regions_;
  std::size_t pending_ = 0;
  Statuses statuses_;
};

}  // namespace ff::sim
