#include "measure.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "base/clock.h"
#include "base/error.h"

namespace ff::data_path {
namespace {

constexpr int kWarmUpPart = 5;

Nanos cpu_time(pid_t process) {
  clockid_t clock{};
  if (clock_getcpuclockid(process, &clock) != 0) fail(FF_INTERNAL, "process {} is gone", process);
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace

void report(std::string_view name, double value, std::string_view unit) {
  fmt::print("{:<52}{:>10.2f} {}\n", name, value, unit);
  static_cast<void>(std::fflush(stdout));
}

void report_latency(std::string_view name, std::vector<Nanos> samples) {
  if (samples.empty()) fail(FF_INTERNAL, "{}: nothing finished", name);
  std::ranges::sort(samples);
  for (const std::size_t percent : {50, 99}) {
    report(fmt::format("{}, p{}", name, percent),
           static_cast<double>(samples[samples.size() * percent / 100]) / kMicrosecond, "us");
  }
}

std::vector<Nanos> time_each(const Settings& settings, const std::function<void()>& operation) {
  std::vector<Nanos> samples;
  const Nanos warm = clock_now() + settings.duration_ns / kWarmUpPart;
  for (Nanos start = clock_now(); start < warm + settings.duration_ns; start = clock_now()) {
    operation();
    if (start >= warm) samples.push_back(clock_now() - start);
  }
  return samples;
}

Throughput run_threads(const Settings& settings, std::size_t threads,
                       const std::vector<pid_t>& watched,
                       const std::function<std::size_t(std::size_t thread)>& step) {
  enum class Phase : std::uint8_t { kWarming, kCounting, kDone };
  std::atomic<Phase> phase = Phase::kWarming;
  std::vector<std::future<std::size_t>> counts;
  counts.reserve(threads);
  for (std::size_t thread = 0; thread < threads; ++thread) {
    counts.push_back(std::async(std::launch::async, [&, thread] {
      std::size_t count = 0;
      while (phase == Phase::kWarming) step(thread);
      while (phase == Phase::kCounting) count += step(thread);
      return count;
    }));
  }
  std::this_thread::sleep_for(std::chrono::nanoseconds(settings.duration_ns / kWarmUpPart));
  std::vector<Nanos> cpu_before(watched.size());
  std::ranges::transform(watched, cpu_before.begin(), cpu_time);
  const Nanos start = clock_now();
  phase = Phase::kCounting;
  std::this_thread::sleep_for(std::chrono::nanoseconds(settings.duration_ns));
  phase = Phase::kDone;
  const auto elapsed_ns = static_cast<double>(clock_now() - start);

  Throughput result;
  for (std::size_t i = 0; i < watched.size(); ++i) {
    result.cores.push_back(static_cast<double>(cpu_time(watched[i]) - cpu_before[i]) / elapsed_ns);
  }
  for (auto& count : counts) {
    result.per_second += static_cast<double>(count.get()) * kSecond / elapsed_ns;
  }
  return result;
}

}  // namespace ff::data_path
