// One job's view of one sealed region, through the public library. It checks and logs every read.
#pragma once

#include <array>
#include <deque>
#include <memory_resource>

#include "base/error.h"
#include "bench/job_replay.h"

namespace ff {

struct ReaderSpec {
  std::string name;
  std::string directory;
  std::string credential;
  NodeId node = 0;
  std::uint64_t cache_blocks = 0;
  std::uint32_t region = 0;  // Its index among those that load_regions made.
  std::uint32_t blocks = 0;
  bool log_hits = false;
  std::size_t log_bytes = 0;  // Set aside for the log, which may outgrow it.
  std::uint32_t owner = 0;    // Of the region.
};

using AccessOutcome = RecordedAccess::Outcome;

// One thread makes all its reads.
class Reader {
 public:
  explicit Reader(ReaderSpec spec);

  // No read may be pending. Until it is back, as a new job, nothing may be read or hinted.
  void leave() { connection_.reset(); }
  void come_back() { connection_ = connect(); }
  [[nodiscard]] bool is_away() const { return connection_ == nullptr; }
  // The read is timed from `due`. At most FF_MAX_PENDING may be pending.
  void start(std::uint32_t block, Nanos due);
  // Finishes the reads that have been answered, and returns how many have not.
  std::size_t poll();
  [[nodiscard]] std::size_t pending() const { return pending_; }
  [[nodiscard]] bool is_cached(std::uint32_t block) const;
  void hint(std::span<const std::uint64_t> blocks) { connection_->region.hint(blocks); }

  [[nodiscard]] const ReaderSpec& spec() const { return spec_; }
  [[nodiscard]] const std::pmr::deque<RecordedAccess>& log() const { return log_; }
  // Reads that found the loader's write gone: the block was zeros, or reported lost.
  [[nodiscard]] std::uint64_t lost() const { return lost_; }

 private:
  using Buffer = std::array<std::byte, kBlockBytes>;
  struct Slot {
    std::unique_ptr<Buffer> buffer = std::make_unique<Buffer>();
    ff_ticket ticket = 0;
    RecordedAccess read;
  };
  struct Connection {
    fairfetch::Job job;
    fairfetch::Region region;
  };

  [[nodiscard]] std::unique_ptr<Connection> connect() const;
  void finish(Slot& slot, Status status);

  ReaderSpec spec_;
  std::vector<Slot> slots_;  // The pending ones come first.
  std::size_t pending_ = 0;
  std::unique_ptr<Connection> connection_;
  // Touched beforehand: a page fault waits while any other job in this process maps its cache.
  std::vector<std::byte> log_memory_ = std::vector<std::byte>(spec_.log_bytes);
  std::pmr::monotonic_buffer_resource log_arena_{log_memory_.data(), log_memory_.size()};
  std::pmr::deque<RecordedAccess> log_{&log_arena_};
  std::uint64_t lost_ = 0;
};

}  // namespace ff
