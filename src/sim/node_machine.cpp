#include "sim/node_machine.h"

namespace ff::sim {

NodeMachine::NodeMachine(const AgentOptions& options, Network& network, LeaseTable& leases)
    : network_(network),
      admission_(std::make_shared<SharedAdmission>(options.link, options.seed)),
      agent_(complete(options), network, leases) {
  for (std::uint32_t number = 0; number < options.couriers.staff.size(); ++number) {
    runners_.emplace_back(*this, number, leases, options.timing);
  }
}

AgentOptions NodeMachine::complete(AgentOptions options) {
  options.admission = admission_;
  options.couriers.wake_courier = [this](std::uint32_t courier) { runners_[courier].due = 0; };
  return options;
}

void NodeMachine::on_message(LinkId link, Lane lane, const Message& message, Nanos now) {
  const auto line = lines_.find(link);
  if (line == lines_.end()) return agent_.on_message(link, lane, message, now);
  if (are_prefetches_stalled_ && line->second->courier.urgency() == Urgency::kPrefetch) return;
  line->second->due = 0;
  line->second->courier.on_message(link, message, now);
}

void NodeMachine::on_closed(LinkId link, Nanos now) {
  const auto line = lines_.find(link);
  if (line == lines_.end()) return agent_.on_closed(link, now);
  line->second->due = 0;
  line->second->courier.on_closed(link, now);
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

Crew NodeMachine::crew_for(const Packet& packet) const {
  const auto line = lines_.find(packet.link);
  return line == lines_.end() ? static_cast<Crew>(packet.lane) : line->second->crew;
}

void NodeMachine::advance_crew(Crew crew, Nanos now) {
  if (crew < kFirstReadCrew) return agent_.advance(static_cast<Lane>(crew), now);
  runners_[crew - kFirstReadCrew].advance(now);
}

Nanos NodeMachine::crew_due(Crew crew) const {
  if (crew < kFirstReadCrew) return agent_.next_due(static_cast<Lane>(crew));
  return runners_[crew - kFirstReadCrew].due;
}

NodeMachine::Runner::Runner(NodeMachine& node, std::uint32_t number, LeaseTable& leases,
                            const Timing& timing)
    : courier(number, node.agent_.couriers(), leases,
              node.admission_->join(class_of(node.agent_.couriers().staff().urgency_of(number)),
                                    [this] { due = 0; }),
              timing, *this),
      crew(kFirstReadCrew + number),
      node_(node) {}

void NodeMachine::Runner::advance(Nanos now) {
  due = kNever;
  courier.advance(now);
  const Nanos next = courier.rest(now);
  due = std::min(due, next);
}

LinkId NodeMachine::Runner::connect(const ServerEntry& server) {
  const LinkId line = node_.network_.connect_line(server, courier.urgency());
  node_.lines_[line] = this;
  return line;
}

void NodeMachine::Runner::close(LinkId line) {
  node_.lines_.erase(line);
  node_.network_.close(line);
}

}  // namespace ff::sim
