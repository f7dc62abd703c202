// A server whose reads have threads of their own, as in the daemon.
#pragma once

#include "server/server.h"
#include "sim/host.h"

namespace ff::sim {

class ServerThreadGroups final : public Machine, public ThreadGroups {
 public:
  ServerThreadGroups(Host& host, Server& server)
      : host_(&host), server_(&server), reads_(&server.set_demand_apart(host)) {}

  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override {
    machine_of(host_->working()).on_message(link, lane, message, now);
  }
  // Neither minds a link that is the other's.
  void on_closed(LinkId link, Nanos now) override {
    server_->on_closed(link, now);
    reads_->on_closed(link, now);
  }
  void advance(Lane /*lane*/, Nanos /*now*/) override {}
  [[nodiscard]] Nanos next_due(Lane /*lane*/) const override { return kNever; }

  [[nodiscard]] ThreadGroup thread_group_for(const Packet& packet) const override {
    const bool is_read = packet.read_link && packet.read_link != Urgency::kPrefetch;
    return (is_read ? kFirstReadThreadGroup : 0) + static_cast<ThreadGroup>(packet.lane);
  }
  void advance_thread_group(ThreadGroup thread_group, Nanos now) override {
    machine_of(thread_group).advance(lane_for(thread_group), now);
  }
  [[nodiscard]] Nanos thread_group_due(ThreadGroup thread_group) const override {
    return machine_of(thread_group).next_due(lane_for(thread_group));
  }

 private:
  static Lane lane_for(ThreadGroup thread_group) {
    return static_cast<Lane>(thread_group % kFirstReadThreadGroup);
  }
  [[nodiscard]] Machine& machine_of(ThreadGroup thread_group) const {
    return thread_group < kFirstReadThreadGroup ? static_cast<Machine&>(*server_) : *reads_;
  }

  Host* host_;
  Server* server_;
  DemandReads* reads_;
};

}  // namespace ff::sim
