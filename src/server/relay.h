// Passes on crowded sealed blocks that this server has no copy of, from a small cache.
//
// A sealed block never changes and its region's id is never reused, so whatever a full copy once
// sent stays right under any later map. Trouble of any kind ends in a refusal, and the reader then
// asks a copy.
#pragma once

#include <deque>

#include "server/replica.h"

namespace ff {

class Relay {
 public:
  // `queue` is the machine's own.
  Relay(Replica& replica, ReadQueue& queue) : replica_(replica), queue_(queue) {}

  // A crowd comes without warning, and a handshake takes longer than the fetch.
  void link_to_sources();
  void on_expedite(LinkId link, const Expedite& expedite);

  // Answers from further up the tree.
  void on_fragment(const Fragment& fragment, Nanos now);
  void on_gap(const Gap& gap) { give_up(gap.id); }
  void on_closed(LinkId link);

  // Takes the orders in ReadAccess::relayed, and queues each for the link once its blocks are here.
  void take_orders(Nanos now);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return replica_.reads.relayed.empty() ? next_check_ : 0; }

 private:
  // Each place has its own stripes. A request then only ever waits for one nearer the root, even
  // between servers whose maps differ. So has each shard, since a tenant may name a wrong one, in
  // which the blocks read as zeros.
  struct Name {
    BlockKey first;
    Place place;
    ShardId shard;

    bool operator==(const Name&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Name& name) {
      return Hash::combine(std::move(hash), name.first, name.place, name.shard);
    }
  };
  using Blocks = std::uint32_t;  // A bit for each of a stripe's.

  struct Waiter {
    std::shared_ptr<ReadOrder> order;  // Null once it has been queued or refused.
    bool is_machines = false;          // Else it came to DemandReads.
    std::size_t missing = 0;
  };
  struct Want {
    std::shared_ptr<Waiter> waiter;
    std::uint32_t piece = 0;
    std::uint32_t offset = 0;  // In the stripe.
  };
  struct Stripe {
    std::array<std::shared_ptr<const RelayedBlock>, kStripeBlocks> blocks;
    Blocks asked = 0;
    Blocks awaited = 0;          // They have been asked for as single reads.
    std::uint64_t prefetch = 0;  // The request, while that is one.
    std::vector<Want> wants;
  };
  struct Request {
    Name name;
    absl::InlinedVector<RoutedPiece, kStripeBlocks> pieces;
    std::size_t missing = 0;
    TenantId tenant = 0;
    LinkId link = kNoLink;
    Nanos asked_at = 0;
  };

  static Name name_of(const ReadOrder& order, std::size_t piece) {
    return {RelayTree::stripe_of(order.key_of(piece)), order.head.place, order.pieces[piece].shard};
  }
  void admit(const RelayedOrder& relayed, Nanos now);
  Stripe& stripe_for(const Name& name);
  void fetch(const ReadOrder& order, std::uint32_t piece, Nanos now);
  void ask(const ReadOrder& order, std::uint32_t piece, Blocks blocks, Urgency urgency, Nanos now);
  [[nodiscard]] std::pair<ServerId, Place> source_of(const ReadOrder& order,
                                                     std::uint32_t piece) const;
  void read_own(const Gather& gather, Nanos now);
  void promote(const Name& name, std::optional<TenantId> unless_of);
  void pass_on(Waiter& waiter, Nanos now);
  void refuse(Waiter& waiter);
  std::shared_ptr<ReadOrder> end_wait(Waiter& waiter);
  void give_up(std::uint64_t request);

  Replica& replica_;
  ReadQueue& queue_;
  absl::flat_hash_map<Name, std::unique_ptr<Stripe>> stripes_;
  std::deque<Name> names_;  // Oldest first.
  absl::btree_map<std::uint64_t, Request> requests_;
  // The prefetches that wait, by their links and ids.
  absl::flat_hash_map<std::pair<LinkId, std::uint64_t>, std::shared_ptr<Waiter>> prefetches_;
  std::size_t waiting_pieces_ = 0;
  std::uint64_t last_request_ = 0;
  Nanos next_check_ = kNever;
};

}  // namespace ff
