// Decides when a node asks for batches and prefetches, and for which job, so that the answers of
// all servers together share the node's own link by weight, and leave room on it for single reads.
#pragma once

#include <memory>
#include <optional>

#include "link/link.h"
#include "protocol/messages.h"

namespace ff {

// Bytes here are those that answers take on the link. `traffic` is kBatch or kPrefetch.
struct Turn {
  JobId job = 0;
  TrafficClass traffic = TrafficClass::kPrefetch;
  std::uint32_t bytes = 0;          // The turn's last request may overdraw this.
  std::uint32_t longest_bytes = 0;  // Of any job's turn at present.
};

// The end of a request that was asked for in a turn, or of a single read (kDemand), which needs
// none.
struct Answer {
  JobId job = 0;
  TrafficClass traffic = TrafficClass::kPrefetch;
  std::uint32_t bytes = kWireBlockBytes;  // As it was counted when it was asked for.
  bool dropped = false;                   // It will never arrive.
  Nanos round_trip_ns = 0;
  Nanos waited_ns = 0;          // The part of that which it spent in its server's scheduler.
  ServerId server = kNoServer;  // Who answered, if these times are those of the request's own lane.
  // How much of its lag is surely the path's, and no thread's. kNever: it can't be told.
  Nanos path_lag_ns = kNever;
};

class Admission {
 public:
  virtual ~Admission() = default;

  virtual void add_job(JobId job, TenantId tenant) = 0;
  // Jobs with the same number here are one program, which asks through several threads.
  virtual void set_program(JobId /*job*/, std::uint64_t /*program*/) {}
  // Also forgets the job's requests in flight.
  virtual void remove_job(JobId job) = 0;
  // The job has requests of this class waiting. Harmless if that is already known.
  virtual void offer(JobId job, Nanos now, TrafficClass traffic = TrafficClass::kPrefetch) = 0;
  // Who may ask for how much now. Each turn ends with `asked`, and several may be open.
  virtual std::optional<Turn> next(Nanos now) = 0;
  // Fewer bytes than the turn allowed means that the job has no more of that class waiting.
  virtual void asked(const Turn& turn, std::uint32_t bytes, Nanos now) = 0;
  // A batch that had its turn from another Admission will take this much of the link.
  // Negative: it won't after all.
  virtual void expect(std::int64_t /*bytes*/, Nanos /*now*/) {}
  virtual void answered(const Answer& answer, Nanos now) = 0;
  [[nodiscard]] virtual Nanos next_due() const = 0;

  // As in WireLoad.
  virtual void set_payload_part(double /*part*/) {}
  virtual void set_weights(const std::vector<TenantWeight>& weights) = 0;
  virtual void settle(const Usage& usage, Nanos now) = 0;
  // From 0, idle links, to 1, the job's prefetches being held back or dropped.
  [[nodiscard]] virtual float pressure(JobId job) const = 0;
  // How fast a server may send the prefetches that it holds. 0: there is no limit.
  [[nodiscard]] virtual std::uint64_t allowed_bytes_per_second(ServerId /*source*/) const {
    return 0;
  }
  // What the node's path has been found to carry. 0: at least the configured rate.
  [[nodiscard]] virtual double limit_bytes_per_ns() const { return 0; }
};

std::unique_ptr<Admission> make_admission(const LinkOptions& options, std::uint64_t seed);

}  // namespace ff
