// The part of a server that takes the reads which programs wait for. It is a machine of its own, so
// that a daemon can give it its own lock, threads and connections: then no read waits for a thread
// that serves prefetches, applies writes or rebuilds, even if that thread loses its core.
#pragma once

#include "server/read_queue.h"

namespace ff {

class DemandReads final : public Machine {
 public:
  // What the server's machine has to say to an asker.
  struct Reply {
    Asker asker;
    Message message;
    std::vector<std::byte> payload;
  };

  DemandReads(ReadAccess& access, Network& network, SharedWire& wire, TrafficCounts& counts,
              bool is_apart);

  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override;
  void on_closed(LinkId link, Nanos now) override;
  void advance(Lane lane, Nanos now) override;
  [[nodiscard]] Nanos next_due(Lane lane) const override;
  [[nodiscard]] bool is_paced() const override { return scheduler_->is_paced(); }

  // These need no lock. The first answers a single read outside the scheduler's order, for a thread
  // that can't get the lock. It gives null for anything else, and once the link is full.
  std::unique_ptr<Chore> bypass(LinkId link, const Message& message, Nanos now);
  Mailbox<OrderPtr>& relayed() { return relayed_; }
  Mailbox<Reply>& replies() { return replies_; }
  [[nodiscard]] const LinkScheduler& scheduler() const { return *scheduler_; }

 private:
  void on_gather(Asker asker, const Gather& gather, Nanos now);
  void follow_weights();

  Mailbox<Reply> replies_;
  Mailbox<OrderPtr> relayed_;
  ReadAccess& access_;
  Network& network_;
  SharedWire& wire_;
  const std::unique_ptr<LinkScheduler> scheduler_;
  ReadQueue queue_;
  std::vector<Transfer> picked_;
  Epoch seen_epoch_ = 0;
  std::vector<TenantWeight> weights_;  // That the scheduler has.
  const bool is_apart_;
};

}  // namespace ff
