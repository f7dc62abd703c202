#include "server/demand_reads.h"

#include "protocol/codec.h"

namespace ff {

DemandReads::DemandReads(ReadAccess& access, Network& network, SharedWire& wire,
                         TrafficCounts& counts, bool is_apart)
    : access_(access),
      network_(network),
      wire_(wire),
      scheduler_(make_link_scheduler(
          access.options.link, {&wire, SharedWire::Side::kDemandReads,
                                [this](LinkId /*link*/) { return wire_.bystander.read_link(); }})),
      queue_(access, network, *scheduler_, counts),
      is_apart_(is_apart) {}

void DemandReads::on_message(LinkId link, Lane lane, const Message& message, Nanos now) {
  if (const auto* gather = std::get_if<Gather>(&message)) {
    on_gather({link, lane, is_apart_}, *gather, now);
  } else if (const auto* echo = std::get_if<Echo>(&message)) {
    scheduler_->answered(link, *echo, now);
  } else if (std::holds_alternative<Ping>(message)) {
    network_.send(link, lane, Ping{.is_answer = true});
  }
}

void DemandReads::on_gather(Asker asker, const Gather& gather, Nanos now) {
  if (gather.urgency == Urgency::kPrefetch) {
    return network_.send(asker.link, asker.lane,
                         Gap{gather.id, whole_range(gather), 0, Reason::kInvalid});
  }
  if (asker.lane == Lane::kDemand) {
    wire_.bystander.note_single(gather.session, asker.link, now);
  } else {
    wire_.bystander.note_batch(gather.session, now);
  }
  follow_weights();
  queue_.take(asker, gather, /*is_machines=*/false, now);
}

std::unique_ptr<Chore> DemandReads::bypass(LinkId link, const Message& message, Nanos now) {
  const auto* gather = std::get_if<Gather>(&message);
  if (gather == nullptr || gather->urgency != Urgency::kSingle) return nullptr;
  return queue_.bypass({link, Lane::kDemand, is_apart_}, *gather, wire_, now);
}

// Maps come to the server's machine, which has another lock.
void DemandReads::follow_weights() {
  const EpochReclaimer::Visit visit = access_.store.grace().visit();
  const ClusterMap& map = *access_.view().map;
  if (std::exchange(seen_epoch_, map.epoch) == map.epoch || map.weights == weights_) return;
  weights_ = map.weights;
  scheduler_->set_weights(weights_);
}

void DemandReads::on_closed(LinkId link, Nanos /*now*/) {
  scheduler_->closed(link);
  wire_.bystander.closed(link);
}

void DemandReads::advance(Lane lane, Nanos now) {
  queue_.count_bypassed();
  // They have had their turn on the link.
  for (Reply& reply : replies_.take_all()) {
    if (Payload* payload = payload_of(reply.message)) *payload = {reply.payload};
    network_.send(reply.asker.link, reply.asker.lane, reply.message);
  }
  for (const OrderPtr& order : relayed_.take_all()) queue_.push(order, now);
  picked_.clear();
  if (const auto question = scheduler_->pick(lane, now, network_.wire(now), picked_, picked_)) {
    queue_.ask(*question, picked_.front());
  }
  for (const Transfer& transfer : picked_) queue_.serve(transfer, now);
  queue_.flush();
}

Nanos DemandReads::next_due(Lane lane) const {
  return lane == Lane::kDemand && !(replies_.empty() && relayed_.empty() && queue_.is_all_counted())
             ? 0
             : scheduler_->next_due(lane);
}

}  // namespace ff
