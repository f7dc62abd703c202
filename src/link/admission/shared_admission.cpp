#include "link/admission/shared_admission.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <mutex>

#include "base/block_copy.h"
#include "base/overloaded.h"
#include "base/relax_cpu.h"

namespace ff {
namespace {

constexpr std::size_t kMostSaved = 64;
constexpr Nanos kKnownLifeNs = kMillisecond;
// A hold takes well under a microsecond, and going to sleep would take thirty.
constexpr int kTriesBeforeSleep = 500;

// A batch that was asked for, or an answer to demand.
struct DemandNote {
  Nanos time = 0;
  std::int64_t asked_bytes = 0;
  Answer answer;
};

}  // namespace

// From one demand seat to whoever holds the lock of the prefetches' table. It fills up only while
// nobody prefetches, and what is then lost would have been stale.
class SharedAdmission::DemandRing {
 public:
  void push(const DemandNote& note) {
    const std::uint32_t end = end_.load(std::memory_order_relaxed);
    if (end - begin_.load(std::memory_order_acquire) == notes_.size()) return;
    notes_[end % notes_.size()] = note;
    end_.store(end + 1, std::memory_order_release);
  }
  void take(std::vector<DemandNote>& taken) {
    const std::uint32_t end = end_.load(std::memory_order_acquire);
    std::uint32_t begin = begin_.load(std::memory_order_relaxed);
    if (begin == end) return;
    for (; begin != end; ++begin) taken.push_back(notes_[begin % notes_.size()]);
    begin_.store(end, std::memory_order_release);
  }

 private:
  std::array<DemandNote, 256> notes_;
  alignas(kCacheLine) std::atomic<std::uint32_t> end_ = 0;
  std::atomic<std::uint32_t> begin_ = 0;
};

struct SharedAdmission::Table {
  struct Asker {
    Seat* seat = nullptr;
    JobId job = 0;
  };

  Table(const LinkOptions& options, std::uint64_t seed)
      : admission(make_admission(options, seed)) {}

  std::unique_lock<std::mutex> lock() {
    std::unique_lock held(mutex, std::defer_lock);
    for (int left = kTriesBeforeSleep; left > 0 && !held.try_lock(); --left) relax_cpu();
    if (!held) held.lock();
    return held;
  }

  void learn_of_demand() {
    for (DemandRing* ring : rings) ring->take(notes);
    if (notes.size() > 1) std::ranges::stable_sort(notes, {}, &DemandNote::time);
    for (const auto& [time, asked_bytes, answer] : notes) {
      now = std::max(now, time);
      asked_bytes != 0 ? admission->expect(asked_bytes, now) : admission->answered(answer, now);
    }
    notes.clear();
  }

  std::mutex mutex;
  const std::unique_ptr<Admission> admission;
  absl::flat_hash_map<JobId, Asker> askers;  // By the id that `admission` knows.
  JobId last_asker = 0;
  std::vector<DemandRing*> rings;
  std::vector<DemandNote> notes;
  Nanos now = 0;  // Each thread reads the clock before it gets the lock, so its own may be behind.
  // The last to look watches the time of the next turn, and the others may sleep.
  alignas(kCacheLine) std::atomic<const Seat*> timekeeper = nullptr;
};

// It saves up what it has to report, and hands that over when it next looks for a turn: so the lock
// is taken once for several requests. Whoever looks also gives out the others' turns.
class SharedAdmission::Seat final : public Admission {
 public:
  Seat(const SharedAdmission& shared, TrafficClass traffic, std::function<void()> wake)
      : table_(traffic == TrafficClass::kPrefetch ? *shared.prefetches_ : *shared.batches_),
        batches_(*shared.batches_),
        prefetches_(*shared.prefetches_),
        takes_turns_(traffic != TrafficClass::kDemand),
        wake_(std::move(wake)) {
    if (traffic == TrafficClass::kPrefetch) return;
    ring_ = std::make_unique<DemandRing>();
    const auto lock = prefetches_.lock();
    prefetches_.rings.push_back(ring_.get());
  }
  ~Seat() override {
    const auto lock = prefetches_.lock();
    std::erase(prefetches_.rings, ring_.get());
  }

  void add_job(JobId job, TenantId tenant) override {
    if (!takes_turns_) return;
    const auto lock = catch_up();
    while (!table_.askers.try_emplace(++table_.last_asker, Table::Asker{this, job}).second) {
    }
    jobs_[job] = {table_.last_asker};
    inner().add_job(table_.last_asker, tenant);
    inner().set_program(table_.last_asker, job);
  }
  void remove_job(JobId job) override {
    if (!takes_turns_) return;
    const auto lock = catch_up();
    const JobId asker = jobs_.extract(job).mapped().asker;
    std::erase_if(turns_, [&](const Turn& turn) {
      if (turn.job == asker) inner().asked(turn, 0, table_.now);
      return turn.job == asker;
    });
    inner().remove_job(asker);
    table_.askers.erase(asker);
  }
  // For all seats.
  void set_payload_part(double part) override {
    if (std::exchange(payload_part_, part) == part) return;
    for (Table* table : {&batches_, &prefetches_}) {
      const auto lock = table->lock();
      table->admission->set_payload_part(part);
    }
  }
  void set_weights(const std::vector<TenantWeight>& weights) override {
    if (!takes_turns_) return;
    const auto lock = catch_up();
    inner().set_weights(weights);
  }

