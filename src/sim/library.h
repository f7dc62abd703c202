// The client library's half of a job's reads and hints, on a simulated node. It runs the same
// engine as real programs do, and stands in only for their threads, clocks and waits.
#pragma once

#include <list>

#include "reading/bag_reading.h"
#include "reading/row_hints.h"
#include "sim/daemons.h"

namespace ff::sim {

class Library final : public AgentView, private Occupant {
 public:
  struct Read {
    // Their regions and ids are copied. Their places are addresses, which must last to the end.
    std::vector<RowPart> parts;
    Nanos timeout_ns = 0;
    // It may come before `read` returns.
    std::function<void(ff_status, const RowReading&)> on_end;
    Nanos unawaited_ns = 0;  // It is a prefetch for so long.
    // How long the thread loses its processor for, before and after it reads the clock for its
    // hits.
    std::function<Nanos()> preemption;
    // In place of `parts`, with all that they point to lasting to the end. It then ends thus.
    std::vector<BagPart> bags;
    std::function<void(ff_status, const BagReading&)> on_sums;
  };

  Library(NodeHost& node, Attachment& attachment);
  Library(const Library&) = delete;
  Library& operator=(const Library&) = delete;
  ~Library() override { host_.vacate(*this); }

  void read(Read read);
  void hint(const RowPart& part);
  // Whether all of its pieces seem to be cached.
  [[nodiscard]] bool holds(const RowPart& part) const;
  [[nodiscard]] std::size_t waiting_hints() const { return hints_ ? hints_->inbox.waiting() : 0; }

 private:
  // Something that waits for a time, or for a request of its request buffer to end.
  struct Sleeper {
    explicit Sleeper(const AgentView& agent) : request_buffer(agent) {}
    // `due` is by the host's clock.
    void sleep(const Host& host, Nanos due);
    [[nodiscard]] Nanos wakes_at() const;

    HeldRequestBuffer request_buffer;
    const RequestBuffer* watched = nullptr;
    std::uint32_t seen = 0;
    Nanos until = 0;
  };
  struct Call final : Sleeper, ReadingDriver {
    Call(Library& owner, Read details);
    Nanos now() override;
    bool may_hit() override;

    Library& library;
    Read read;
    std::vector<OwnedPart> owned;
    RowReading reading;
    std::unique_ptr<BagReading> sums;  // In its place.
    Nanos awaited_at;
    std::optional<Overtaking> overtaking;
    std::optional<Nanos> noted_clock;
    bool is_preempted = false;
  };
  struct Hints : Sleeper {
    using Sleeper::Sleeper;

    HintInbox inbox;
    RowHints rows{inbox, request_buffer};
  };

  [[nodiscard]] std::uint32_t take_request_buffer(std::uint32_t usual) const override;
  void discard(std::span<std::byte> /*room*/) const override {}
  void write_cache(absl::FunctionRef<void()> write) const override { write(); }
  [[nodiscard]] bool has_hung_up() const override;
  void ask_for_pages() const override { wants_pages_ = true; }
  [[nodiscard]] Nanos next_due() const override;
  void advance(Nanos now) override;

  // How it has ended, or FF_PENDING.
  ff_status step(Call& call);
  ff_status drive(Call& call, const auto& reading, const auto& advance);
  void advance(std::list<Call>::iterator call);

  Host& host_;
  Attachment& attachment_;
  std::list<Call> calls_;
  std::unique_ptr<Hints> hints_;
  mutable bool wants_pages_ = false;
};

}  // namespace ff::sim
