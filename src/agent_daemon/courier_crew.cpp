#include "agent_daemon/courier_crew.h"

#include "base/parallel.h"

namespace ff {

// One courier of batches takes in about 20 Gb/s.
Staff staff_for(const CpuOptions& cpu) {
  constexpr int kMostBulk = 4;
  static_assert(kMaxPartitions + kMaxPartitions / 2 + kMostBulk <= kMaxCouriers);
  const int fitting = partitions_for(usable_cores());
  const auto single = static_cast<std::uint32_t>(cpu.partitions != 0 ? cpu.partitions : fitting);
  return {single, (single + 1) / 2,
          static_cast<std::uint32_t>(std::clamp(cpu.bulk_threads, 1, kMostBulk))};
}

CourierCrew::CourierCrew(const ClusterConfig& config, const HostOptions& options, net::Wire& wire,
                         Couriers& couriers, LeaseTable& leases, SharedAdmission& admission)
    : connector_(options, {[this](LinkId line, net::LaneSockets sockets, auto /*urgency*/) {
                             adopt(line, std::move(sockets[0]));
                             return line;
                           },
                           [this](LinkId line) { adopt(line, {}); }}) {
  const CourierThread::Shared shared{config, couriers, leases, wire, connector_};
  for (std::uint32_t number = 0; number < couriers.staff().size(); ++number) {
    threads_.emplace_back(number, shared,
                          admission.join(class_of(couriers.staff().urgency_of(number)),
                                         [this, number] { threads_[number].wake(); }));
  }
}

void CourierCrew::start(const CpuOptions& cpu, Host& host, Host::Thread asking_thread) {
  for (CourierThread& thread : threads_) {
    const bool is_guest = cpu.bulk_threads <= 1 && &thread == &threads_.back();
    if (is_guest) thread.lodge_with(host, asking_thread);
    if (!is_guest || cpu.bulk_threads != 0) thread.start();
  }
  connector_.start();
}

void CourierCrew::stop() {
  connector_.stop();
  for (CourierThread& thread : threads_) thread.stop();
}

void CourierCrew::watch(std::span<const FileDescriptor> bells, JobId job) {
  for (std::size_t at = 0; at < bells.size(); ++at) threads_[at].watch(bells[at].get(), job);
}

void CourierCrew::unwatch(std::span<const FileDescriptor> bells) {
  for (std::size_t at = 0; at < bells.size(); ++at) threads_[at].unwatch(bells[at].get());
}

}  // namespace ff
