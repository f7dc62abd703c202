#include "sim/node_machine.h"

namespace ff::sim {

NodeMachine::NodeMachine(const AgentOptions& options, Network& network, LeaseTable& leases)
    : network_(network),
      admission_(std::make_shared<SharedAdmission>(options.link, options.seed)),
      agent_(complete(options), network, leases) {
  for (std::uint32_t number = 0; number < options.io_workers.worker_counts.size(); ++number) {
    runners_.emplace_back(*this, number, leases, options.timing);
  }
}

AgentOptions NodeMachine::complete(AgentOptions options) {
  options.admission = admission_;
  options.io_workers.wake_io_worker = [this](std::uint32_t io_worker) {
    runners_[io_worker].due = 0;
  };
  return options;
}

void NodeMachine::on_message(LinkId link, Lane lane, const Message& message, Nanos now) {
  const auto read_link = read_links_.find(link);
  if (read_link == read_links_.end()) return agent_.on_message(link, lane, message, now);
  if (are_prefetches_stalled_ && read_link->second->io_worker.urgency() == Urgency::kPrefetch)
    return;
  read_link->second->due = 0;
  read_link->second->io_worker.on_message(link, message, now);
}

void NodeMachine::on_closed(LinkId link, Nanos now) {
  const auto read_link = read_links_.find(link);
  if (read_link == read_links_.end()) return agent_.on_closed(link, now);
  read_link->second->due = 0;
  read_link->second->io_worker.on_closed(link, now);
}

void NodeMachine::advance(Lane lane, Nanos now) {
  if (agent_.next_due(lane) <= now) agent_.advance(lane, now);
  for (Runner& runner : runners_) {
    if (runner.lane() == lane && runner.due <= now) runner.advance(now);
  }
}

Nanos NodeMachine::next_due(Lane lane) const {
  Nanos due = agent_.next_due(lane);
  for (const Runner& runner : runners_) {
    if (runner.lane() == lane) due = std::min(due, runner.due);
  }
  return due;
}

ThreadGroup NodeMachine::thread_group_for(const Packet& packet) const {
  const auto read_link = read_links_.find(packet.link);
  return read_link == read_links_.end() ? static_cast<ThreadGroup>(packet.lane)
                                        : read_link->second->thread_group;
}

void NodeMachine::advance_thread_group(ThreadGroup thread_group, Nanos now) {
  if (thread_group < kFirstReadThreadGroup)
    return agent_.advance(static_cast<Lane>(thread_group), now);
  runners_[thread_group - kFirstReadThreadGroup].advance(now);
}

Nanos NodeMachine::thread_group_due(ThreadGroup thread_group) const {
  if (thread_group < kFirstReadThreadGroup) return agent_.next_due(static_cast<Lane>(thread_group));
  return runners_[thread_group - kFirstReadThreadGroup].due;
}

NodeMachine::Runner::Runner(NodeMachine& node, std::uint32_t number, LeaseTable& leases,
                            const Timing& timing)
    : io_worker(number, node.agent_.io_workers(), leases,
                node.admission_->join(
                    class_of(node.agent_.io_workers().worker_counts().urgency_of(number)),
                    [this] { due = 0; }),
                timing, *this),
      thread_group(kFirstReadThreadGroup + number),
      node_(node) {}

void NodeMachine::Runner::advance(Nanos now) {
  due = kNever;
  io_worker.advance(now);
  const Nanos next = io_worker.rest(now);
  due = std::min(due, next);
}

LinkId NodeMachine::Runner::connect(const ServerEntry& server) {
  const LinkId read_link = node_.network_.connect_read_link(server, io_worker.urgency());
  node_.read_links_[read_link] = this;
  return read_link;
}

void NodeMachine::Runner::close(LinkId read_link) {
  node_.read_links_.erase(read_link);
  node_.network_.close(read_link);
}

}  // namespace ff::sim
