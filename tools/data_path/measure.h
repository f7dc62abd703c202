// The parts of the data-path benchmark, and what they share.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string_view>
#include <vector>

#include "config/config.h"

namespace ff::data_path {

// 256 MiB: far more than the processor caches.
inline constexpr std::size_t kRegionBlocks = 65536;

struct Settings {
  Nanos duration_ns = kSecond;  // Of each measurement.
  bool spin = true;
  CpuOptions agent_cpu;
  int node_cores = 4;  // Of the busy node.
};

void measure_bare_tcp(const Settings& settings);
void measure_transport(const Settings& settings);
void measure_memcached(const Settings& settings);
void measure_latency(const Settings& settings);
void measure_sparse(const Settings& settings);
void measure_busy_node(const Settings& settings);
void measure_growth(const Settings& settings);
void measure_hits(const Settings& settings);
void measure_writes(const Settings& settings);
void measure_scan(const Settings& settings);
void measure_crowd(const Settings& settings);
void measure_slices(const Settings& settings);
void measure_server(const Settings& settings);
void measure_demand(const Settings& settings);
void measure_idle(const Settings& settings);

void report(std::string_view name, double value, std::string_view unit);
// Reports the median and the 99th percentile.
void report_latency(std::string_view name, std::vector<Nanos> samples);
// Times each call, after a short warm-up.
std::vector<Nanos> time_each(const Settings& settings, const std::function<void()>& operation);

struct Throughput {
  double per_second = 0;
  std::vector<double> cores;  // Used by each watched process.
};

// Calls `step(thread)` over and over on each thread. It returns how many things it did.
Throughput run_threads(const Settings& settings, std::size_t threads,
                       const std::vector<pid_t>& watched,
                       const std::function<std::size_t(std::size_t thread)>& step);

}  // namespace ff::data_path
