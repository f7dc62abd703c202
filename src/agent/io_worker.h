// Carries requests of one urgency between a node's jobs and some of its servers. It never looks at
// a piece or a row: see protocol/requests.h.
//
// A program may write anything to its request buffers at any time. So a head is copied before it is
// checked, only the copy is used, and all that a job can make an I/O worker keep or do in one turn
// is bounded.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "agent/io_workers.h"
#include "agent/prefetch_ledger.h"
#include "cache/leases.h"
#include "link/admission/admission.h"

namespace ff {

// For operators.
struct RequestOutcome {
  TenantId tenant = 0;
  ff_status status = FF_OK;
  Nanos elapsed_ns = 0;              // From when it was first seen.
  std::uint64_t dropped_blocks = 0;  // Of a prefetch.
};

// What runs an I/O worker. No call here blocks, or calls back into it.
class IoWorkerHost {
 public:
  virtual ~IoWorkerHost() = default;
  // As in Network.
  virtual LinkId connect(const ServerEntry& server) = 0;
  virtual void close(LinkId read_link) = 0;
  virtual void send(LinkId read_link, const Message& message) = 0;
  // Whether the server has stopped taking what is sent.
  [[nodiscard]] virtual bool is_clogged(LinkId /*read_link*/) const { return false; }
  // A request of this request buffer has ended, and its `endings` had these flags.
  virtual void on_ended(JobRequestBuffers& /*job*/, RequestBuffer& /*request_buffer*/,
                        std::uint32_t /*flags*/, const RequestOutcome& /*outcome*/) {}
};

constexpr TrafficClass class_of(Urgency urgency) {
  if (urgency == Urgency::kSingle) return TrafficClass::kDemand;
  return urgency == Urgency::kBatch ? TrafficClass::kBatch : TrafficClass::kPrefetch;
}

// Does no I/O and reads no clock. Calls never overlap, and `now` never goes back.
class IoWorker {
 public:
  IoWorker(std::uint32_t number, IoWorkers& io_workers, LeaseTable& leases,
           std::unique_ptr<Admission> admission, const Timing& timing, IoWorkerHost& host);

  // The job has rung its doorbell.
  void on_bell(JobId job, Nanos now);
  // Takes a turn at each job that it polls, and does what is due. True if it sent anything.
  bool advance(Nanos now);
  // Stops polling the jobs, and returns when advance is next needed unless one rings.
  Nanos rest(Nanos now);

  // Where the bytes of this fragment belong. Empty if nowhere. It holds only until the next call,
  // so a fragment that comes in parts asks again with `is_first` false.
  FragmentRoom room_for(LinkId read_link, const Fragment& fragment, bool is_first, Nanos now);
  // The fragment's bytes are in that room, and have crossed the wire. `now` was read after they
  // came. See Answer for `path_lag_ns`.
  void on_landed(LinkId read_link, const Fragment& fragment, Nanos now, Nanos path_lag_ns = kNever);
  // A fragment that is given here is copied.
  void on_message(LinkId read_link, const Message& message, Nanos now);
  void on_closed(LinkId read_link, Nanos now);

  [[nodiscard]] Urgency urgency() const { return urgency_; }
  [[nodiscard]] bool has_flights() const { return !flights_.empty(); }

 private:
  // A request that was posted when it was last seen.
  struct Waiting {
    std::uint16_t request_buffer = 0;
    std::uint16_t request = 0;
    std::uint32_t order = 0;
    Nanos since = 0;
  };
  struct Load {
    std::uint32_t requests = 0;
    std::uint64_t bytes = 0;
  };
  struct Job;
  struct Tenant {
    Load load;  // In flight.
    // Its latest single reads that went on as a batch, oldest first. Some may have ended.
    struct Passed {
      const Job* job = nullptr;
      const Request* request = nullptr;
      std::uint32_t order = 0;
      std::uint32_t bytes = 0;
    };
    std::vector<Passed> passed;
  };
  struct Job {
    JobId id = 0;
    TenantId tenant = 0;
    std::shared_ptr<JobRequestBuffers> shared;
    Tenant* owner = nullptr;
    Load load;  // In flight.
    absl::flat_hash_map<RegionId, notice::Right> rights;
    std::vector<std::uint16_t> unseen_request_buffers;  // Taken from the mailbox.
    std::deque<Waiting> waiting;
    absl::flat_hash_map<const Request*, std::uint64_t> prefetches;  // Their flights.
    PrefetchLedger ledger;
    std::size_t unaudited_bytes =
        0;  // That its requests may have added to the request buffers' memory.
    bool is_polled = false;
    bool has_worked = false;  // Since the last look for jobs that have not.
  };
  // A message whose answer is not whole yet: a job's request, or else an order of the Agent's.
  struct Flight {
    RequestHead head;
    RequestEnd end;
    Job* job = nullptr;
    RequestBuffer* request_buffer = nullptr;
    Request* request = nullptr;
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
    LinkId read_link = kNoLink;
    std::uint64_t session = 0;
    Nanos reconnect_at = 0;
    Nanos last_heard = 0;
    FragmentRoom sink_room;  // Of the fragment that is arriving, if it is an order's.
  };

  // io_worker.cpp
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

  // io_worker_request_buffers.cpp
  [[nodiscard]] WorkerMailbox& mailbox(const Job& job) const {
    return job.shared->request_buffers.index().mailboxes[number_];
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
  // Sends or ends the job's first waiting request, and returns what it will take of the link.
  std::uint32_t take_next(Job& job, Nanos now);
  static bool has_room(Job& job, std::size_t bytes);
  static Load singles_under_way(Tenant& tenant);
  bool pass_on_as_batch(const Job& job, const Waiting& waiting, const RequestHead& head);
  // Fills in the message's parts.
  RequestEnd vouch_for(Flight& flight, Gather& gather, Nanos now) const;
  void end_request(const Flight& flight, Nanos now);

  // io_worker_flights.cpp
  void dial(ServerId server, Nanos now);
  // False if the server can't be asked now.
  bool launch(std::uint64_t id, Flight& flight, Message& message, Nanos now);
  Flights::iterator find(LinkId read_link, std::uint64_t id, const AnswerRange& range);
  void on_gap(LinkId read_link, const Gap& gap, Nanos now);
  void cover(Flights::iterator entry, const AnswerRange& range, Nanos now);
  void note_wait(ServerId server, std::uint32_t waited_us, Nanos now);
  Flights::iterator land(Flights::iterator entry, ff_status status, Nanos now);
  void land_if(absl::FunctionRef<bool(Flight&)> matches, ff_status status, Nanos now);
  void hang_up(ServerId server, Nanos now);
  bool is_overdue(Flight& flight, Nanos now);

  const std::uint32_t number_;
  const Urgency urgency_;
  IoWorkers& io_workers_;
  MpscQueue<Notice>& notices_;
  LeaseTable& leases_;
  const std::unique_ptr<Admission> admission_;
  const Timing timing_;
  IoWorkerHost& host_;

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
