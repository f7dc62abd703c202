// What passes between an Agent and its couriers. They share no lock: each courier has its own copy
// of the map, the sessions and the jobs' rights, which the Agent keeps up to date by notices.
//
// One rule makes those copies safe. The Agent posts a notice before anybody can learn of the change
// in any other way, and a courier reads its notices after it has taken a parcel. So no parcel is
// judged by anything older than what its program could have known.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "agent/job_desks.h"
#include "base/chute.h"
#include "protocol/machine.h"

namespace ff {

// The memory that a fragment fills, in order.
using FragmentRoom = absl::InlinedVector<std::span<std::byte>, kMostFragmentBytes / kBlockBytes>;

// Takes the answer to a prefetch of the Agent's own. It is called on a courier's thread.
class AnswerSink {
 public:
  virtual ~AnswerSink() = default;
  // Once for each fragment, whose range lies within the answer. Empty: throw its bytes away. An
  // emulated wire may ask for the rooms of several before the first has arrived.
  virtual FragmentRoom room_for(const AnswerRange& range) = 0;
  // Its room has been filled, and `data` is empty.
  virtual void on_fragment(const Fragment& fragment, Nanos path_lag_ns, Nanos now) = 0;
  virtual void on_gap(const Gap& gap, Nanos now) = 0;
  // The last call, after which no room is touched. If the answer is not whole, the line has failed,
  // the server is quiet, or the map has taken shards from it.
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
  std::shared_ptr<JobDesks> desks;
};
struct Detached {
  JobId job = 0;
};
// What a job may do with a region.
struct Right {
  ff_status refusal = FF_NOT_FOUND;  // FF_OK: read it. FF_UNAVAILABLE: wait.
  Epoch sealed_epoch = 0;
  std::uint32_t blocks = 0;
  bool is_read_as_rows = false;  // The courier has reported that.
};
struct Entitled {
  JobId job = 0;
  RegionId region = 0;
  Right right;
};
// Look at the job's pigeonhole, as if it had rung.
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

// From a courier to the Agent.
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

using CourierReport =
    std::variant<report::Usages, report::NewerMap, report::ReadsRows, report::Rerouted>;

class Couriers {
 public:
  struct Options {
    Staff staff;
    // These are called on any thread, and make no more than a system call.
    std::function<void(std::uint32_t courier)> wake_courier = [](std::uint32_t) {};
    std::function<void()> wake_agent = [] {};
  };
  // The ids of the Agent's own messages. Each courier numbers the parcels below them.
  static constexpr std::uint64_t kFirstOrder = std::uint64_t{1} << 63;

  explicit Couriers(Options options)
      : options_(std::move(options)), notices_(options_.staff.size()) {}

  // ---- For the Agent. ----

  void on_map(const ClusterMap& old, const MapPtr& map);
  // Those that are asleep read it when they next wake, unless it gives them something to do.
  void tell_all(const Notice& notice);
  // Sends a prefetch that has had its turn. The courier fills in the id, which this returns, the
  // session and the epochs.
  std::uint64_t order(ServerId server, Gather gather, std::shared_ptr<AnswerSink> sink);
  void expedite(ServerId server, Expedite expedite) {
    tell(staff().courier_for(Urgency::kPrefetch, server), expedite);
  }
  Chute<CourierReport>& reports() { return reports_; }
  [[nodiscard]] bool has_reports() const { return !reports_.empty(); }

  // ---- For any thread. ----

  [[nodiscard]] const Staff& staff() const { return options_.staff; }
  Chute<Notice>& notices(std::uint32_t courier) { return notices_[courier]; }
  void wake(std::uint32_t courier) const { options_.wake_courier(courier); }
  void tell(std::uint32_t courier, std::convertible_to<Notice> auto notice) {
    notices_[courier].push(std::move(notice));
    wake(courier);
  }
  void report(std::convertible_to<CourierReport> auto report) {
    reports_.push(std::move(report));
    options_.wake_agent();
  }

 private:
  const Options options_;
  std::deque<Chute<Notice>> notices_;
  Chute<CourierReport> reports_;
  std::vector<notice::Map::Server> servers_;
  std::uint64_t next_order_ = kFirstOrder;
  std::uint32_t unread_ = 0;
};

}  // namespace ff
