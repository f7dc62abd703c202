// The client library's half of a job's reads of blocks, on a simulated node. It runs the same
// engine as real programs do, and stands in only for their threads, clocks and waits, and for the
// agent's thread that takes their offers.
#pragma once

#include "reading/block_reading.h"
#include "sim/library.h"

namespace ff::sim {

class BlockCalls final : private BlockReader, private Occupant {
 public:
  BlockCalls(NodeHost& node, Attachment& attachment, JobPort& port);
  BlockCalls(const BlockCalls&) = delete;
  BlockCalls& operator=(const BlockCalls&) = delete;
  ~BlockCalls() override { host_.vacate(*this); }

  // One call, of one region. Each read is answered on the port, perhaps before this returns.
  void read(std::span<const BlockRead> reads, Nanos timeout_ns);

  // How long an offer waits for the agent.
  std::function<Nanos()> offer_delay = [] { return 0; };

 private:
  struct Call {
    RegionInfo region;
    std::vector<BlockRead> reads;
    std::vector<std::byte> bytes;
    BlockReading reading;
    Nanos deadline = 0;
    Nanos due = 0;
    bool awaits_prefetch = false;
    bool has_ended = false;  // But its requests have not.
  };

  bool look_up(const CacheReader::Place& place, std::byte* out) override;
  void withdraw(BlockKey key) override;
  Nanos now() override { return host_.clock(); }
  [[nodiscard]] Nanos next_due() const override;
  void advance(Nanos now) override;

  [[nodiscard]] bool has_news() const { return watched_ != nullptr && watched_->endings != seen_; }
  void step(Call& call);
  void end(Call& call, ff_status status);
  void tidy();

  Host& host_;
  Attachment& attachment_;
  JobPort& port_;
  Library view_;
  HeldRequestBuffer request_buffer_{view_};
  const RequestBuffer* watched_ = nullptr;
  std::uint32_t seen_ = 0;
  std::list<Call> calls_;
  Nanos offers_due_ = kNever;
};

}  // namespace ff::sim
