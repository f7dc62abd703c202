// The threads of one Agent's I/O workers, and the one that makes their read links.
#pragma once

#include "agent_daemon/io_worker_thread.h"
#include "link/admission/shared_admission.h"

namespace ff {

// How many I/O workers an agent with these options has.
WorkerCounts worker_counts_for(const CpuOptions& cpu);

// Thread-safe.
class IoWorkerPool {
 public:
  // `options` and `wire` are those of the Agent's own host.
  IoWorkerPool(const ClusterConfig& config, const HostOptions& options, net::Wire& wire,
               IoWorkers& io_workers, LeaseTable& leases, SharedAdmission& admission);
  ~IoWorkerPool() { stop(); }
  IoWorkerPool(const IoWorkerPool&) = delete;
  IoWorkerPool& operator=(const IoWorkerPool&) = delete;

  // With no bulk threads, this thread of the host carries the prefetches.
  void start(const CpuOptions& cpu, Host& host, Host::Thread asking_thread);
  void stop();
  // Of a job's doorbells, one for each I/O worker.
  void watch(std::span<const FileDescriptor> bells, JobId job);
  void unwatch(std::span<const FileDescriptor> bells);
  [[nodiscard]] IoWorkerThread& operator[](std::uint32_t io_worker) { return threads_[io_worker]; }
  [[nodiscard]] auto begin() { return threads_.begin(); }
  [[nodiscard]] auto end() { return threads_.end(); }

 private:
  void adopt(LinkId read_link, FileDescriptor socket) {
    threads_[IoWorkerThread::io_worker_of(read_link)].adopt(read_link, std::move(socket));
  }

  net::Connector connector_;
  std::deque<IoWorkerThread> threads_;
};

}  // namespace ff
