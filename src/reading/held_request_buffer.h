// The request buffer that a reader holds while it has pieces under way, and what is free of its
// requests and its room. The lowest are given out first, so small reads touch little of its memory.
#pragma once

#include <optional>
#include <vector>

#include "cache/row_writer.h"
#include "protocol/crowds.h"
#include "protocol/job_counters.h"
#include "reading/agent_view.h"

namespace ff {

struct Delivery;

// For one thread at a time. It can be kept from one call to the next, and then allocates nothing.
class HeldRequestBuffer {
 public:
  // It takes a request buffer only once one is needed. The view may change only while none is held.
  explicit HeldRequestBuffer(const AgentView& agent) : agent_(&agent) {}
  HeldRequestBuffer(const HeldRequestBuffer&) = delete;
  HeldRequestBuffer& operator=(const HeldRequestBuffer&) = delete;

  // Requests that are under way are cancelled, and not waited for. Their Fetches must be reset.
  void release() noexcept;

  [[nodiscard]] const AgentView& agent() const { return *agent_; }
  [[nodiscard]] bool is_held() const { return request_buffer_ != nullptr; }
  // These three take one if none is held.
  std::uint32_t number();
  RequestBuffer& request_buffer();
  // For the job's report.
  [[nodiscard]] CountWriter counts() const {
    JobCounters& counters = agent_->request_buffers->counters();
    return is_held() ? CountWriter::of_request_buffer(counters, number_) : CountWriter(counters);
  }
  // Adds the rows to the row cache. The request buffer's number is its seat, so the cache too has
  // as many writers as there are reads.
  void cache(const Delivery& delivery, RowWriter::Arrival arrival);
  // See RowWriter::choose. The flags stay as they are if the cache has gone.
  void choose(RegionId region, std::span<const Piece> pieces, bool are_summable,
              std::uint8_t* is_wanted);
  void make_room_in_cache(std::size_t bytes);  // See RowWriter::make_room.

  // How many bytes of answers its reads should have under way. The higher a request buffer's
  // number, the more reads the job has at once, and the less each gets.
  std::size_t window_bytes();
  // The most that a request buffer of its number may have, for a read that keeps no rows of its
  // own.
  std::size_t widest_window_bytes();
  // A read that has brought or will bring so much may have a wider window until the request buffer
  // is released. That is little memory beside the caller's own.
  void widen_for(std::size_t arrived_bytes);
  // How many to ask for at once, if they will go to about so many servers.
  std::size_t sub_batch_bytes(std::size_t servers);

  // An offset in the room. Empty if no stretch is free that is so long.
  std::optional<std::uint32_t> reserve(std::size_t bytes);
  void free_room(std::uint32_t offset);
  [[nodiscard]] bool has_free_request() const { return request_count_ != kRequestsPerBuffer; }
  std::uint32_t take_request();
  void free_request(std::uint32_t request);
  // Its head, parts and pieces have been written.
  void post(std::uint32_t request);
  // I/O workers hear of the requests that `work` posts only afterwards. Those for one server then
  // share a send and a wake-up, and so do their answers.
  void post_together(absl::FunctionRef<void()> work);

 private:
  friend class Fetch;

  struct Stretch {
    std::uint32_t begin;
    std::uint32_t end;
  };
  // What a Fetch has found out about a shard or a server, in the round that is named.
  struct ShardNote {
    std::uint64_t round = 0;
    LeaseTable::Route route;
  };
  // What held when the notes of shards that still count were begun.
  struct Noted {
    std::uint64_t round = 0;
    Nanos time = 0;
    Stamp stamp = 0;
    Epoch sealed_epoch = 0;  // They do for all regions that were sealed by then.
  };
  struct ServerNote {
    std::uint64_t round = 0;
    std::uint32_t count = 0;
  };
  struct PartStart {
    std::uint32_t region;
    std::uint32_t piece;
  };

  std::size_t share_bytes();
  void write_cache(absl::FunctionRef<void()> write);

  const AgentView* agent_ = nullptr;
  RequestBuffer* request_buffer_ = nullptr;
  std::uint32_t number_ = 0;
  std::array<std::uint64_t, kRequestsPerBuffer / 64> taken_requests_{};
  std::uint32_t request_count_ = 0;
  std::optional<std::uint32_t> unannounced_;  // In post_together: a bit for each I/O worker.
  std::vector<Stretch> reserved_;             // In order.
  std::uint32_t touched_bytes_ = 0;
  std::size_t widened_bytes_ = 0;
  RowWriter writer_;
  bool is_seated_ = false;

  Crowds crowds_;
  std::uint64_t round_ = 0;
  Noted noted_;
  std::vector<std::array<ShardNote, 2>> shards_;  // For writable regions, and for sealed ones.
  std::vector<ServerNote> servers_;  // By the id plus one, so that kNoServer is the first.
  std::vector<ServerId> asked_;
  std::array<PartStart, kMostGatherParts + 1> part_starts_;
  std::vector<Piece> arrived_pieces_;
  std::vector<std::uint32_t> arrived_tags_;
};

}  // namespace ff
