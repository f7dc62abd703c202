// A server whose reads have threads of their own, as in the daemon.
#pragma once

#include "server/server.h"
#include "sim/host.h"

namespace ff::sim {

class ServerCrews final : public Machine, public Crews {
 public:
  ServerCrews(Host& host, Server& server)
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

  [[nodiscard]] Crew crew_for(const Packet& packet) const override {
    const bool is_read = packet.line && packet.line != Urgency::kPrefetch;
    return (is_read ? kFirstReadCrew : 0) + static_cast<Crew>(packet.lane);
  }
  void advance_crew(Crew crew, Nanos now) override {
    machine_of(crew).advance(lane_for(crew), now);
  }
  [[nodiscard]] Nanos crew_due(Crew crew) const override {
    return machine_of(crew).next_due(lane_for(crew));
  }

 private:
  static Lane lane_for(Crew crew) { return static_cast<Lane>(crew % kFirstReadCrew); }
  [[nodiscard]] Machine& machine_of(Crew crew) const {
    return crew < kFirstReadCrew ? static_cast<Machine&>(*server_) : *reads_;
  }

  Host* host_;
  Server* server_;
  DemandReads* reads_;
};

}  // namespace ff::sim
