// Carries parcels of one urgency between a node's jobs and some of its servers. It never looks at a
// piece or a row: see protocol/parcels.h.
//
// A program may write anything to its desks at any time. So a head is copied before it is checked,
// only the copy is used, and all that a job can make a courier keep or do in one turn is bounded.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "agent/couriers.h"
#include "agent/prefetch_ledger.h"
#include "cache/leases.h"
#include "link/admission/admission.h"

namespace ff {

// For operators.
struct ParcelOutcome {
  TenantId tenant = 0;
  ff_status status = FF_OK;
  Nanos elapsed_ns = 0;              // From when it was first seen.
  std::uint64_t dropped_blocks = 0;  // Of a prefetch.
};

// What runs a courier. No call here blocks, or calls back into it.
class CourierHost {
 public:
  virtual ~CourierHost() = default;
  // As in Network.
  virtual LinkId connect(const ServerEntry& server) = 0;
  virtual void close(LinkId line) = 0;
  virtual void send(LinkId line, const Message& message) = 0;
  // Whether the server has stopped taking what is sent.
  [[nodiscard]] virtual bool is_clogged(LinkId /*line*/) const { return false; }
  // A parcel of this desk has ended, and its `endings` had these flags.
  virtual void on_ended(JobDesks& /*job*/, Desk& /*desk*/, std::uint32_t /*flags*/,
                        const ParcelOutcome& /*outcome*/) {}
};

constexpr TrafficClass class_of(Urgency urgency) {
  if (urgency == Urgency::kSingle) return TrafficClass::kDemand;
  return urgency == Urgency::kBatch ? TrafficClass::kBatch : TrafficClass::kPrefetch;
}

// Does no I/O and reads no clock. Calls never overlap, and `now` never goes back.
class Courier {
 public:
  Courier(std::uint32_t number, Couriers& couriers, LeaseTable& leases,
          std::unique_ptr<Admission> admission, const Timing& timing, CourierHost& host);

  // The job has rung its doorbell.
  void on_bell(JobId job, Nanos now);
  // Takes a turn at each job that it polls, and does what is due. True if it sent anything.
  bool advance(Nanos now);
  // Stops polling the jobs, and returns when advance is next needed unless one rings.
  Nanos rest(Nanos now);

  // Where the bytes of this fragment belong. Empty if nowhere. It holds only until the next call,
  // so a fragment that comes in parts asks again with `is_first` false.
  FragmentRoom room_for(LinkId line, const Fragment& fragment, bool is_first, Nanos now);
  // The fragment's bytes are in that room, and have crossed the wire. `now` was read after they
  // came. See Answer for `path_lag_ns`.
  void on_landed(LinkId line, const Fragment& fragment, Nanos now, Nanos path_lag_ns = kNever);
  // A fragment that is given here is copied.
  void on_message(LinkId line, const Message& message, Nanos now);
  void on_closed(LinkId line, Nanos now);

  [[nodiscard]] Urgency urgency() const { return urgency_; }
  [[nodiscard]] bool has_flights() const { return !flights_.empty(); }

 private:
  // A parcel that was posted when it was last seen.
  struct Waiting {
    std::uint16_t desk = 0;
    std::uint16_t parcel = 0;
    std::uint32_t order = 0;
    Nanos since = 0;
  };
  struct Load {
    std::uint32_t parcels = 0;
    std::uint64_t bytes = 0;
  };
  struct Job;
  struct Tenant {
    Load load;  // In flight.
    // Its latest single reads that went on as a batch, oldest first. Some may have ended.
    struct Passed {
      const Job* job = nullptr;
      const Parcel* parcel = nullptr;
      std::uint32_t order = 0;
      std::uint32_t bytes = 0;
    };
    std::vector<Passed> passed;
  };
  struct Job {
    JobId id = 0;
    TenantId tenant = 0;
    std::shared_ptr<JobDesks> shared;
    Tenant* owner = nullptr;
    Load load;  // In flight.
    absl::flat_hash_map<RegionId, notice::Right> rights;
    std::vector<std::uint16_t> unseen_desks;  // Taken from the pigeonhole.
    std::deque<Waiting> waiting;
    absl::flat_hash_map<const Parcel*, std::uint64_t> prefetches;  // Their flights.
    PrefetchLedger ledger;
    std::size_t unaudited_bytes = 0;  // That its parcels may have added to the desks' memory.
    bool is_polled = false;
    bool has_worked = false;  // Since the last look for jobs that have not.
  };
  // A message whose answer is not whole yet: a job's parcel, or else an order of the Agent's.
  struct Flight {
    ParcelHead head;
    ParcelEnd end;
    Job* job = nullptr;
    Desk* desk = nullptr;
    Parcel* parcel = nullptr;
    std::shared_ptr<AnswerSink> sink;
    absl::InlinedVector<RegionId, 4> regions;
    Epoch epoch = 0;  // As in its Gather.
    std::uint32_t left_bytes = 0;
    std::uint32_t arrived_bytes = 0;
    std::uint32_t waited_us = 0;
    Nanos path_lag_ns = kNever;
    Nanos seen_at = 0;
    Nanos sent_at = 0;
    Nanos awaited_since = kNever;
    bool is_sealed = false;  // Some of it, which the other copy could give.
    bool is_cancelled = false;
    bool was_rerouted = false;
  };
  using Flights = absl::btree_map<std::uint64_t, Flight>;
  struct Peer {
    LinkId line = kNoLink;
    std::uint64_t session = 0;
    Nanos reconnect_at = 0;
    Nanos last_heard = 0;
    FragmentRoom sink_room;  // Of the fragment that is arriving, if it is an order's.
  };

