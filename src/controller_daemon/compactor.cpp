#include "controller_daemon/compactor.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "controller_daemon/rollback_check.h"

namespace ff {
namespace {

constexpr std::uint64_t kCommitsBetweenCompactions = 256;
constexpr std::int64_t kRevisionsKept = 1000;
// One record can be large, such as a tenant's with all its grants. Then no history is kept.
constexpr std::size_t kBytesBetweenCompactions = 4 << 20;
// etcd goes through all keys in each compaction, and pauses for 10 ms after each 1,000.
constexpr Nanos kGapForEachKey = 50 * kMicrosecond;
// A program that has deleted its last key is taken to have left after this long.
constexpr Nanos kRecent = 3600 * kSecond;

std::size_t bytes_in_use(EtcdClient& etcd) {
  const auto status = etcd.call("maintenance/status", nlohmann::json::object());
  return std::strtoull(status.value("dbSizeInUse", "0").c_str(), nullptr, 10);
}

// How often other programs had written by the oldest revision that etcd has.
std::int64_t others_before_history(EtcdClient& etcd) {
  const auto [revision, head] = etcd.read_oldest(kHeadKey);
  return revision - static_cast<std::int64_t>(head ? unpack_head(*head).sequence : 0);
}

}  // namespace

void Compactor::on_commit(std::uint64_t sequence, std::size_t bytes, std::size_t keys, Nanos now) {
  const std::int64_t revision = etcd_.revision();
  const std::int64_t others = revision - static_cast<std::int64_t>(sequence);
  if (others > std::exchange(others_writes_, others).value_or(others))
    recent_until_ = now + kRecent;
  bytes_since_compaction_ += bytes;
  const bool wrote_much = bytes_since_compaction_ >= kBytesBetweenCompactions;
  if ((!wrote_much && sequence % kCommitsBetweenCompactions != 0) || now < not_before_) return;
  try {
    // Only etcd knows how much the other controllers and earlier ones have written.
    const bool is_bulky = wrote_much || bytes_in_use(etcd_) >= kBytesBetweenCompactions;
    if (!is_bulky && revision <= kRevisionsKept) return;
    if (!knows_history_ && others > others_before_history(etcd_)) recent_until_ = now + kRecent;
    knows_history_ = true;
    not_before_ = now + static_cast<Nanos>(keys) * kGapForEachKey;
    bytes_since_compaction_ = 0;
    if (!is_shared(now)) etcd_.compact(is_bulky ? revision : revision - kRevisionsKept);
  } catch (const Error& error) {
    spdlog::warn("can't drop etcd's old revisions: {}", error.what());
  }
}

bool Compactor::is_shared(Nanos now) {
  const auto [keys, foreign_keys] = etcd_.count_neighbours();
  // Beside another cluster, a write shows nothing.
  const bool shared = foreign_keys != 0 || (keys == 0 && now < recent_until_);
  if (shared && !was_shared_) {
    spdlog::warn(
        "another program uses etcd, so no controller compacts it: etcd needs its own "
        "--auto-compaction-retention");
  }
  return was_shared_ = shared;
}

}  // namespace ff
