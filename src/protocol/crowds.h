// The sealed extents that a reader gets through relays, because their copies said they are crowded.
// An agent keeps such notes for its prefetches, and each thread of a program for its own reads.
#pragma once

#include <vector>

#include "protocol/route_table.h"

namespace ff {

class Crowds {
 public:
  struct Way {
    ServerId relay = kNoServer;  // kNoServer: ask a copy.
    Place place = kRootPlace;
    bool takes_relay = false;  // As in Gather.
  };
  // As in Gap.
  struct Advice {
    Place place = kRootPlace;
    bool offers_spot = false;
  };

  // Relays may be late because the copy is overloaded. If the whole crowd then came back for good,
  // it would keep them late. So a read shuns them only once it has left two.
  Way way_to(const RouteTable& routes, BlockKey key, ShardId shard, Urgency urgency,
             int relays_left, Nanos now) {
    if (relays_left >= 2) return {};
    const Place place = place_for(key, urgency, now);
    if (place == kRootPlace) return {.takes_relay = true};
    if (const Epoch epoch = routes.epoch(); std::exchange(tree_epoch_, epoch) != epoch) {
      tree_.assign(routes.server_count(),
                   [&](ServerId id) { return routes.servers[id].may_relay.load(); });
    }
    const ServerId relay = tree_.server_at(key, place, routes.primary(shard));
    if (relay == kNoServer || routes.servers[relay].is_silent) return {};
    return {relay, place, !is_below_root(place)};
  }

  // A read that was made at this place has been sent away.
  void on_crowded(BlockKey key, Place from, Advice advice, Urgency urgency, Nanos now) {
    notes_.resize(kNotes);
    Note& held = note_at(key);
    if (from == kSpotPlace) {  // The spot is overloaded, so single reads take to the tree.
      if (find(key, now) != nullptr) held.singles = held.place;
      return;
    }
    if (find(key, now) == nullptr) note(key, advice.place, kExtentsAhead, now);
    if (urgency == Urgency::kSingle && held.singles == kRootPlace) {
      held.singles = advice.offers_spot ? kSpotPlace : held.place;
    }
  }
  void leave(BlockKey key) {
    if (!notes_.empty() && note_at(key).extent == extent_of(key)) note_at(key) = {};
  }

 private:
  // kRootPlace: ask a copy. Bulk reads that run on from a crowded extent take the crowd to be doing
  // the same. Asking each extent's copies first would cost a round trip, and fill their links.
  Place place_for(BlockKey key, Urgency urgency, Nanos now) {
    if (now >= last_until_) return kRootPlace;
    const Note* known = find(key, now);
    if (urgency == Urgency::kSingle) return known != nullptr ? known->singles : kRootPlace;
    if (known != nullptr) return known->place;
    if (key.block < kExtentBlocks) return kRootPlace;
    const Note* before = find({key.region, key.block - kExtentBlocks}, now);
    if (before == nullptr || before->extents_ahead == 0) return kRootPlace;
    const auto ahead = static_cast<std::uint16_t>(before->extents_ahead - 1);
    return note(key, before->place, ahead, now);
  }

  static constexpr std::size_t kNotes = 1024;
  // Long, since a relay that has the blocks is as quick as a copy.
  static constexpr Nanos kMemoryNs = 500 * kMillisecond;
  // 512 MiB. A crowd spreads out as it scans, until no one extent shows it to a copy, so a run must
  // keep its place for long. One that has lost its crowd wastes the relays' fetches meanwhile.
  static constexpr std::uint16_t kExtentsAhead = 4096;

  struct Note {
    BlockKey extent;
    Nanos until = 0;
    Place place = kRootPlace;
    std::uint16_t extents_ahead = 0;  // How far a run may take this place along.
    // A relay that must fetch the block is slow, so single reads stay with a copy that has room.
    Place singles = kRootPlace;
  };

  // A region's extents lie side by side, so a run never pushes out its own notes.
  Note& note_at(BlockKey key) {
    return notes_[(mix(key.region) + key.block / kExtentBlocks) % kNotes];
  }
  Place note(BlockKey key, Place place, std::uint16_t extents_ahead, Nanos now) {
    last_until_ = now + kMemoryNs;
    note_at(key) = {extent_of(key), last_until_, place, extents_ahead};
    return place;
  }
  const Note* find(BlockKey key, Nanos now) {
    const Note& held = note_at(key);
    return held.extent == extent_of(key) && now < held.until ? &held : nullptr;
  }

  RelayTree tree_;
  Epoch tree_epoch_ = 0;
  std::vector<Note> notes_;  // Empty until the first crowd.
  Nanos last_until_ = 0;
};

}  // namespace ff
