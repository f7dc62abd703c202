#include "server/repair_source.h"

namespace ff {

void RepairSource::on_wanted(LinkId link, const Wanted& wanted, Nanos now) {
  replica_.maps.notice(link, wanted.epoch, now);
  if (replica_.config(wanted.shard, wanted.epoch) == nullptr) return;
  if (wanted.keys.empty()) return repairer_.on_released(wanted.shard);
  const std::pair request{wanted.epoch, wanted.cursor};
  if (wanted.cursor != 0 && std::exchange(taken_[{link, wanted.shard}], request) == request) return;
  const Transfer transfer{.link = link, .kind = TransferKind::kRepair, .task = next_task_++};
  tasks_[transfer.task] = wanted;
  queue(transfer, now);
}

void RepairSource::on_closed(LinkId link) {
  absl::erase_if(taken_, [&](const auto& each) { return each.first.first == link; });
}

void RepairSource::queue(const Transfer& transfer, Nanos now) {
  const Wanted& wanted = tasks_.at(transfer.task);
  repairer_.put_off_offer(wanted.shard, now);
  const auto traffic = wanted.cursor == 0 ? TrafficClass::kBatch : TrafficClass::kRebuild;
  if (replica_.scheduler->push(traffic, transfer, now)) return;
  taken_.erase({transfer.link, wanted.shard});
  tasks_.erase(transfer.task);
}

void RepairSource::serve(const Transfer& transfer, Nanos now) {
  Wanted& wanted = tasks_.at(transfer.task);
  const bool is_current = replica_.config(wanted.shard, wanted.epoch) != nullptr;
  while (is_current && !wanted.keys.empty()) {
    const auto repair = repairer_.sound_copy(wanted.shard, wanted.keys.back());
    wanted.keys.pop_back();
    if (!repair) continue;
    replica_.network.lend(transfer.link, Lane::kBulk, *repair);
    if (!wanted.keys.empty()) return queue(transfer, now);
  }
  if (is_current && wanted.cursor != 0) {
    replica_.network.send(transfer.link, Lane::kBulk,
                          Offer{wanted.cursor, wanted.epoch, wanted.shard, replica_.options.id});
  }
  tasks_.erase(transfer.task);
}

}  // namespace ff
