#include "link/admission/unprotected.h"

#include <absl/container/flat_hash_map.h>

#include <deque>

namespace ff {
namespace {

constexpr std::uint64_t kJobWindowBytes = 4096UL * kWireBlockBytes;  // Only keeps memory bounded.
constexpr std::uint32_t kTurnBytes = 32 * kWireBlockBytes;

class UnprotectedAdmission final : public Admission {
 public:
  void add_job(JobId job, TenantId /*tenant*/) override {
    for (const auto traffic : kTraffic) askers_[{job, traffic}] = {};
  }
  void remove_job(JobId job) override {
    for (const auto traffic : kTraffic) askers_.erase({job, traffic});
    std::erase_if(ready_, [&](const Key& key) { return key.first == job; });
  }
  void offer(JobId job, Nanos /*now*/, TrafficClass traffic) override {
    update({job, traffic}, [](Asker& asker) { asker.offering = true; });
  }
  std::optional<Turn> next(Nanos /*now*/) override {
    if (ready_.empty()) return std::nullopt;
    const auto [job, traffic] = ready_.front();
    ready_.pop_front();
    askers_.at({job, traffic}).offering = false;
    return Turn{job, traffic, kTurnBytes};
  }
  void asked(const Turn& turn, std::uint32_t bytes, Nanos /*now*/) override {
    update({turn.job, turn.traffic}, [&](Asker& asker) {
      asker = {asker.in_flight_bytes + bytes, asker.offering || bytes >= turn.bytes, false};
    });
  }
  void answered(const Answer& answer, Nanos /*now*/) override {
    update({answer.job, answer.traffic}, [&](Asker& asker) {
      asker.in_flight_bytes -= std::min<std::uint64_t>(asker.in_flight_bytes, answer.bytes);
    });
  }
  [[nodiscard]] Nanos next_due() const override { return ready_.empty() ? kNever : 0; }

  void set_weights(const std::vector<TenantWeight>& /*weights*/) override {}
  void settle(const Usage& /*usage*/, Nanos /*now*/) override {}
  [[nodiscard]] float pressure(JobId /*job*/) const override { return 0; }

 private:
  static constexpr std::array kTraffic{TrafficClass::kBatch, TrafficClass::kPrefetch};
  using Key = std::pair<JobId, TrafficClass>;
  struct Asker {
    std::uint64_t in_flight_bytes = 0;
    bool offering = false;
    bool ready = false;  // In queue, or in its turn.
  };

  template <typename Change>
  void update(Key key, Change change) {
    const auto found = askers_.find(key);
    if (found == askers_.end()) return;
    Asker& asker = found->second;
    change(asker);
    if (asker.ready || !asker.offering || asker.in_flight_bytes >= kJobWindowBytes) return;
    asker.ready = true;
    ready_.push_back(key);
  }

  absl::flat_hash_map<Key, Asker> askers_;
  std::deque<Key> ready_;
};

}  // namespace

std::unique_ptr<Admission> make_unprotected_admission() {
  return std::make_unique<UnprotectedAdmission>();
}

}  // namespace ff