  void offer(JobId job, Nanos now, TrafficClass traffic) override {
    save(widen(Offer{job, traffic}), now, true);
  }
  void asked(const Turn& turn, std::uint32_t bytes, Nanos now) override {
    expect(bytes, now);
    save(Asked{widen(turn), bytes}, now, true);
  }
  void expect(std::int64_t bytes, Nanos now) override {
    if (ring_ && bytes != 0) ring_->push({now, bytes});
  }
  void answered(const Answer& answer, Nanos now) override {
    if (ring_ && !answer.dropped) ring_->push({now, 0, without_job(answer)});
    if (!takes_turns_) return;
    save(widen(answer), now,
         answer.traffic != TrafficClass::kDemand || saved_.size() >= kMostSaved);
  }
  void settle(const Usage& usage, Nanos now) override {
    save(usage, now, saved_.size() >= kMostSaved);
  }

  std::optional<Turn> next(Nanos now) override {
    now_ = now;
    std::unique_lock lock = catch_up();
    absl::InlinedVector<Seat*, 8> sleepers;
    while (turns_.empty() && inner().next_due() <= table_.now) {
      const auto turn = inner().next(table_.now);
      if (!turn) break;
      Seat* seat = table_.askers.at(turn->job).seat;
      seat->turns_.push_back(*turn);
      if (seat != this && !seat->has_turns_.exchange(true)) sleepers.push_back(seat);
    }
    std::optional<Turn> mine;
    if (!turns_.empty()) {
      mine = turns_.front();
      mine->job = table_.askers.at(mine->job).job;
      turns_.pop_front();
    }
    has_turns_.store(!turns_.empty(), std::memory_order_relaxed);
    must_look_ = false;
    due_ = inner().next_due();
    if (table_.timekeeper.load(std::memory_order_relaxed) != this) table_.timekeeper = this;
    lock.unlock();
    for (const Seat* seat : sleepers) seat->wake_();
    return mine;
  }

  [[nodiscard]] Nanos next_due() const override {
    if (!takes_turns_) return kNever;
    if (must_look_ || has_turns_) return 0;
    const bool keeps_time =
        due_ != kNever && table_.timekeeper.load(std::memory_order_relaxed) == this;
    return keeps_time ? due_ : kNever;
  }

  [[nodiscard]] float pressure(JobId job) const override {
    const Job& known = jobs_.at(job);
    return refresh(known.pressure, [&] { return inner().pressure(known.asker); });
  }
  [[nodiscard]] std::uint64_t allowed_bytes_per_second(ServerId source) const override {
    return refresh(allowances_[source], [&] { return inner().allowed_bytes_per_second(source); });
  }
  [[nodiscard]] double limit_bytes_per_ns() const override {
    const auto lock = table_.lock();
    table_.learn_of_demand();
    return inner().limit_bytes_per_ns();
  }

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
  // What was last learnt under the lock.
  template <typename Value>
  struct Known {
    Value value = 0;
    Nanos until = 0;
  };
  struct Job {
    JobId asker = 0;
    mutable Known<float> pressure;
  };

  [[nodiscard]] Admission& inner() const { return *table_.admission; }
  template <typename AboutJob>
  [[nodiscard]] AboutJob widen(AboutJob about) const {
    const auto found = jobs_.find(about.job);
    about.job = found == jobs_.end() ? 0 : found->second.asker;
    return about;
  }
  static Answer without_job(Answer answer) {
    answer.job = 0;
    return answer;
  }
  template <typename Value, typename Ask>
  Value refresh(Known<Value>& known, Ask ask) const {
    if (now_ >= known.until) {
      const auto lock = table_.lock();
      known = {ask(), now_ + kKnownLifeNs};
    }
    return known.value;
  }

  void save(const Report& report, Nanos now, bool is_urgent) {
    saved_.push_back(report);
    now_ = now;
    must_look_ |= is_urgent;
  }

  std::unique_lock<std::mutex> catch_up() {
    std::unique_lock lock = table_.lock();
    table_.learn_of_demand();
    const Nanos now = table_.now = std::max(table_.now, now_);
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

  Table& table_;
  Table& batches_;
  Table& prefetches_;
  const bool takes_turns_;
  const std::function<void()> wake_;
  std::unique_ptr<DemandRing> ring_;  // Null unless it is for demand.
  std::vector<Report> saved_;
  absl::flat_hash_map<JobId, Job> jobs_;
  mutable absl::flat_hash_map<ServerId, Known<std::uint64_t>> allowances_;
  Nanos now_ = 0;
  Nanos due_ = kNever;
  double payload_part_ = 1;
  bool must_look_ = false;

  alignas(kCacheLine) std::atomic<bool> has_turns_ = false;
  std::deque<Turn> turns_;  // Under the table's lock.
};

SharedAdmission::SharedAdmission(const LinkOptions& options, std::uint64_t seed)
    : batches_(std::make_unique<Table>(options, seed)),
      prefetches_(std::make_unique<Table>(options, seed)) {}

SharedAdmission::~SharedAdmission() = default;

std::unique_ptr<Admission> SharedAdmission::join(TrafficClass traffic, std::function<void()> wake) {
  return std::make_unique<Seat>(*this, traffic, std::move(wake));
}

}  // namespace ff
