// Programs that load a link or measure it, and follow no trace.
#pragma once

#include "base/histogram.h"
#include "sim/library.h"
#include "sim/replay/program.h"
#include "workload/row_flood.h"

namespace ff::sim {

// Hints its region over and over, as fast as the system lets it, and reads a fixed part of what
// arrives. It never waits for a block, so it is backlogged wherever its link is full.
class Flooder : public Program {
 public:
  using Program::Program;

  void start(Nanos now) { due_ = now; }
  void complete(std::uint64_t /*token*/, ff_status /*status*/, Bytes /*data*/) final {}
};

class BlockFlooder final : public Flooder {
 public:
  BlockFlooder(Setting& setting, NodeHost& node, const FlooderSpec& spec);

  void advance(Nanos now) override;

 private:
  const RegionInfo& region_;
  double accuracy_;
  double reads_owed_ = 0;
  std::uint64_t next_block_ = 0;
  std::vector<BlockKey> awaited_;
};

class RowFlooder final : public Flooder {
 public:
  RowFlooder(Setting& setting, NodeHost& node, const FlooderSpec& spec);

  void advance(Nanos now) override;

 private:
  // It lasts until the next.
  RowPart part_of(std::span<const std::uint32_t> rows);

  const RegionInfo& region_;
  Library library_;
  std::vector<std::uint64_t> ids_;
  RowFlood flood_;
  std::vector<std::byte> row_;
  Rows reads_;
  Rows hints_;
};

// Reads random blocks at fixed times, whether or not earlier reads have returned.
class Probe final : public Program {
 public:
  Probe(Setting& setting, NodeHost& node, std::size_t tenant, std::size_t region, Nanos period_ns);

  void start(Nanos now) { due_ = started_ = now; }
  void advance(Nanos now) override;
  void complete(std::uint64_t token, ff_status status, Bytes data) override;
  [[nodiscard]] const Histogram& latency_ns() const { return latency_ns_; }

 private:
  [[nodiscard]] BlockKey key_of(std::uint64_t read) const;

  const RegionInfo& region_;
  Nanos period_ns_;
  Nanos started_ = 0;
  std::uint64_t reads_ = 0;
  Histogram latency_ns_;
};

}  // namespace ff::sim
