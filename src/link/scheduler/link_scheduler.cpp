#include "link/scheduler/link_scheduler.h"

#include "base/invariant.h"
#include "link/scheduler/absences.h"
#include "link/scheduler/echoes.h"
#include "link/scheduler/link_paces.h"
#include "link/scheduler/neighbour.h"
#include "link/scheduler/prefetch_queues.h"
#include "link/scheduler/tenant_queues.h"
#include "link/scheduler/unprotected.h"
#include "link/shares.h"

namespace ff {
namespace {

// What may wait. A tenant's requests come from all its jobs on all nodes.
constexpr std::size_t kDemandQueueBytes = 65536UL * kWireBlockBytes;
// Lets a short burst of a quiet tenant's demand pass a tenant that never stops.
constexpr double kDemandCreditBytes = 64 * kWireBlockBytes;
constexpr std::size_t kLightQueueBlocks = 4;
constexpr std::uint32_t kDemandBatchBlocks = 8;
constexpr std::uint32_t kDemandBatchBytes = kDemandBatchBlocks * kWireBlockBytes;
// Single reads that fill the link let a batch of kDemandBatchBlocks pass after this many.
constexpr std::uint32_t kSinglesPerBatch = 32;
// Batches keep this part of the configured rate whatever the path seems to carry, since a wrong
// guess must not make reads time out.
constexpr double kBatchFloor = 0.25;
// A send costs as much as five blocks, so a turn may come this early if it can share one.
constexpr Nanos kEarlyTurnNs = 250 * kMicrosecond;
// Parts of the link. Rebuild gets its floor whatever else waits. While prefetches wait, it passes
// neither its cap nor, above the floor, 60% of what demand leaves.
constexpr double kRebuildFloor = 0.12;
constexpr double kRebuildCap = 0.3;
// A thread that is short of a core comes late for the floor. It makes up for this many blocks.
constexpr double kRebuildArrearsBlocks = 32;
constexpr std::uint32_t kArrearsTurnBlocks = 8;
constexpr double kRebuiltPerPrefetch = 1.5;
constexpr double kLongestLeadBlocks = 32;
// What may have been picked and not yet sent. More was refused, or was a surcharge.
constexpr double kUnsentBytes = 32 * kWireBlockBytes;
// Bounds the time for which one pick holds the machine's lock.
constexpr std::size_t kDropsPerPick = 64;

class FairScheduler final : public LinkScheduler {
 public:
  FairScheduler(double gbps, const WireSharing& sharing) : pacer_(gbps), echoes_(sharing) {
    if (sharing.wire != nullptr) neighbour_.emplace(*sharing.wire, sharing.side);
  }

  bool push(TrafficClass traffic, const Transfer& transfer, Nanos now) override {
    FF_ASSERT(transfer.bytes > 0);
    if (traffic == TrafficClass::kRebuild) return push_rebuild(transfer, now);
    const Flow flow = shares_.flow_of(transfer.tenant);
    if (traffic == TrafficClass::kPrefetch) return push_prefetch(flow, transfer, now);
    TenantQueues& queues = traffic == TrafficClass::kDemand ? demand_ : batch_;
    TransferQueue& queue = queues.of(flow);
    if (!queue.push(transfer, kDemandQueueBytes)) return false;
    queues.order.wake(flow, shares_.weight(flow, TrafficClass::kDemand), kDemandCreditBytes);
    if (traffic == TrafficClass::kBatch) return true;
    ++all_demand_;
    if (queue.size() <= kLightQueueBlocks) ++light_demand_;
    return true;
  }

  bool withdraw(const Transfer& prefetch) override {
    return prefetches_.withdraw(shares_.flow_of(prefetch.tenant), prefetch);
  }
  void expire_if(const std::function<bool(const Transfer&)>& matches) override {
    prefetches_.expire_if(matches);
  }

  [[nodiscard]] std::size_t waiting_demand() const override { return all_demand_; }

