// A simulated cluster with one program, for tests that script each fault.
#pragma once

#include "sim/cluster.h"
#include "workload/content.h"

namespace ff::sim {

inline void set_cut(Host& one, Host& other, bool is_cut) {
  for (const Lane lane : {Lane::kDemand, Lane::kBulk}) {
    is_cut ? one.stall(other.id(), lane) : one.release(other.id(), lane);
    is_cut ? other.stall(one.id(), lane) : other.release(one.id(), lane);
  }
}

class ScriptedCluster : public Cluster, JobPort {
 public:
  struct Answer {
    ff_status status = FF_INTERNAL;
    std::uint64_t value = 0;  // Of a read. 0: the block was never written.

    bool operator==(const Answer&) const = default;
  };

  explicit ScriptedCluster(const ClusterOptions& cluster_options)
      : Cluster(cluster_options), job_(nodes[0], 1, 2, FF_PREFETCH_OFF, *this) {}

  RegionId open_region(std::uint32_t blocks) {
    const RegionId id = create_region();
    job_.open({.id = id, .size_bytes = std::uint64_t{blocks} * kBlockBytes, .writable = true});
    return id;
  }
  ff_status write(BlockKey key, std::uint64_t value) {
    ShortBlock block;
    fill_block(block, key, value);
    job_.write(key.bits(), key, block, kTimeoutNs);
    return answer().status;
  }
  Answer read(BlockKey key) {
    job_.read(key.bits(), key, kTimeoutNs);
    return answer();
  }

  void wait(Nanos duration_ns) { world.run_until(world.now() + duration_ns); }
  bool await(const std::function<bool()>& condition) {
    return run_until(condition, 100 * kMicrosecond, 20 * kSecond);
  }
  bool await_whole() {
    return await([this] { return is_whole(); });
  }

 private:
  static constexpr Nanos kTimeoutNs = 2 * kSecond;

  Answer answer() {
    await([this] { return answer_.has_value(); });
    return std::exchange(answer_, std::nullopt).value_or(Answer{});
  }
  void complete(std::uint64_t token, ff_status status, Bytes data) override {
    const bool is_block = status == FF_OK && !data.empty();  // A failed write gives its region.
    answer_ = {status, is_block ? version_of(data, BlockKey::from_bits(token)).value_or(0) : 0};
  }

  Attachment job_;
  std::optional<Answer> answer_;
};

}  // namespace ff::sim
