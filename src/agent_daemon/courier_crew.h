// The threads of one Agent's couriers, and the one that makes their lines.
#pragma once

#include "agent_daemon/courier_thread.h"
#include "link/admission/shared_admission.h"

namespace ff {

// How many couriers an agent with these options has.
Staff staff_for(const CpuOptions& cpu);

// Thread-safe.
class CourierCrew {
 public:
  // `options` and `wire` are those of the Agent's own host.
  CourierCrew(const ClusterConfig& config, const HostOptions& options, net::Wire& wire,
              Couriers& couriers, LeaseTable& leases, SharedAdmission& admission);
  ~CourierCrew() { stop(); }
  CourierCrew(const CourierCrew&) = delete;
  CourierCrew& operator=(const CourierCrew&) = delete;

  // With no bulk threads, this thread of the host carries the prefetches.
  void start(const CpuOptions& cpu, Host& host, Host::Thread asking_thread);
  void stop();
  // Of a job's doorbells, one for each courier.
  void watch(std::span<const FileDescriptor> bells, JobId job);
  void unwatch(std::span<const FileDescriptor> bells);
  [[nodiscard]] CourierThread& operator[](std::uint32_t courier) { return threads_[courier]; }
  [[nodiscard]] auto begin() { return threads_.begin(); }
  [[nodiscard]] auto end() { return threads_.end(); }

 private:
  void adopt(LinkId line, FileDescriptor socket) {
    threads_[CourierThread::courier_of(line)].adopt(line, std::move(socket));
  }

  net::Connector connector_;
  std::deque<CourierThread> threads_;
};

}  // namespace ff
