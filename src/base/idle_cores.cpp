#include "base/idle_cores.h"

#include <unistd.h>

#include <charconv>
#include <fstream>
#include <string>
#include <utility>

#include "base/clock.h"

namespace ff {
namespace {

// The kernel counts in hundredths of a second, so a shorter period would be mostly rounding.
constexpr Nanos kLookPeriodNs = 50 * kMillisecond;
constexpr Nanos kLongestPeriodNs = kSecond;
constexpr Nanos kPeriodPerLookTime = 200;  // On a host with hundreds of cores a look takes long.

}  // namespace

// A core's line is "cpuN user nice system idle iowait irq softirq steal ...".
CoreTimes read_core_times(std::istream& stat, const cpu_set_t& cores) {
  constexpr std::string_view kPrefix = "cpu";
  constexpr std::size_t kIdle = 4;
  constexpr std::size_t kWaitingForDisk = 5;
  CoreTimes times;
  for (std::string line; std::getline(stat, line) && line.starts_with(kPrefix);) {
    std::array<std::uint64_t, 9> fields{};
    const char* at = line.data() + kPrefix.size();
    const char* const end = line.data() + line.size();
    if (*at == ' ') continue;  // The sum of all.
    for (std::uint64_t& field : fields) {
      if (at < end) at = std::from_chars(at, end, field).ptr + 1;
    }
    if (fields[0] >= CPU_SETSIZE || !CPU_ISSET(fields[0], &cores)) continue;
    ++times.cores;
    times.idle += fields[kIdle] + fields[kWaitingForDisk];
    for (std::size_t field = 1; field < fields.size(); ++field) times.all += fields[field];
  }
  return times;
}

IdleCores& IdleCores::of_this_process() {
  static IdleCores cores;
  return cores;
}

void IdleCores::look(Nanos now) {
  Nanos due = next_look_.load(std::memory_order_relaxed);
  if (now < due || !next_look_.compare_exchange_strong(due, now + kLongestPeriodNs)) return;
  cpu_set_t cores{};
  // The first thread's, since the others may each be pinned to one.
  if (sched_getaffinity(getpid(), sizeof cores, &cores) != 0) return;
  try {
    std::ifstream stat("/proc/stat");
    note(read_core_times(stat, cores));
  } catch (const std::bad_alloc&) {
    return;
  }
  next_look_ =
      now + std::clamp((clock_now() - now) * kPeriodPerLookTime, kLookPeriodNs, kLongestPeriodNs);
}

void IdleCores::note(const CoreTimes& times) {
  const std::scoped_lock lock(mutex_);
  const CoreTimes last = std::exchange(last_, times);
  if (times.cores != last.cores || times.all <= last.all || times.idle < last.idle) return;
  const std::uint64_t idle = (times.idle - last.idle) * times.cores / (times.all - last.all);
  const Nanos goal_ns = idle >= kSeveral ? kSpareCoreWorthNs
                        : idle != 0      ? kIdleCoreWorthNs
                                         : kBusyCoreWorthNs;
  const Nanos old_ns = worth_ns();
  worth_ns_ = std::clamp(goal_ns, std::min(old_ns / 2, kIdleCoreWorthNs), old_ns * 3 / 2);
}

}  // namespace ff
