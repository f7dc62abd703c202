#include "agent_daemon/io_worker_pool.h"

#include "base/parallel.h"

namespace ff {

// One I/O worker of batches takes in about 20 Gb/s.
WorkerCounts worker_counts_for(const CpuOptions& cpu) {
  constexpr int kMostBulk = 4;
  static_assert(kMaxPartitions + kMaxPartitions / 2 + kMostBulk <= kMaxIoWorkers);
  const int fitting = partitions_for(usable_cores());
  const auto single = static_cast<std::uint32_t>(cpu.partitions != 0 ? cpu.partitions : fitting);
  return {single, (single + 1) / 2,
          static_cast<std::uint32_t>(std::clamp(cpu.bulk_threads, 1, kMostBulk))};
}

IoWorkerPool::IoWorkerPool(const ClusterConfig& config, const HostOptions& options, net::Wire& wire,
                           IoWorkers& io_workers, LeaseTable& leases, SharedAdmission& admission)
    : connector_(options, {[this](LinkId read_link, net::LaneSockets sockets, auto /*urgency*/) {
                             adopt(read_link, std::move(sockets[0]));
                             return read_link;
                           },
                           [this](LinkId read_link) { adopt(read_link, {}); }}) {
  const IoWorkerThread::Shared shared{config, io_workers, leases, wire, connector_};
  for (std::uint32_t number = 0; number < io_workers.worker_counts().size(); ++number) {
    threads_.emplace_back(number, shared,
                          admission.join(class_of(io_workers.worker_counts().urgency_of(number)),
                                         [this, number] { threads_[number].wake(); }));
  }
}

void IoWorkerPool::start(const CpuOptions& cpu, Host& host, Host::Thread asking_thread) {
  for (IoWorkerThread& thread : threads_) {
    const bool is_guest = cpu.bulk_threads <= 1 && &thread == &threads_.back();
    if (is_guest) thread.lodge_with(host, asking_thread);
    if (!is_guest || cpu.bulk_threads != 0) thread.start();
  }
  connector_.start();
}

void IoWorkerPool::stop() {
  connector_.stop();
  for (IoWorkerThread& thread : threads_) thread.stop();
}

void IoWorkerPool::watch(std::span<const FileDescriptor> bells, JobId job) {
  for (std::size_t at = 0; at < bells.size(); ++at) threads_[at].watch(bells[at].get(), job);
}

void IoWorkerPool::unwatch(std::span<const FileDescriptor> bells) {
  for (std::size_t at = 0; at < bells.size(); ++at) threads_[at].unwatch(bells[at].get());
}

}  // namespace ff
