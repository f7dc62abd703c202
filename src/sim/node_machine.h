// An Agent and its I/O workers, as the one machine that a simulated host runs.
#pragma once

#include "agent/agent.h"
#include "agent/io_worker.h"
#include "sim/host.h"

namespace ff::sim {

// An I/O worker is run only once something has woken it, as its thread would be.
class NodeMachine final : public Machine, public ThreadGroups {
 public:
  NodeMachine(const AgentOptions& options, Network& network, LeaseTable& leases);

  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override;
  void on_closed(LinkId link, Nanos now) override;
  void advance(Lane lane, Nanos now) override;
  [[nodiscard]] Nanos next_due(Lane lane) const override;

  [[nodiscard]] ThreadGroup thread_group_for(const Packet& packet) const override;
  void advance_thread_group(ThreadGroup thread_group, Nanos now) override;
  [[nodiscard]] Nanos thread_group_due(ThreadGroup thread_group) const override;

  [[nodiscard]] Agent& agent() { return agent_; }
  // From now on nothing arrives on the read links of its prefetches.
  void stall_prefetches() { are_prefetches_stalled_ = true; }

 private:
  class Runner final : public IoWorkerHost {
   public:
    Runner(NodeMachine& node, std::uint32_t number, LeaseTable& leases, const Timing& timing);

    LinkId connect(const ServerEntry& server) override;
    void close(LinkId read_link) override;
    void send(LinkId read_link, const Message& message) override {
      node_.network_.send(read_link, lane(), message);
    }
    [[nodiscard]] Lane lane() const { return lane_of(io_worker.urgency()); }
    void advance(Nanos now);

    IoWorker io_worker;
    ThreadGroup thread_group;
    Nanos due = kNever;

   private:
    NodeMachine& node_;
  };

  AgentOptions complete(AgentOptions options);

  Network& network_;
  const std::shared_ptr<SharedAdmission> admission_;
  Agent agent_;
  std::deque<Runner> runners_;
  absl::flat_hash_map<LinkId, Runner*> read_links_;
  bool are_prefetches_stalled_ = false;
};

}  // namespace ff::sim
