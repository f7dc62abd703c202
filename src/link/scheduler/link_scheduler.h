// Decides what a server's link carries next: demand by weight, then rebuild, then prefetch by
// weight × accuracy. Requests wait here, so that the wire stays nearly empty.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "link/link.h"
#include "link/scheduler/shared_wire.h"
#include "protocol/machine.h"

namespace ff {

enum class TransferKind : std::uint8_t {
  kDemandSlice,  // Of a Gather.
  kPrefetchSlice,
  kReferral,  // It has had its turn, and waits for a write.
  kWrite,
  kFill,
  kRepair,
  kSegment,
};

// A request that will put bytes on the wire.
struct Transfer {
  LinkId link = kNoLink;
  TransferKind kind = TransferKind::kDemandSlice;
  TenantId tenant = 0;
  Nanos deadline = kNever;                // Only a prefetch is dropped at it.
  std::uint64_t task = 0;                 // Names it among those of its kind.
  std::uint32_t bytes = kWireBlockBytes;  // Its cost on the link. Above 0.
};

// An echo for the server to send, ahead of what was picked with it.
struct Question {
  LinkId link = kNoLink;
  Lane lane = Lane::kBulk;
  Echo echo;
};

class LinkScheduler {
 public:
  virtual ~LinkScheduler() = default;

  // False if the tenant's queue for this class is full.
  virtual bool push(TrafficClass traffic, const Transfer& transfer, Nanos now) = 0;
  // Takes a waiting prefetch out of its queue. False if it is not there. On each link, a tenant's
  // tasks of one kind must rise.
  virtual bool withdraw(const Transfer& prefetch) = 0;
  // Ends the patience of the waiting prefetches that match. Their tenants pay nothing for them.
  virtual void expire_if(const std::function<bool(const Transfer&)>& /*matches*/) {}
  // How many single reads and writes wait.
  [[nodiscard]] virtual std::size_t waiting_demand() const { return 0; }
  // Appends what the lane should send now: kDemand on one, and the rest on the other. The
  // caller sends it all before it asks for that lane again. Prefetches past their deadline go to
  // `dropped`.
  virtual std::optional<Question> pick(Lane lane, Nanos now, WireLoad wire,
                                       std::vector<Transfer>& send,
                                       std::vector<Transfer>& dropped) = 0;
  [[nodiscard]] virtual Nanos next_due(Lane lane) const = 0;
  // For threads that send only batches. The first is as `pick` and the second as `next_due`.
  virtual std::optional<Question> pick_batches(Nanos /*now*/, WireLoad /*wire*/,
                                               std::vector<Transfer>& /*send*/) {
    return std::nullopt;
  }
  [[nodiscard]] virtual Nanos batches_due() const { return kNever; }
  // Whether those leave the bulk lane's other threads nothing to pick.
  [[nodiscard]] virtual bool has_only_batches() const { return false; }
  // While their threads are busy, batches keep their places and leave the link to others.
  virtual void hold_batches(bool /*held*/) {}
  // When the wire will be idle though single reads are in the queue: they then wait only for a
  // thread.
  [[nodiscard]] virtual Nanos demand_overdue_at() const { return kNever; }
  // When the bulk lane would be due if no single read waited.
  [[nodiscard]] virtual Nanos bulk_due() const { return next_due(Lane::kBulk); }
  // As in Machine.
  [[nodiscard]] virtual bool is_paced() const { return false; }
  // A peer's answer to a question.
  virtual void answered(LinkId /*link*/, const Echo& /*echo*/, Nanos /*now*/) {}
  // How fast the link's node can take prefetches, for the next kAllowanceLifeNs. 0: at any rate.
  virtual void allow(LinkId /*link*/, std::uint64_t /*bytes_per_second*/, Nanos /*now*/) {}
  // Also ends the patience of the link's prefetches.
  virtual void closed(LinkId /*link*/) {}
  // What the path has been found to carry. 0: at least the configured rate.
  [[nodiscard]] virtual double limit_bytes_per_ns() const { return 0; }

  virtual void set_weights(const std::vector<TenantWeight>& weights) = 0;
  virtual void settle(const Usage& usage, Nanos now) = 0;
  [[nodiscard]] virtual double accuracy(TenantId tenant) const = 0;
};

// For one of a server's two schedulers.
struct WireSharing {
  SharedWire* wire = nullptr;
  SharedWire::Side side = SharedWire::Side::kRest;
  // Gives a link whose demand lane can show that a queue on the way to this one delays reads. With
  // kNoLink, that queue sets no limit.
  std::function<LinkId(LinkId)> witness_for = std::identity();
};

std::unique_ptr<LinkScheduler> make_link_scheduler(const LinkOptions& options,
                                                   const WireSharing& sharing = {});

}  // namespace ff
