#include "link/scheduler/unprotected.h"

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
  bool withdraw(LinkId /*link*/, const Read& /*read*/, bool /*is_task*/) override { return false; }

  void pick(Lane lane, Nanos now, WireLoad wire, std::vector<Transfer>& send,
            std::vector<Transfer>& /*dropped*/) override {
    if (lane == Lane::kDemand) {
      send.insert(send.end(), demand_.begin(), demand_.end());
      demand_.clear();
      return;
    }
    const double excess = static_cast<double>(wire.backlog_bytes) - kWireBufferBytes;
    bulk_due_ = excess < 0 ? now : now + 1 + static_cast<Nanos>(excess / bytes_per_ns_);
    for (std::uint32_t i = 0; excess < 0 && i < kBatchBlocks && !bulk_.empty(); ++i) {
      send.push_back(bulk_.front());
      bulk_.pop_front();
    }
  }

  [[nodiscard]] Nanos next_due(Lane lane) const override {
    if (lane == Lane::kDemand) return demand_.empty() ? kNever : 0;
    return bulk_.empty() ? kNever : bulk_due_;
  }

  void set_weights(const std::vector<TenantWeight>& /*weights*/) override {}
  void settle(const Usage& /*usage*/, Nanos /*now*/) override {}
  [[nodiscard]] double accuracy(TenantId /*tenant*/) const override { return 1; }

 private:
  double bytes_per_ns_;
  std::deque<Transfer> demand_;
  std::deque<Transfer> bulk_;
  Nanos bulk_due_ = 0;
};

}  // namespace

std::unique_ptr<LinkScheduler> make_unprotected_scheduler(double gbps) {
  return std::make_unique<UnprotectedScheduler>(gbps);
}

}  // namespace ff