  std::optional<Question> pick(Lane lane, Nanos now, WireLoad wire, std::vector<Transfer>& send,
                               std::vector<Transfer>& dropped) override {
    FF_ASSERT(demand_.is_in_order(now) && batch_.is_in_order(now));
    FF_ASSERT(is_prefetcher_in_order(now));
    pacer_.set_payload_part(wire.payload_part);
    unspent_bytes_ +=
        static_cast<double>(wire.offered_bytes - std::exchange(offered_bytes_, wire.offered_bytes));
    pacer_.advance(now, std::max(unspent_bytes_, 0.0));
    unspent_bytes_ = std::clamp(unspent_bytes_, -kUnsentBytes, 0.0);
    const std::uint32_t others_singles =
        neighbour_ ? neighbour_->before_pick(pacer_, wire, now) : 0;
    if (had_batches_) singles_since_batch_ += others_singles;
    const std::size_t first = send.size();
    picked_ = {};
    lane == Lane::kDemand ? pick_demand(now, send) : pick_bulk(now, send, dropped);
    FF_ASSERT((all_demand_ == 0) == demand_.order.empty() && light_demand_ <= all_demand_);
    tell_neighbour(lane, now);
    if (lane == Lane::kDemand || send.size() == first) return std::nullopt;
    const auto question = echoes_.ask(send[first].link, picked_.bytes, pacer_, now);
    if (question) absences_.asked(question->link, now);
    return question;
  }

  std::optional<Question> pick_batches(Nanos now, WireLoad wire,
                                       std::vector<Transfer>& send) override {
    picks_only_batches_ = true;
    const auto question = pick(Lane::kBulk, now, wire, send, send);
    picks_only_batches_ = false;
    return question;
  }
  [[nodiscard]] Nanos batches_due() const override {
    if (!has_batches() || (does_demand_need_link() && !is_batch_overdue())) return kNever;
    return is_batch_overdue() ? 0 : turn_due();
  }
  [[nodiscard]] bool has_only_batches() const override {
    return prefetchers_.empty() && rebuild_.empty() && prefetches_.first_rest_ends() == kNever;
  }
  void hold_batches(bool held) override { are_batches_held_ = held; }

  void answered(LinkId link, const Echo& echo, Nanos now) override {
    echoes_.answered(link, echo, pacer_, now);
    absences_.answered(link, now);
  }
  void allow(LinkId link, std::uint64_t bytes_per_second, Nanos now) override {
    paces_.allow(link, bytes_per_second, now);
  }
  void closed(LinkId link) override {
    paces_.forget(link);
    echoes_.closed(link);
    absences_.closed(link);
    expire_if([&](const Transfer& transfer) { return transfer.link == link; });
  }
  [[nodiscard]] double limit_bytes_per_ns() const override { return pacer_.control().limit(); }

  [[nodiscard]] Nanos next_due(Lane lane) const override {
    if (lane == Lane::kDemand) {
      if (demand_.order.empty()) return kNever;
      return std::max(pacer_.demand_due(demand_batch_bytes()),
                      light_demand_ > 0 ? 0 : demand_waits_until(lane));
    }
    if (!does_demand_need_link() || is_batch_overdue()) return bulk_due();
    return rebuild_.empty() ? kNever : rebuild_floor_at_;
  }
  [[nodiscard]] Nanos demand_overdue_at() const override {
    return is_demand_queued() ? pacer_.wire_idle_at() : kNever;
  }
  [[nodiscard]] Nanos bulk_due() const override {
    if (is_batch_overdue()) return 0;
    const Nanos due = turn_due();
    if (!rebuild_.empty()) return std::min(due, rebuild_floor_at_);
    if (has_batches()) return due;
    if (!prefetchers_.empty()) return std::max(due, absences_.idle_until());
    return std::max(due, prefetches_.first_rest_ends());
  }

  [[nodiscard]] bool is_paced() const override {
    return pacer_.leeway_bytes() > 0 && (!batch_.order.empty() || !prefetchers_.empty() ||
                                         prefetches_.first_rest_ends() != kNever);
  }

  void set_weights(const std::vector<TenantWeight>& weights) override {
    shares_.set_weights(weights);
    for (Flow flow = 0; flow < shares_.flows(); ++flow) {
      demand_.order.reweigh(flow, shares_.weight(flow, TrafficClass::kDemand));
      batch_.order.reweigh(flow, shares_.weight(flow, TrafficClass::kDemand));
      prefetchers_.reweigh(flow, prefetch_weight(flow));
    }
  }
  void settle(const Usage& usage, Nanos now) override { shares_.settle(usage, now, prefetchers_); }
  [[nodiscard]] double accuracy(TenantId tenant) const override { return shares_.accuracy(tenant); }

 private:
  [[nodiscard]] bool has_batches() const { return !batch_.order.empty() && !are_batches_held_; }
  [[nodiscard]] Nanos turn_due() const {
    return std::max(std::min(pacer_.bulk_due(), batch_floor_due()),
                    has_batches() ? demand_waits_until(Lane::kBulk) : prefetches_wait_until());
  }

