// What passes between an Agent and its I/O workers. They share no lock: each I/O worker has its own
// copy of the map, the sessions and the jobs' rights, which the Agent keeps up to date by notices.
//
// One rule makes those copies safe. The Agent posts a notice before anybody can learn of the change
// in any other way, and an I/O worker reads its notices after it has taken a request. So no request
// is judged by anything older than what its program could have known.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "agent/job_request_buffers.h"
#include "base/mpsc_queue.h"
#include "protocol/machine.h"

namespace ff {

// The memory that a fragment fills, in order.
using FragmentRoom = absl::InlinedVector<std::span<std::byte>, kMostFragmentBytes / kBlockBytes>;

// Takes the answer to a prefetch of the Agent's own. It is called on an I/O worker's thread.
class AnswerSink {
 public:
  virtual ~AnswerSink() = default;
  // Once for each fragment, whose range lies within the answer. Empty: throw its bytes away. An
  // emulated wire may ask for the rooms of several before the first has arrived.
  virtual FragmentRoom room_for(const AnswerRange& range) = 0;
  // Its room has been filled, and `data` is empty.
  virtual void on_fragment(const Fragment& fragment, Nanos path_lag_ns, Nanos now) = 0;
  virtual void on_gap(const Gap& gap, Nanos now) = 0;
  // The last call, after which no room is touched. If the answer is not whole, the read link has
  // failed, the server is quiet, or the map has taken shards from it.
  virtual void on_end(bool is_whole, Nanos now) = 0;
};

namespace notice {

struct Map {
  struct Server {
    Epoch epoch = 0;    // It must have a map this new: the last that changed one of its shards.
    Epoch demoted = 0;  // The last that took a role from it.
  };
  MapPtr map;
  std::shared_ptr<const std::vector<Server>> servers;
};
struct Session {
  ServerId server = 0;
  std::uint64_t id = 0;  // 0: its link has closed.
};
struct Attached {
  JobId job = 0;
  TenantId tenant = 0;
  std::shared_ptr<JobRequestBuffers> request_buffers;
};
struct Detached {
  JobId job = 0;
};
// What a job may do with a region.
struct Right {
  ff_status refusal = FF_NOT_FOUND;  // FF_OK: read it. FF_UNAVAILABLE: wait.
  Epoch sealed_epoch = 0;
  std::uint32_t blocks = 0;
  bool is_read_as_rows = false;  // The I/O worker has reported that.
};
struct Entitled {
  JobId job = 0;
  RegionId region = 0;
  Right right;
};
// Look at the job's mailbox, as if it had rung.
struct Rouse {
  JobId job = 0;
};
struct Order {
  ServerId server = 0;
  Gather head;
  std::vector<RoutedPiece> pieces;
  std::shared_ptr<AnswerSink> sink;
};

}  // namespace notice

using Notice = std::variant<notice::Map, notice::Session, notice::Attached, notice::Detached,
                            notice::Entitled, notice::Rouse, notice::Order, Expedite>;

// From an I/O worker to the Agent.
namespace report {

using Usages = std::vector<std::pair<ServerId, Usage>>;
struct NewerMap {
  ServerId server = 0;
  Epoch epoch = 0;
};
// The job has asked for parts of the region's blocks.
struct ReadsRows {
  JobId job = 0;
  RegionId region = 0;
};
// A read has given up on a quiet server, and goes to the other copy.
struct Rerouted {};

}  // namespace report

using IoWorkerReport =
    std::variant<report::Usages, report::NewerMap, report::ReadsRows, report::Rerouted>;

class IoWorkers {
 public:
  struct Options {
    WorkerCounts worker_counts;
    // These are called on any thread, and make no more than a system call.
    std::function<void(std::uint32_t io_worker)> wake_io_worker = [](std::uint32_t) {};
    std::function<void()> wake_agent = [] {};
  };
  // The ids of the Agent's own messages. Each I/O worker numbers the requests below them.
  static constexpr std::uint64_t kFirstOrder = std::uint64_t{1} << 63;

  explicit IoWorkers(Options options)
      : options_(std::move(options)), notices_(options_.worker_counts.size()) {}

  // ---- For the Agent. ----

  void on_map(const ClusterMap& old, const MapPtr& map);
  // Those that are asleep read it when they next wake, unless it gives them something to do.
  void tell_all(const Notice& notice);
  // Sends a prefetch that has had its turn. The I/O worker fills in the id, which this returns, the
  // session and the epochs.
  std::uint64_t order(ServerId server, Gather gather, std::shared_ptr<AnswerSink> sink);
  void expedite(ServerId server, Expedite expedite) {
    tell(worker_counts().io_worker_for(Urgency::kPrefetch, server), expedite);
  }
  MpscQueue<IoWorkerReport>& reports() { return reports_; }
  [[nodiscard]] bool has_reports() const { return !reports_.empty(); }

  // ---- For any thread. ----

  [[nodiscard]] const WorkerCounts& worker_counts() const { return options_.worker_counts; }
  MpscQueue<Notice>& notices(std::uint32_t io_worker) { return notices_[io_worker]; }
  void wake(std::uint32_t io_worker) const { options_.wake_io_worker(io_worker); }
  void tell(std::uint32_t io_worker, std::convertible_to<Notice> auto notice) {
    notices_[io_worker].push(std::move(notice));
    wake(io_worker);
  }
  void report(std::convertible_to<IoWorkerReport> auto report) {
    reports_.push(std::move(report));
    options_.wake_agent();
  }

 private:
  const Options options_;
  std::deque<MpscQueue<Notice>> notices_;
  MpscQueue<IoWorkerReport> reports_;
  std::vector<notice::Map::Server> servers_;
  std::uint64_t next_order_ = kFirstOrder;
  std::uint32_t unread_ = 0;
};

}  // namespace ff
