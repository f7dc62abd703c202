#include "server/read_queue.h"

#include "server/range_reader.h"
#include "server/sum_reader.h"

#include "base/trial.h"

namespace ff {
namespace {

TrafficClass traffic_for(Urgency urgency) {
  if (urgency == Urgency::kPrefetch) return TrafficClass::kPrefetch;
  return urgency == Urgency::kSingle ? TrafficClass::kDemand : TrafficClass::kBatch;
}

// A transfer's task is its order's serial, and then its slice's index. Demand is charged for the
// server's work where that is more than its bytes: as what this link would carry meanwhile.
Transfer transfer_of(std::uint64_t serial, const ReadOrder& order, std::size_t index,
                     Urgency urgency, const LinkOptions& link) {
  constexpr double kGbpsOfWorkBytes = 25;
  const ReadOrder::Slice& slice = order.slices[index];
  const bool is_prefetch = urgency == Urgency::kPrefetch;
  const auto work_bytes =
      static_cast<std::uint32_t>(slice.work_bytes * link.gbps / kGbpsOfWorkBytes);
  return {.link = order.asker.link,
          .kind = is_prefetch ? TransferKind::kPrefetchSlice : TransferKind::kDemandSlice,
          .tenant = order.head.tenant,
          .deadline = order.deadline(),
          .task = serial * kMostGatherPieces + index,
          .bytes = std::max(slice.link_bytes, is_prefetch ? 0 : work_bytes)};
}

class ReadChore final : public Chore {
 public:
  ReadChore(ReadAccess& access, OrderPtr order, AnswerRange range, bool is_prefetch,
            std::uint32_t waited_us)
      : access_(access),
        order_(std::move(order)),
        range_(range),
        is_prefetch_(is_prefetch),
        waited_us_(waited_us) {}

  void run(Outlet& outlet) override {
    if (order_->head.urgency == Urgency::kSingle) trial::stamp(2, order_->head.session, order_->head.id);
    if (!order_->relayed.empty()) return pass_on(outlet);
    visit_ = access_.store.grace().visit();
    std::vector<Referral::Item> referred;
    if (order_->is_of_sums()) {
      read_sums(access_, *order_, range_, waited_us_, outlet);
    } else {
      referred = read_range(access_, *order_, range_, waited_us_, outlet);
    }
    // One piece at random stands for all.
    const std::size_t sample = range_.first_piece + mix(order_->came_at) % range_.pieces;
    access_.heat.note(order_->pieces[sample].shard, range_.bytes);
    if (!referred.empty()) access_.referrals.post({order_, is_prefetch_, std::move(referred)});
  }

 private:
  void pass_on(Outlet& outlet) const {
    const std::span<std::byte> room = outlet.room(range_.bytes);
    Fragment fragment{order_->head.id, range_, 0, waited_us_, {room}};
    for (std::byte* to = room.data();
         const auto& block :
         std::span(order_->relayed).subspan(range_.first_piece, range_.pieces)) {
      to = std::copy_n(block->data.data(), block->data.size(), to);
      fragment.sum += block->crc;
    }
    outlet.send(fragment);
  }

  ReadAccess& access_;
  const OrderPtr order_;
  const AnswerRange range_;
  const bool is_prefetch_;
  const std::uint32_t waited_us_;
  Grace::Visit visit_;  // The outlet may have frames until the chore is destroyed.
};

class EchoChore final : public Chore {
 public:
  explicit EchoChore(const Echo& echo) : echo_(echo) {}
  void run(Outlet& outlet) override { outlet.send(echo_); }