  void tell_neighbour(Lane lane, Nanos now) {
    if (!neighbour_) return;
    had_batches_ = has_batches();
    const bool needs_link = is_demand_queued() && !is_between_sends_;
    if (needs_link) picked_.weights[0] = demand_.order.waiting_weight();
    if (had_batches_) picked_.weights[1] = batch_.order.waiting_weight();
    if (needs_link || had_batches_) {
      picked_.next_turn = std::max(needs_link ? next_due(Lane::kDemand) : bulk_due(), now);
    }
    neighbour_->after_pick(pacer_, lane, picked_, now);
  }
  [[nodiscard]] Nanos prefetches_wait_until() const {
    return neighbour_ ? neighbour_->prefetches_wait_until() : 0;
  }
  [[nodiscard]] Nanos demand_waits_until(Lane lane) const {
    return neighbour_ ? neighbour_->demand_waits_until(lane) : 0;
  }

  bool push_prefetch(Flow flow, const Transfer& transfer, Nanos now) {
    if (!prefetches_.push(flow, transfer)) return false;
    if (prefetches_.size(flow) == 1) absences_.returned(flow, now);
    if (has_lost_its_place(flow))
      prefetchers_.wake(flow, prefetch_weight(flow), pacer_.credit_bytes());
    return true;
  }

  // Tenants whose nodes could take nothing were never idle, so they keep what they are owed.
  void end_rests(Nanos now) {
    while (prefetches_.first_rest_ends() <= now) {
      const Flow flow = prefetches_.end_rest();
      if (has_lost_its_place(flow))
        prefetchers_.resume(flow, prefetch_weight(flow), pacer_.credit_bytes());
    }
  }

  [[nodiscard]] double prefetch_weight(Flow flow) const {
    return shares_.weight(flow, TrafficClass::kPrefetch);
  }
  [[nodiscard]] bool has_lost_its_place(Flow flow) const {
    return !prefetchers_.is_waiting(flow) && prefetches_.is_ready(flow);
  }
  // It checks one in turn, to stay cheap.
  [[nodiscard]] bool is_prefetcher_in_order(std::uint64_t turn) const {
    return !has_lost_its_place(static_cast<Flow>(mix(turn) % (shares_.flows() + 1)));
  }

  bool push_rebuild(const Transfer& transfer, Nanos now) {
    // A pull leaves the queue for each turn, which is no break in the rebuild.
    if (rebuild_.empty() && now - rebuild_served_at_ > floor_time_for(kRebuildArrearsBlocks)) {
      rebuild_floor_at_ = std::max(rebuild_floor_at_, now);
    }
    return rebuild_.push(transfer, kDemandQueueBytes);
  }

  [[nodiscard]] std::uint32_t demand_batch_bytes() const {
    return light_demand_ > 0
               ? 1
               : 1 + (std::min(all_demand_, kDemandBatchBlocks) - 1) * kWireBlockBytes;
  }

  // On a full link, a long queue of demand waits for room for a batch. Sent block by block, it
  // would keep the demand thread so busy that other tenants' reads queued for that instead.
  //
  // What has been picked can no longer be passed. So a thread of reads picks what shares one send,
  // and looks for new requests before it picks again.
  void pick_demand(Nanos now, std::vector<Transfer>& send) {
    const bool fits_batch = now >= demand_waits_until(Lane::kDemand) &&
                            pacer_.demand_room() + kWireBlockBytes >
                                std::min(all_demand_, kDemandBatchBlocks) * kWireBlockBytes;
    while (!demand_.order.empty() && pacer_.demand_room() > 0 &&
           (fits_batch || light_demand_ > 0)) {
      const Flow flow = demand_.order.front();
      TransferQueue& queue = demand_.waiting[flow];
      if (neighbour_ && neighbour_->is_reads()) {
        if (picked_.singles == 0) {
          queue.gather_for_front(kDemandBatchBytes);
        } else if (queue.front().link != send.back().link || picked_.bytes >= kDemandBatchBytes) {
          break;
        }
      }
      light_demand_ -= std::min(light_demand_, 1U);
      const std::uint32_t bytes = send_front(queue, send, Lane::kDemand);
      --all_demand_;
      ++picked_.singles;
      picked_.demand_bytes_per_weight += bytes / demand_.order.waiting_weight();
      if (!batch_.order.empty()) ++singles_since_batch_;
      demand_.order.served(flow, bytes, !queue.empty());
    }
    if (demand_.order.empty()) light_demand_ = 0;
    is_between_sends_ = picked_.singles > 0 && next_due(Lane::kDemand) <= now;
  }

  // Bulk traffic leaves room for one read. More may need more room than a bulk turn does, and would
  // never get it, so only the floors pass them.
  [[nodiscard]] bool is_demand_queued() const { return all_demand_ > 1; }

