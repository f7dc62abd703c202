#include "link/scheduler/unprotected.h"

#include <algorithm>
#include <deque>

namespace ff {
namespace {

// The limits here only keep memory bounded.
constexpr double kWireBufferBytes = 8e6;  // As in a switch: 2.6 ms at 25 Gb/s.
constexpr std::size_t kQueueLimit = 1 << 20;
constexpr std::uint32_t kBatchBlocks = 32;

class UnprotectedScheduler final : public LinkScheduler {
 public:
  explicit UnprotectedScheduler(double gbps) : bytes_per_ns_(gbps / 8) {}

  bool push(TrafficClass traffic, const Transfer& transfer, Nanos /*now*/) override {
    std::deque<Transfer>& queue = traffic == TrafficClass::kDemand ? demand_ : bulk_;
    if (queue.size() >= kQueueLimit) return false;
    queue.push_back(transfer);
    return true;
  }

  // A prefetch keeps its place, even when a read is waiting for it.
  bool withdraw(const Transfer& /*prefetch*/) override { return false; }

  std::optional<Question> pick(Lane lane, Nanos now, WireLoad /*wire*/, std::vector<Transfer>& send,
                               std::vector<Transfer>& /*dropped*/) override {
    std::deque<Transfer>& queue = lane == Lane::kDemand ? demand_ : bulk_;
    const bool is_full = lane == Lane::kBulk && next_due(lane) > now;
    const std::size_t most = lane == Lane::kDemand ? queue.size() : kBatchBlocks;
    for (std::size_t i = 0; !is_full && i < most && !queue.empty(); ++i) {
      drained_at_ = std::max(drained_at_, now) + time_for(queue.front().bytes);
      send.push_back(queue.front());
      queue.pop_front();
    }
    return std::nullopt;
  }

  [[nodiscard]] Nanos next_due(Lane lane) const override {
    if (lane == Lane::kDemand) return demand_.empty() ? kNever : 0;
    return bulk_.empty() ? kNever : drained_at_ - time_for(kWireBufferBytes);
  }

  void set_weights(const std::vector<TenantWeight>& /*weights*/) override {}
  void settle(const Usage& /*usage*/, Nanos /*now*/) override {}
  [[nodiscard]] double accuracy(TenantId /*tenant*/) const override { return 1; }

 private:
  [[nodiscard]] Nanos time_for(double bytes) const {
    return static_cast<Nanos>(bytes / bytes_per_ns_);
  }

  double bytes_per_ns_;
  std::deque<Transfer> demand_;
  std::deque<Transfer> bulk_;
  Nanos drained_at_ = 0;  // If the wire has its configured rate.
};

}  // namespace

std::unique_ptr<LinkScheduler> make_unprotected_scheduler(double gbps) {
  return std::make_unique<UnprotectedScheduler>(gbps);
}

}  // namespace ff
