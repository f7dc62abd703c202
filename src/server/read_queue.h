// Queues Gathers in a scheduler, and hands out the slices that it picks. That is all that happens
// under a lock: the thread that picked them reads and sends them once it has let go of it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/mpsc_queue.h"
#include "link/scheduler/link_scheduler.h"
#include "server/counters.h"
#include "server/crowd_watch.h"
#include "server/read_access.h"

namespace ff {

class ReadQueue {
 public:
  ReadQueue(ReadAccess& access, Network& network, LinkScheduler& scheduler, TrafficCounts& counts)
      : access_(access), network_(network), scheduler_(scheduler), counts_(counts) {}

  // Refuses it, sends a crowd's part of it away, leaves it to the relay, or pushes it.
  void take(Asker asker, const Gather& gather, bool is_machines, Nanos now);
  void push(const OrderPtr& order, Nanos now);
  void on_expedite(LinkId link, const Expedite& expedite, Nanos now);
  // In place of `take`, with no lock. Null unless it can be answered as it stands, and the wire has
  // room. What it has answered is counted later, under the lock.
  std::unique_ptr<Chore> bypass(Asker asker, const Gather& gather, SharedWire& wire, Nanos now);
  void count_bypassed();
  [[nodiscard]] bool is_all_counted() const { return bypassed_.empty(); }

  // For its transfers, in their turn or when they are dropped. Neighbours are joined, so `flush`
  // must follow.
  void serve(const Transfer& transfer, Nanos now);
  void refuse(const Transfer& transfer, Reason reason);
  // Sends it ahead of the transfers that were picked with it: in their first send, if it can.
  void ask(const Question& question, const Transfer& first);
  void flush();
  // Whether each of its pieces' shards has changed since it was routed.
  [[nodiscard]] bool is_outdated(const Transfer& transfer, const ClusterMap& map) const;

 private:
  struct Queued {
    OrderPtr order;
    std::size_t slices_left = 0;
  };
  // Slices that go together.
  struct Run {
    std::uint64_t serial = 0;
    OrderPtr order;
    std::size_t slices = 0;
    ReadOrder::Slice total;
    bool is_prefetch = false;
    std::optional<Reason> refusal;
    std::uint32_t waited_us = 0;
  };

  // Null, and it has been refused, if it is malformed or needs a newer map.
  OrderPtr check(Asker asker, const Gather& gather, Nanos now);
  // Returns what is left of it, which may be null.
  OrderPtr send_away(OrderPtr order, Nanos now);
  [[nodiscard]] bool needs_relay(const ReadOrder& order);
  void push_slice(std::uint64_t serial, const ReadOrder& order, std::size_t slice, Urgency urgency,
                  Nanos now);
  void add_to_run(const Transfer& transfer, std::optional<Reason> refusal);
  void count(const Run& run);
  void hand_out(Run run);
  void send_gap(Asker asker, std::uint64_t id, AnswerRange range, Reason reason);

  MpscQueue<Run> bypassed_;
  ReadAccess& access_;
  Network& network_;
  LinkScheduler& scheduler_;
  TrafficCounts& counts_;
  CrowdWatch crowds_{access_.options, scheduler_};
  absl::flat_hash_map<std::uint64_t, Queued> queued_;                                // By serial.
  absl::flat_hash_map<std::pair<LinkId, std::uint64_t>, std::uint64_t> prefetches_;  // By id.
  std::uint64_t last_serial_ = 0;
  Run run_;
};

}  // namespace ff
