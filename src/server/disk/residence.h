// Knows which segments a server's memory has whole. In those alone, a missing block was never
// written.
#pragma once

#include "server/disk/omission.h"
#include "server/replica.h"

namespace ff {

class Residence {
 public:
  // It tells one life of a shard in the store from the next.
  using Home = std::weak_ptr<const ExtentIndex>;

  explicit Residence(Replica& replica) : replica_(replica) {}

  // Whether this server's part in the shard gives it all of the segment.
  [[nodiscard]] bool is_whole(const Segment& segment, Epoch sealed_epoch) const;
  // Whether the shard may lack blocks of it that have been written.
  [[nodiscard]] bool has_gaps(const Segment& segment) const;
  // Whether readers may find blocks of it missing that have been written.
  [[nodiscard]] bool needs_loading(const Segment& segment) const;
  // Those that the shard has.
  [[nodiscard]] std::vector<std::uint32_t> blocks_of(const Segment& segment) const;

  // Where in the store readers look for the shard's sealed blocks.
  [[nodiscard]] ShardId place_of(ShardId shard) const {
    return replica_.stood_in_for.contains(shard) ? kStandInShard : shard;
  }
  [[nodiscard]] Home home_of(ShardId shard) const {
    return replica_.store.index_of(place_of(shard));
  }
  [[nodiscard]] bool is_current(const Home& home, ShardId shard) const {
    return home.lock() == home_of(shard).lock();
  }
  void note_loaded(const Segment& segment);

  // The server answers for the blocks that its save has left out as for those in its memory. In the
  // shards in which it has a part, they count among its holdings, and their room is kept.
  void add(Omission omission);
  void on_map();
  void add_to(std::vector<Holding>& holdings) const;
  // Stores a block of the segment that is not there. False if it finds no room.
  bool load(const Segment& segment, const BlockCopy& copy);
  [[nodiscard]] bool has_room_for(const Segment& segment) const;
  [[nodiscard]] const absl::btree_map<Segment, Omission>& omissions() const { return omissions_; }
  // Stores the omitted blocks that are still missing as damaged. It does nothing without room.
  void give_up(const Segment& segment);
  void remove_regions(RegionId first, RegionId below);

 private:
  [[nodiscard]] bool is_loaded_in(ShardId place, const Segment& segment) const;
  [[nodiscard]] bool has_part(ShardId shard) const {
    const auto& shards = replica_.map().shards;
    return shard < shards.size() && shards[shard].has_role(replica_.options.id);
  }
  [[nodiscard]] bool keeps_room_for(ShardId shard) const {
    return replica_.is_member() && has_part(shard);
  }
  void forget_omission(Segment segment);

  Replica& replica_;
  absl::btree_map<Segment, Home> loaded_;
  absl::btree_map<Segment, Omission> omissions_;  // Those that are still to be loaded.
  // How many of their blocks are.
  absl::btree_map<Segment, std::uint32_t> unloaded_;
  absl::btree_map<ShardId, std::uint32_t> unloaded_by_shard_;
};

}  // namespace ff