 private:
  const Echo echo_;
};

}  // namespace

void ReadQueue::take(Asker asker, const Gather& gather, bool is_machines, Nanos now) {
  const Grace::Visit visit = access_.store.grace().visit();
  OrderPtr order = check(asker, gather, now);
  if (order && order->is_sealed_blocks && gather.takes_relay) order = send_away(order, now);
  if (!order) return;
  needs_relay(*order) ? access_.relayed.post({order, is_machines}) : push(order, now);
}

std::unique_ptr<Chore> ReadQueue::bypass(Asker asker, const Gather& gather, SharedWire& wire,
                                         Nanos now) {
  const Grace::Visit visit = access_.store.grace().visit();
  const ClusterMap& map = *access_.view().map;
  if (map.epoch < gather.epoch || gather.place != kRootPlace ||
      gather.answer_bytes > kMostFragmentBytes) {
    return nullptr;
  }
  Run run{.order = ReadOrder::from(gather, asker, access_.options, map.shards.size(), now),
          .total = {whole_range(gather)}};
  if (!run.order) return nullptr;
  for (const ReadOrder::Slice& slice : run.order->slices) run.total.link_bytes += slice.link_bytes;
  if (!wire.try_take(run.total.link_bytes, access_.options.link.gbps, now)) return nullptr;
  bypassed_.push(run);
  return std::make_unique<ReadChore>(access_, std::move(run.order), run.total.range, false, 0);
}

void ReadQueue::count_bypassed() {
  bypassed_.drain([&](const Run& run) { count(run); });
}

// The answer is small, so it does not wait for a turn, and the link stays free for others.
OrderPtr ReadQueue::send_away(OrderPtr order, Nanos now) {
  if (order->slices.size() != order->pieces.size()) return order;
  const std::vector<Gap> gaps = crowds_.judge(*order, *access_.view().map, now);
  if (gaps.empty()) return order;
  auto rest = std::make_shared<ReadOrder>(*order);
  for (std::uint32_t erased = 0; const Gap& gap : gaps) {
    network_.send(order->asker.link, order->asker.lane, gap);
    const auto* first = rest->slices.begin() + gap.range.first_piece - erased;
    rest->slices.erase(first, first + gap.range.pieces);
    erased += gap.range.pieces;
    access_.sent_to_relays += gap.range.pieces;
  }
  return rest->slices.empty() ? nullptr : rest;
}

bool ReadQueue::needs_relay(const ReadOrder& order) {
  const auto is_deleted = [&](const GatherPart& part) {
    return access_.view().map->is_deleted(part.region);
  };
  if (order.head.place == kRootPlace || !order.is_sealed_blocks ||
      std::ranges::any_of(order.head.parts, is_deleted)) {
    return false;
  }
  for (std::size_t piece = 0; piece < order.pieces.size(); ++piece) {
    if (objection_to_piece(access_, order, piece)) return true;
  }
  return false;
}

OrderPtr ReadQueue::check(Asker asker, const Gather& gather, Nanos now) {
  const ClusterMap& map = *access_.view().map;
  const bool is_behind = map.epoch < gather.epoch;
  OrderPtr order = ReadOrder::from(gather, asker, access_.options,
                                   is_behind ? SIZE_MAX : map.shards.size(), now);
  if (order && !is_behind) return order;
  send_gap(asker, gather.id, whole_range(gather), order ? Reason::kRetry : Reason::kInvalid);
  if (order) access_.referrals.post({std::move(order)});
  return nullptr;
}

void ReadQueue::push(const OrderPtr& order, Nanos now) {
  const std::uint64_t serial = ++last_serial_;
  queued_[serial] = {order, order->slices.size()};
  if (order->head.urgency == Urgency::kPrefetch) {
    std::uint64_t& offered_bytes = counts_[order->head.tenant].offered_bytes;
    for (const ReadOrder::Slice& slice : order->slices) offered_bytes += slice.link_bytes;
    prefetches_[{order->asker.link, order->head.id}] = serial;
  }
  for (std::size_t slice = 0; slice < order->slices.size(); ++slice) {
    push_slice(serial, *order, slice, order->head.urgency, now);
  }
  flush();
}

void ReadQueue::push_slice(std::uint64_t serial, const ReadOrder& order, std::size_t slice,
                           Urgency urgency, Nanos now) {
  const Transfer transfer = transfer_of(serial, order, slice, urgency, access_.options.link);
  if (scheduler_.push(traffic_for(urgency), transfer, now)) return;
  if (urgency != Urgency::kPrefetch) return refuse(transfer, Reason::kRetry);
  counts_[transfer.tenant].dropped_queue_full_bytes += transfer.bytes;
  refuse(transfer, Reason::kDropped);
}

// A slice is cancelled only if all of it is named, and promoted if any of it is.
void ReadQueue::on_expedite(LinkId link, const Expedite& expedite, Nanos now) {
  const auto found = prefetches_.find({link, expedite.id});
  if (found == prefetches_.end()) return;
  const std::uint64_t serial = found->second;
  const OrderPtr order = queued_.at(serial).order;
  const std::uint64_t first = expedite.first_piece;
  const std::uint64_t end = expedite.pieces == 0 ? order->pieces.size() : first + expedite.pieces;
  for (std::size_t slice = 0; slice < order->slices.size(); ++slice) {
    const std::uint64_t from = order->slices[slice].range.first_piece;
    const std::uint64_t to = from + order->slices[slice].range.pieces;
    if (expedite.cancels ? from < first || to > end : to <= first || from >= end) continue;
    const Transfer transfer =
        transfer_of(serial, *order, slice, Urgency::kPrefetch, access_.options.link);
    if (!scheduler_.withdraw(transfer)) continue;
    if (expedite.cancels) {
      refuse(transfer, Reason::kDropped);
    } else {
      counts_[transfer.tenant].promoted_bytes += transfer.bytes;
      push_slice(serial, *order, slice, Urgency::kBatch, now);
    }
  }
  flush();
}

void ReadQueue::serve(const Transfer& transfer, Nanos now) {
  add_to_run(transfer, std::nullopt);
  run_.waited_us = static_cast<std::uint32_t>((now - run_.order->came_at) / kMicrosecond);
}

void ReadQueue::refuse(const Transfer& transfer, Reason reason) { add_to_run(transfer, reason); }

void ReadQueue::ask(const Question& question, const Transfer& first) {
  const bool is_read =
      first.kind == TransferKind::kPrefetchSlice || first.kind == TransferKind::kDemandSlice;
  if (is_read && question.link == first.link && question.lane == Lane::kBulk) {
    network_.hand_out(question.link, question.lane, std::make_unique<EchoChore>(question.echo));
  } else {
    network_.send(question.link, question.lane, question.echo);
  }
}

bool ReadQueue::is_outdated(const Transfer& transfer, const ClusterMap& map) const {
  const ReadOrder& order = *queued_.at(transfer.task / kMostGatherPieces).order;
  const AnswerRange range = order.slices[transfer.task % kMostGatherPieces].range;
  return std::ranges::all_of(
      std::span(order.pieces).subspan(range.first_piece, range.pieces),
      [&](RoutedPiece piece) { return map.shards[piece.shard].epoch > order.head.map_epoch; });
}

void ReadQueue::add_to_run(const Transfer& transfer, std::optional<Reason> refusal) {
  const std::uint64_t serial = transfer.task / kMostGatherPieces;
  const bool is_prefetch = transfer.kind == TransferKind::kPrefetchSlice;
  const ReadOrder& order = serial == run_.serial ? *run_.order : *queued_.at(serial).order;
  const ReadOrder::Slice& slice = order.slices[transfer.task % kMostGatherPieces];
  ReadOrder::Slice& total = run_.total;
  if (serial != run_.serial || refusal != run_.refusal || is_prefetch != run_.is_prefetch ||
      slice.range.offset != total.range.offset + total.range.bytes ||
      total.range.bytes + slice.range.bytes > kMostFragmentBytes ||
      (order.is_of_sums() && total.work_bytes + slice.work_bytes > kMostFragmentBytes) ||
      total.whole_blocks + slice.whole_blocks > kMostFragmentBytes / kBlockBytes) {
    flush();
    run_ = {serial, queued_.at(serial).order, 1, slice, is_prefetch, refusal};
    return;
  }
  ++run_.slices;
  total.add(slice);
}

void ReadQueue::flush() {
  if (!run_.order) return;
  Run run = std::exchange(run_, {});
  const ReadOrder& order = *run.order;
  const auto queued = queued_.find(run.serial);
  if ((queued->second.slices_left -= run.slices) == 0) {
    queued_.erase(queued);
    if (order.head.urgency == Urgency::kPrefetch) {
      prefetches_.erase({order.asker.link, order.head.id});
    }
  }
  if (run.refusal) return send_gap(order.asker, order.head.id, run.total.range, *run.refusal);
  hand_out(std::move(run));
}

void ReadQueue::count(const Run& run) {
  TenantTraffic& traffic = counts_[run.order->head.tenant];
  (run.is_prefetch ? traffic.prefetch_bytes : traffic.demand_bytes) += run.total.link_bytes;
}

void ReadQueue::hand_out(Run run) {
  count(run);
  const Asker asker = run.order->asker;
  network_.hand_out(asker.link, asker.lane,
                    std::make_unique<ReadChore>(access_, std::move(run.order), run.total.range,
                                                run.is_prefetch, run.waited_us));
}

void ReadQueue::send_gap(Asker asker, std::uint64_t id, AnswerRange range, Reason reason) {
  const Grace::Visit visit = access_.store.grace().visit();
  network_.send(asker.link, asker.lane, Gap{id, range, access_.view().map->epoch, reason});
}

}  // namespace ff