  // courier.cpp
  void read_notices(Nanos now);
  void apply(const notice::Map& notice, Nanos now);
  void apply(const notice::Session& notice, Nanos now);
  void apply(const notice::Attached& notice, Nanos now);
  void apply(const notice::Detached& notice, Nanos now);
  void apply(const notice::Entitled& notice, Nanos now);
  void apply(const notice::Rouse& notice, Nanos now);
  void apply(notice::Order& order, Nanos now);
  void apply(const Expedite& expedite, Nanos now);
  void forget_leavers(Nanos now);
  void settle(Job& job, Nanos as_of);
  void plan_report(Nanos now);
  void report_usage(Nanos now);

  // courier_desks.cpp
  [[nodiscard]] Pigeonhole& pigeonhole(const Job& job) const {
    return job.shared->desks.index().pigeonholes[number_];
  }
  void start_polling(Job& job);
  bool stop_polling(Job& job);
  bool take_mail(Job& job) const;
  void visit(Job& job, Nanos now);
  std::size_t look_at(Job& job, std::uint16_t number, Nanos now);
  [[nodiscard]] bool is_posted(const Job& job, const Waiting& waiting) const;
  // False if the program has taken it back.
  [[nodiscard]] bool claim(const Job& job, const Waiting& waiting) const;
  std::uint32_t use_turn(Job& job, std::uint32_t most_bytes, Nanos now);
  // Sends or ends the job's first waiting parcel, and returns what it will take of the link.
  std::uint32_t take_next(Job& job, Nanos now);
  static bool has_room(Job& job, std::size_t bytes);
  static Load singles_under_way(Tenant& tenant);
  bool pass_on_as_batch(const Job& job, const Waiting& waiting, const ParcelHead& head);
  // Fills in the message's parts.
  ParcelEnd vouch_for(Flight& flight, Gather& gather, Nanos now) const;
  void end_parcel(const Flight& flight, Nanos now);

  // courier_flights.cpp
  void dial(ServerId server, Nanos now);
  // False if the server can't be asked now.
  bool launch(std::uint64_t id, Flight& flight, Message& message, Nanos now);
  Flights::iterator find(LinkId line, std::uint64_t id, const AnswerRange& range);
  void on_gap(LinkId line, const Gap& gap, Nanos now);
  void cover(Flights::iterator entry, const AnswerRange& range, Nanos now);
  void note_wait(ServerId server, std::uint32_t waited_us, Nanos now);
  Flights::iterator land(Flights::iterator entry, ff_status status, Nanos now);
  void land_if(absl::FunctionRef<bool(Flight&)> matches, ff_status status, Nanos now);
  void hang_up(ServerId server, Nanos now);
  bool is_overdue(Flight& flight, Nanos now);

  const std::uint32_t number_;
  const Urgency urgency_;
  Couriers& couriers_;
  Chute<Notice>& notices_;
  LeaseTable& leases_;
  const std::unique_ptr<Admission> admission_;
  const Timing timing_;
  CourierHost& host_;

  notice::Map map_;
  std::vector<Peer> peers_;  // By server.
  absl::flat_hash_map<LinkId, ServerId> servers_;
  absl::node_hash_map<JobId, Job> jobs_;
  absl::node_hash_map<TenantId, Tenant> tenants_;
  std::vector<Job*> polled_;
  std::vector<Job*> with_ledgers_;
  std::vector<Job*> leavers_;
  Flights flights_;
  std::uint64_t last_id_ = 0;
  std::uint64_t launches_ = 0;
  Message gather_ = Gather{};  // Kept for its memory.
  absl::btree_map<std::pair<ServerId, TenantId>, Usage> usages_;
  Nanos next_map_report_ = 0;
  Nanos next_check_ = kNever;
  Nanos next_report_ = kNever;
  Nanos next_sifting_ = 0;
};

}  // namespace ff
