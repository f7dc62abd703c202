#include "sim/staged_waits.h"

#include <cmath>
#include <numeric>

namespace ff::sim {
namespace {

int class_of_wait(Nanos ns) { return static_cast<int>(8 * std::log2(static_cast<double>(ns + 1))); }

}  // namespace

void StagedWaits::Sum::add(const Sum& other) {
  reads += other.reads;
  for (std::size_t part = 0; part < ns.size(); ++part) ns[part] += other.ns[part];
}

void StagedWaits::record(const TripPartTimes& read) {
  sums_[class_of_wait(std::reduce(read.begin(), read.end()))].add({1, read});
}

void StagedWaits::merge(const StagedWaits& other) {
  for (const auto& [length, sum] : other.sums_) sums_[length].add(sum);
}

StagedWaits::Sum StagedWaits::above(Nanos least_ns) const {
  Sum all;
  for (auto at = sums_.lower_bound(class_of_wait(least_ns)); at != sums_.end(); ++at)
    all.add(at->second);
  return all;
}

}  // namespace ff::sim