  // Reads that have room on the link wait only for a thread, and an idle link would not help them.
  [[nodiscard]] bool does_demand_need_link() const {
    const bool waits_for_thread = neighbour_ && neighbour_->is_reads() && is_between_sends_;
    return is_demand_queued() && !waits_for_thread;
  }

  void pick_bulk(Nanos now, std::vector<Transfer>& send, std::vector<Transfer>& dropped) {
    if (is_batch_overdue()) batch_turn(kDemandBatchBytes, now, send);
    if (!does_demand_need_link()) fill_room(now, send, dropped);
    if (!picks_only_batches_) keep_rebuild_floor(now, send);
  }

  void fill_room(Nanos now, std::vector<Transfer>& send, std::vector<Transfer>& dropped) {
    const std::size_t drop_limit = dropped.size() + kDropsPerPick;
    LinkId link = kNoLink;  // Of the last prefetch.
    end_rests(now);
    if (has_batches() && now < demand_waits_until(Lane::kBulk)) return;
    while (has_batches() && pacer_.bulk_room() > 0) batch_turn(pacer_.bulk_room(), now, send);
    if (batch_floor_due() <= now) batch_turn(kWireBlockBytes, now, send);
    if (picks_only_batches_ || now < prefetches_wait_until()) return;
    while (pacer_.bulk_room() > 0 && dropped.size() < drop_limit) {
      const bool is_rebuilds_turn = now >= rebuild_cap_at_ && rebuild_lead_ <= 0;
      const bool may_prefetch =
          !prefetchers_.empty() && !absences_.holds(prefetchers_.waiting_weight(), now);
      if (!rebuild_.empty() && (is_rebuilds_turn || !may_prefetch)) {
        rebuild_turn(pacer_.bulk_room(), now, send);
      } else if (may_prefetch) {
        const Flow flow = next_prefetcher(link);
        link = prefetches_.next_link(flow);
        prefetch_turn(flow, now, send, dropped, drop_limit);
      } else {
        return;
      }
    }
  }

  void keep_rebuild_floor(Nanos now, std::vector<Transfer>& send) {
    if (rebuild_.empty() || now < rebuild_floor_at_) return;
    // Like demand, the floor waits for no limit, and is no part of what bulk traffic always keeps.
    const Nanos owed = 1 + (now - rebuild_floor_at_) / (1 + floor_time_for(1));
    rebuild_turn(
        static_cast<std::uint32_t>(std::min<Nanos>(owed, kArrearsTurnBlocks)) * kWireBlockBytes,
        now, send, Lane::kDemand);
  }

  [[nodiscard]] Nanos floor_time_for(double blocks) const {
    return pacer_.time_for(blocks * kWireBlockBytes / kRebuildFloor);
  }

  void add_rebuild_lead(double blocks) {
    rebuild_lead_ = std::clamp(rebuild_lead_ + blocks, -kLongestLeadBlocks, kLongestLeadBlocks);
  }

  [[nodiscard]] bool is_batch_overdue() const {
    return singles_since_batch_ >= kSinglesPerBatch && !are_batches_held_;
  }

  [[nodiscard]] Nanos batch_floor_due() const {
    return has_batches() ? std::max(batch_floor_at_, pacer_.wire_due()) : kNever;
  }

  void batch_turn(std::uint32_t room, Nanos now, std::vector<Transfer>& send) {
    const Flow flow = batch_.order.front();
    TransferQueue& queue = batch_.waiting[flow];
    std::uint32_t sent = 0;
    while (sent < room && !queue.empty()) {
      if (sent == 0 || queue.front().link != send.back().link) queue.gather_for_front(room - sent);
      sent += send_front(queue, send);
    }
    picked_.demand_bytes_per_weight += sent / batch_.order.waiting_weight();
    batch_.order.served(flow, sent, !queue.empty());
    singles_since_batch_ = 0;
    batch_floor_at_ = now + pacer_.wire_time_for(sent / kBatchFloor);
  }

  void rebuild_turn(std::uint32_t room, Nanos now, std::vector<Transfer>& send,
                    Lane paced_as = Lane::kBulk) {
    std::uint32_t sent = 0;
    while (sent < room && !rebuild_.empty()) sent += send_front(rebuild_, send, paced_as);
    const double blocks = static_cast<double>(sent) / kWireBlockBytes;
    add_rebuild_lead(blocks);
    rebuild_served_at_ = now;
    rebuild_floor_at_ =
        std::clamp(rebuild_floor_at_, now - floor_time_for(kRebuildArrearsBlocks), now) +
        floor_time_for(blocks);
    // A turn that came late may be made up for, by one turn.
    const Nanos gap = pacer_.time_for(sent / kRebuildCap);
    rebuild_cap_at_ = std::clamp(rebuild_cap_at_, now - gap, now) + gap;
  }

