#include "runtime/agent/shared_admission.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "base/overloaded.h"

namespace ff {
namespace {

constexpr std::size_t kMostSavedUsages = 64;
constexpr Nanos kKnownLifeNs = kMillisecond;

}  // namespace

// Its Admission calls come under its own host's lock.
class SharedAdmission::Seat final : public Admission, public WorkSource {
 public:
  Seat(SharedAdmission& shared, std::size_t partition, Host& host, Host::Thread thread)
      : shared_(shared), partition_(partition), host_(host), thread_(thread) {
    host.add_source(thread, *this);
  }

  void add_job(JobId job, TenantId tenant) override {
    const auto lock = catch_up();
    inner().add_job(widen(job), tenant);
    pressures_[job] = {};
  }
  void remove_job(JobId job) override {
    const auto lock = catch_up();
    std::erase_if(turns_, [&](const Turn& turn) {
      if (turn.job == widen(job)) inner().asked(turn, 0, shared_.now_);
      return turn.job == widen(job);
    });
    inner().remove_job(widen(job));
    pressures_.erase(job);
  }
  void set_weights(const std::vector<TenantWeight>& weights) override {
    const auto lock = catch_up();
    inner().set_weights(weights);
  }

  void offer(JobId job, Nanos now, TrafficClass traffic) override {
    save(Offer{widen(job), traffic}, now, true);
  }
  void asked(const Turn& turn, std::uint32_t bytes, Nanos now) override {
    save(Asked{widen(turn), bytes}, now, true);
  }
  void answered(const Answer& answer, Nanos now) override {
    Answer wide = widen(answer);
    wide.partition = partition_;
    save(wide, now, answer.traffic != TrafficClass::kDemand || saved_.size() >= kMostSavedUsages);
  }
  void settle(const Usage& usage, Nanos now) override {
    save(usage, now, saved_.size() >= kMostSavedUsages);
  }

  std::optional<Turn> next(Nanos now) override {
    now_ = now;
    std::unique_lock lock = catch_up();
    absl::InlinedVector<Seat*, kMaxPartitions> sleepers;
    while (turns_.empty() && inner().next_due() <= shared_.now_) {
      const auto turn = inner().next(shared_.now_);
      if (!turn) break;
      Seat* seat = shared_.seats_[turn->job % kMaxPartitions];
      seat->turns_.push_back(*turn);
      if (seat != this && !seat->has_turns_.exchange(true)) sleepers.push_back(seat);
    }
    std::optional<Turn> mine;
    if (!turns_.empty()) {
      mine = turns_.front();
      mine->job /= kMaxPartitions;
      turns_.pop_front();
    }
    has_turns_.store(!turns_.empty(), std::memory_order_relaxed);
    must_look_ = false;
    due_ = inner().next_due();
    if (shared_.timekeeper_.load(std::memory_order_relaxed) != this) shared_.timekeeper_ = this;
    lock.unlock();
    for (Seat* seat : sleepers) seat->host_.wake(seat->thread_);
    return mine;
  }

  [[nodiscard]] Nanos next_due() const override {
    if (must_look_ || has_turns_.load(std::memory_order_relaxed)) return 0;
    return shared_.timekeeper_.load(std::memory_order_relaxed) == this ? due_ : kNever;
  }

  [[nodiscard]] float pressure(JobId job) const override {
    Pressure& known = pressures_[job];
    if (now_ >= known.until) {
      const std::scoped_lock lock(shared_.mutex_);
      known = {inner().pressure(widen(job)), now_ + kKnownLifeNs};
    }
    return known.value;
  }

  [[nodiscard]] std::uint64_t allowed_bytes_per_second(Source source) const override {
    Allowance& known = allowances_[source.server];
    if (now_ >= known.until) {
      const std::scoped_lock lock(shared_.mutex_);
      known = {inner().allowed_bytes_per_second({source.server, partition_}), now_ + kKnownLifeNs};
    }
    return known.value;
  }

  [[nodiscard]] double limit_bytes_per_ns() const override {
    const std::scoped_lock lock(shared_.mutex_);
    return inner().limit_bytes_per_ns();
  }

  // Taking the lock makes the host ask when work is due.
  bool poll(Nanos /*now*/) override {
    if (!has_turns_.load(std::memory_order_relaxed)) return false;
    const Host::Guard guard(host_);
    return true;
  }
  Nanos before_sleep(Nanos now) override { return has_turns_ ? now : kNever; }
  void after_sleep() override {}

 private:
  struct Offer {
    JobId job;
    TrafficClass traffic;
  };
  struct Asked {
    Turn turn;
    std::uint32_t bytes;
  };
  using Report = std::variant<Offer, Asked, Answer, Usage>;
  // What was last learnt under the shared lock.
  template <typename Value>
  struct Known {
    Value value = 0;
    Nanos until = 0;
  };
  using Pressure = Known<float>;
  using Allowance = Known<std::uint64_t>;

  [[nodiscard]] Admission& inner() const { return *shared_.admission_; }
  [[nodiscard]] JobId widen(JobId job) const { return node_wide_id(job, partition_); }
  template <typename AboutJob>
  [[nodiscard]] AboutJob widen(AboutJob about) const {
    about.job = widen(about.job);
    return about;
  }

  void save(const Report& report, Nanos now, bool is_urgent) {
    saved_.push_back(report);
    now_ = now;
    must_look_ |= is_urgent;
  }

  std::unique_lock<net::SpinMutex> catch_up() {
    std::unique_lock lock(shared_.mutex_);
    const Nanos now = shared_.now_ = std::max(shared_.now_, now_);
    for (const Report& report : saved_) {
      std::visit(Overloaded{
                     [&](const Offer& offer) { inner().offer(offer.job, now, offer.traffic); },
                     [&](const Asked& asked) { inner().asked(asked.turn, asked.bytes, now); },
                     [&](const Answer& answer) { inner().answered(answer, now); },
                     [&](const Usage& usage) { inner().settle(usage, now); },
                 },
                 report);
    }
    saved_.clear();
    return lock;
  }

  SharedAdmission& shared_;
  const std::size_t partition_;
  Host& host_;
  const Host::Thread thread_;
  std::vector<Report> saved_;
  mutable absl::flat_hash_map<JobId, Pressure> pressures_;
  mutable absl::flat_hash_map<ServerId, Allowance> allowances_;
  Nanos now_ = 0;
  Nanos due_ = kNever;
  bool must_look_ = false;

  alignas(kCacheLine) std::atomic<bool> has_turns_ = false;
  std::deque<Turn> turns_;  // Under the shared lock.
};

std::unique_ptr<Admission> SharedAdmission::join(std::size_t partition, Host& host,
                                                 Host::Thread thread) {
  auto seat = std::make_unique<Seat>(*this, partition, host, thread);
  const std::scoped_lock lock(mutex_);
  seats_.at(partition) = seat.get();
  return seat;
}

}  // namespace ff
