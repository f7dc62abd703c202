// Finds a checked copy of a segment: in this server's memory, on its disk, or at another server.
// Sealed bytes never change, so any copy that passes its checksums is as good as any other.
// A segment is lost only once every server has answered that it has no sound copy of some block.
#pragma once

#include <deque>

#include "server/disk/backlog.h"
#include "server/disk/own_disk.h"
#include "server/disk/patchwork.h"
#include "server/disk/residence.h"

namespace ff {

class Finder {
 public:
  enum class Scope : std::uint8_t { kOwnDisk, kThisServer, kCluster };
  // Unless it was found, a file is damaged: it has the blocks of which any copy is sound.
  using Then = std::function<void(Finding, std::optional<SegmentFile>, Nanos)>;

  Finder(Replica& replica, OwnDisk& disk, const Residence& residence)
      : replica_(replica), disk_(disk), residence_(residence) {}

  // Only `advance` calls `then`.
  void find(const Segment& segment, Epoch sealed_epoch, Scope scope, Nanos now, Then then);

  void on_bytes(LinkId link, const SegmentBytes& message, Nanos now);
  void on_closed(LinkId link);
  void on_map();
  // Copies or checks so many blocks at most.
  void advance(std::size_t blocks, Nanos now);
  [[nodiscard]] Nanos next_due() const { return to_check_.empty() ? next_review_ : 0; }

 private:
  // A server's id, or one of these.
  using Source = int;
  static constexpr Source kMemory = -1;
  static constexpr Source kDisk = -2;

  struct Search {
    Segment segment;
    Scope scope = Scope::kCluster;
    Epoch sealed_epoch = 0;
    Epoch map_epoch = 0;  // When it began.
    Then then;
    std::deque<Source> untried;
    // A source that is slow is not given up, but the next is tried beside it.
    std::vector<std::uint64_t> attempts;
    Finding finding = Finding::kLost;  // So far.
    Patchwork copies;
    bool has_read_disk = false;
  };
  struct Attempt {
    std::uint64_t search = 0;
    Source source = kMemory;
    Nanos began_at = 0;
    LinkId link = kNoLink;
    FileBytes arriving;
    std::size_t arrived = 0;
    std::vector<std::uint32_t> blocks;  // To copy from memory.
    std::optional<SegmentFile> file;
    std::size_t checked = 0;
    std::vector<std::size_t> damaged;
    Finding if_damaged = Finding::kLost;
  };

  [[nodiscard]] std::deque<Source> sources(ShardId shard, Scope scope, Nanos now) const;
  [[nodiscard]] Nanos patience_ends_at(const Search& search) const;
  [[nodiscard]] Finding verdict(const Search& search) const;
  void review(Nanos now);
  void try_next(std::uint64_t id, Search& search, Nanos now);
  void take(std::uint64_t id, FileBytes bytes);
  void check_next(Attempt& attempt, SegmentFile& file);
  void end_check(std::uint64_t id, SegmentFile file);
  void end(std::uint64_t id, Finding finding);

  Replica& replica_;
  OwnDisk& disk_;
  const Residence& residence_;
  std::map<std::uint64_t, Search> searches_;
  std::map<std::uint64_t, Attempt> attempts_;
  std::uint64_t last_id_ = 0;
  std::deque<std::uint64_t> to_check_;
  std::map<Source, Nanos> heard_at_;
  Nanos next_review_ = kNever;
};

}  // namespace ff
