#include "runtime/agent/courier_crew.h"

#include "base/parallel.h"

namespace ff {

Staff staff_for(const CpuOptions& cpu) {
  static_assert(3 * kMostCouriersOfAKind <= kMaxCouriers);
  const auto fitting = static_cast<int>(usable_cores() / 4);
  const auto each = static_cast<std::uint32_t>(
      cpu.couriers != 0 ? cpu.couriers : std::clamp(fitting, 1, kMostCouriersOfAKind));
  return {each, (each + 1) / 2, (each + 1) / 2};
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

void CourierCrew::start() {
  for (CourierThread& thread : threads_) thread.start();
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