  [[nodiscard]] Flow next_prefetcher(LinkId link) const {
    if (link == kNoLink) return prefetchers_.front();
    return prefetchers_.near_front(kEarlyTurnNs * pacer_.control().bytes_per_ns(),
                                   [&](Flow flow) { return prefetches_.next_link(flow) == link; });
  }

  void prefetch_turn(Flow flow, Nanos now, std::vector<Transfer>& send,
                     std::vector<Transfer>& dropped, std::size_t drop_limit) {
    const double share =
        prefetchers_.share(flow) / (1 + absences_.weight() / prefetchers_.waiting_weight());
    const std::uint32_t turn = pacer_.turn_bytes(share, pacer_.bulk_room());
    std::uint32_t sent = 0;
    const auto goes_on = [&] { return sent < turn && dropped.size() < drop_limit; };
    const auto take = [&](const Transfer& transfer) {
      if (!goes_on()) return false;
      if (transfer.deadline < now) {
        dropped.push_back(transfer);
        return true;
      }
      if (paces_.rests_until(transfer.link) > now) return false;
      paces_.spend(transfer.link, transfer.bytes, pacer_.leeway_bytes(), now);
      sent += spend(send.emplace_back(transfer).bytes);
      return true;
    };
    while (goes_on() && prefetches_.is_ready(flow)) {
      const Nanos rests_until = paces_.rests_until(prefetches_.next_link(flow));
      rests_until > now ? prefetches_.rest(flow, rests_until) : prefetches_.pop_while(flow, take);
    }
    if (sent != 0 && prefetches_.size(flow) == 0) {
      absences_.ran_out(flow, prefetch_weight(flow), send.back().link,
                        pacer_.control().round_trip_ns() + pacer_.control().slack_ns(), now);
    }
    prefetchers_.served(flow, sent, prefetches_.is_ready(flow));
    add_rebuild_lead(-kRebuiltPerPrefetch * sent / kWireBlockBytes);
  }

  std::uint32_t send_front(TransferQueue& queue, std::vector<Transfer>& send,
                           Lane lane = Lane::kBulk) {
    return spend(send.emplace_back(queue.pop()).bytes, lane);
  }

  std::uint32_t spend(std::uint32_t bytes, Lane lane = Lane::kBulk) {
    pacer_.spend(lane, bytes);
    unspent_bytes_ -= bytes;
    picked_.bytes += bytes;
    return bytes;
  }

  Shares shares_;
  Pacer pacer_;
  Echoes echoes_;
  LinkPaces paces_;
  Absences absences_;
  std::optional<Neighbour> neighbour_;
  Neighbour::Pick picked_;
  bool had_batches_ = false;  // After the last pick.
  std::uint64_t offered_bytes_ = 0;
  // On the wire, though never picked. Negative while what was picked has yet to be sent.
  double unspent_bytes_ = 0;
  TenantQueues demand_;
  std::uint32_t all_demand_ = 0;    // Waiting.
  std::uint32_t light_demand_ = 0;  // Those of them that found their tenant's queue short.
  bool is_between_sends_ = false;   // Those that wait have room, so they need not stop prefetches.
  TenantQueues batch_;
  bool are_batches_held_ = false;
  bool picks_only_batches_ = false;
  std::uint32_t singles_since_batch_ = 0;  // Sent while a batch waited.
  Nanos batch_floor_at_ = 0;               // From then on, batches are below their floor.
  PrefetchQueues prefetches_;
  FairQueue prefetchers_;  // A tenant that has nothing to send leaves it at its next turn.
  TransferQueue rebuild_;
  Nanos rebuild_floor_at_ = 0;  // From then on, rebuild is below its floor.
  Nanos rebuild_cap_at_ = 0;    // Until then, it is at its cap.
  Nanos rebuild_served_at_ = 0;
  double rebuild_lead_ = 0;  // In blocks, over its part beside prefetches.
};

}  // namespace

std::unique_ptr<LinkScheduler> make_link_scheduler(const LinkOptions& options,
                                                   const WireSharing& sharing) {
  if (!options.protect) return make_unprotected_scheduler(options.gbps);
  return std::make_unique<FairScheduler>(options.gbps, sharing);
}

}  // namespace ff
