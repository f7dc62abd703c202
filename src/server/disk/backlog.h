// Segments that wait for the same work, oldest seal first. It goes round them until each is done.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "protocol/disk_messages.h"

namespace ff {

// How a search for a segment has ended.
enum class Finding : std::uint8_t {
  kFound,
  kUnsure,
  kStranded,  // As in DiskReport, and so is the next.
  kLost,
};

class Backlog {
 public:
  // It rests so long after a round, and between two tries of segments that were not found.
  explicit Backlog(Nanos rest_ns) : rest_ns_(rest_ns) {}

  void set(const Seal& seal, const Segment& segment, bool is_waiting);
  void remove(const Seal& seal);
  [[nodiscard]] bool is_due(const Seal& seal, const Segment& segment) const {
    return due_.contains({seal.number, segment});
  }
  // One that is stranded or lost is set aside, and holds up no other.
  void note(const Seal& seal, const Segment& segment, Finding finding);
  [[nodiscard]] bool is_lost(const Seal& seal, const Segment& segment) const;
  // False if none was set aside.
  bool retry_all();

  std::optional<Segment> next(Nanos now);
  [[nodiscard]] Nanos next_due() const {
    return std::min(due_.empty() ? kNever : next_round_, aside_.empty() ? kNever : next_retry_);
  }

  // Without those that are set aside.
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  // Of those that are not set aside. The highest number if there are none.
  [[nodiscard]] SealNumber oldest() const {
    return due_.empty() ? ~SealNumber{0} : due_.begin()->first.first;
  }
  // Adds the regions of those that are.
  void add_exceptions(DiskReport& report) const;

 private:
  using Key = std::pair<SealNumber, Segment>;
  struct Item {
    std::uint32_t bytes = 0;
    Finding finding = Finding::kUnsure;
  };

  const Nanos rest_ns_;
  absl::btree_map<Key, Item> due_;
  absl::btree_map<Key, Item> aside_;
  std::uint64_t bytes_ = 0;
  Key last_due_;
  Key last_aside_;
  Nanos next_round_ = 0;
  Nanos next_retry_ = 0;
};

// If the hash has shared its range out evenly.
inline std::uint32_t likely_bytes(const Seal& seal, const Segment& segment) {
  return (segment.last - segment.first + 1) * kBlockBytes / seal.shards.size();
}

}  // namespace ff
