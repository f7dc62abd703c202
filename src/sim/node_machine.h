// An Agent and its couriers, as the one machine that a simulated host runs.
#pragma once

#include "agent/agent.h"
#include "agent/courier.h"
#include "sim/host.h"

namespace ff::sim {

// A courier is run only once something has woken it, as its thread would be.
class NodeMachine final : public Machine, public Crews {
 public:
  NodeMachine(const AgentOptions& options, Network& network, LeaseTable& leases);

  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override;
  void on_closed(LinkId link, Nanos now) override;
  void advance(Lane lane, Nanos now) override;
  [[nodiscard]] Nanos next_due(Lane lane) const override;

  [[nodiscard]] Crew crew_for(const Packet& packet) const override;
  void advance_crew(Crew crew, Nanos now) override;
  [[nodiscard]] Nanos crew_due(Crew crew) const override;

  [[nodiscard]] Agent& agent() { return agent_; }
  // From now on nothing arrives on the lines of its prefetches.
  void stall_prefetches() { are_prefetches_stalled_ = true; }

 private:
  class Runner final : public CourierHost {
   public:
    Runner(NodeMachine& node, std::uint32_t number, LeaseTable& leases, const Timing& timing);

    LinkId connect(const ServerEntry& server) override;
    void close(LinkId line) override;
    void send(LinkId line, const Message& message) override {
      node_.network_.send(line, lane(), message);
    }
    [[nodiscard]] Lane lane() const { return lane_of(courier.urgency()); }
    void advance(Nanos now);

    Courier courier;
    Crew crew;
    Nanos due = kNever;

   private:
    NodeMachine& node_;
  };

  AgentOptions complete(AgentOptions options);

  Network& network_;
  const std::shared_ptr<SharedAdmission> admission_;
  Agent agent_;
  std::deque<Runner> runners_;
  absl::flat_hash_map<LinkId, Runner*> lines_;
  bool are_prefetches_stalled_ = false;
};

}  // namespace ff::sim
