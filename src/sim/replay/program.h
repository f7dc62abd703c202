// A tenant's program in a simulated scenario.
#pragma once

#include "sim/cluster.h"
#include "workload/read_checker.h"
#include "workload/scenario.h"

namespace ff::sim {

// What all programs of one run share. A scenario's region r has the id r + 1, as in Step::key.
struct Setting {
  const Scenario& scenario;
  std::vector<RegionInfo> regions;
  ReadChecker checker;
  Nanos timeout_ns = 0;
};

inline TenantId tenant_id(std::size_t index) { return static_cast<TenantId>(index + 1); }

class Program : public Occupant, public JobPort {
 public:
  Program(Setting& setting, NodeHost& node, std::size_t tenant, const CacheLayout& cache,
          ff_prefetch policy)
      : setting_(setting),
        host_(node.host()),
        attachment_(node, tenant_id(tenant), cache, policy, *this) {}

  [[nodiscard]] Nanos next_due() const final { return due_; }
  [[nodiscard]] FetchStats stats() const { return attachment_.stats(); }
  [[nodiscard]] std::uint64_t wrong_reads() const { return wrong_reads_; }
  [[nodiscard]] std::uint64_t errors() const { return errors_; }

 protected:
  // True for a hit, whose content it checks.
  bool try_hit(BlockKey key) {
    const ReadChecker::Version floor = setting_.checker.begin_read(key);
    ShortBlock block;
    const auto sighting = attachment_.copy(key, block);
    if (!sighting || !attachment_.confirm(*sighting, host_.clock())) return false;
    check(key, floor, FF_OK, block);
    return true;
  }

  void check(BlockKey key, ReadChecker::Version floor, ff_status status, Bytes data) {
    if (status != FF_OK) {
      ++errors_;
    } else if (setting_.checker.end_read(key, floor, data) != ReadChecker::Verdict::kRight) {
      ++wrong_reads_;
    }
  }

  Setting& setting_;
  Host& host_;
  Attachment attachment_;
  Nanos due_ = kNever;
  std::uint64_t wrong_reads_ = 0;
  std::uint64_t errors_ = 0;
};

// The programs of one node.
class NodePrograms final : public Occupant {
 public:
  void add(Program& program) { programs_.push_back(&program); }

  [[nodiscard]] Nanos next_due() const override {
    Nanos due = kNever;
    for (const Program* program : programs_) due = std::min(due, program->next_due());
    return due;
  }
  void advance(Nanos now) override {
    for (Program* program : programs_) {
      if (program->next_due() <= now) program->advance(now);
    }
  }

 private:
  std::vector<Program*> programs_;
};

}  // namespace ff::sim
