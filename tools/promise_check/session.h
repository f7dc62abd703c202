// What the threads of one job share, and what every kind of worker needs.
#pragma once

#include <cmath>
#include <functional>
#include <random>
#include <stdexcept>

#include "record.h"

namespace promise {

struct Region {
  ff_region* handle = nullptr;
  std::uint32_t space = 0;
  std::uint64_t blocks = 0;
  std::uint64_t id = 0;
};

inline void require(ff_status status) {
  if (status != FF_OK) throw std::runtime_error(ff_last_error());
}

// A batch gets another timeout for each 256 blocks.
inline std::uint64_t extra_timeouts(std::uint64_t blocks) { return blocks / 256; }

struct Session {
  Record& record;
  std::uint32_t node = 0;
  std::string prefix;  // Of the names of the tables that all nodes use.
  ff_job* job = nullptr;
  Region shared;
  Region sealed;
  Region rows;
  Region counters;
  Region own;
  double accuracy = 1;        // The part of its hints that a flooder reads.
  std::int64_t flood_ms = 0;  // It hints for this long in each cycle, if it has one.
  std::int64_t cycle_ms = 0;
  std::atomic<bool> over = false;
  std::atomic<std::uint64_t> scan_position = 0;

  // Records a call that is neither a read nor a write, or a batch as a whole.
  template <typename Function>
  ff_status call(const Function& function, Kind kind = Kind::kControl,
                 std::uint64_t extra_timeouts = 0) {
    const Record::Open open = record.begin(kind, 0, extra_timeouts);
    const ff_status status = function();
    record.end(open, status);
    return status;
  }

  // Gives an entry for each row, with the value that `value_at` finds, or one for a failure.
  template <typename Function, typename ValueAt>
  std::vector<Entry> read_rows(std::uint32_t space, std::size_t table,
                               std::span<const std::uint64_t> ids, const Function& read,
                               const ValueAt& value_at) {
    const std::int64_t start_ns = now_ns();
    const ff_status status = call(read, Kind::kCall, extra_timeouts(ids.size()));
    const std::int64_t end_ns = now_ns();
    std::vector<Entry> entries;
    for (std::size_t at = 0; at < (status == FF_OK ? ids.size() : 1); ++at)
      entries.push_back(row_entry(Kind::kRead, space, table, ids[at], value_at(at)));
    return with_outcome(std::move(entries), status, start_ns, end_ns);
  }

  template <typename Function>
  ff_status write_rows(std::vector<Entry> entries, const Function& write, Kind kind = Kind::kCall) {
    const std::uint64_t timeouts = extra_timeouts(entries.size());
    Record::Batch batch = record.begin(std::move(entries));
    const ff_status status = call(write, kind, timeouts);
    record.end(std::move(batch), status, now_ns());
    return status;
  }

  // The handle is null if that fails.
  Region create_private(std::uint32_t space, std::uint64_t blocks) {
    Region region{nullptr, space, blocks};
    const ff_region_options options{blocks * FF_BLOCK_SIZE, FF_REGION_PRIVATE};
    const std::string name = "own-" + std::to_string(std::random_device{}());
    call([&] { return ff_create(job, name.c_str(), &options, &region.handle); });
    if (region.handle != nullptr) region.id = ff_region_id(region.handle);
    return region;
  }

  void detach() {
    call([&] {
      ff_detach(job);
      return FF_OK;
    });
  }
};

class Dice : public std::mt19937_64 {
 public:
  Dice()
      : std::mt19937_64((std::uint64_t{std::random_device{}()} << 32) | std::random_device{}()) {}

  std::uint64_t below(std::uint64_t limit) { return (*this)() % limit; }
  // From 1 to `most`, by Zipf's law.
  std::uint64_t rank(std::uint64_t most) {
    return static_cast<std::uint64_t>(
        std::pow(static_cast<double>(most), std::uniform_real_distribution()(*this)));
  }
  // Gives neighbouring ranks different servers.
  static std::uint64_t spread(std::uint64_t rank, std::uint64_t limit) {
    return rank * 7919 % limit;
  }
  std::uint64_t skewed(std::uint64_t limit) { return spread(rank(limit), limit); }
  // One that no other write has.
  std::uint64_t new_value() { return ++last_value_; }

 private:
  std::uint64_t last_value_ = ((*this)() >> 25 | 1) << 24;
};

// What a thread repeats. Each call makes a worker of its own.
std::function<void()> make_step(const std::string& name, Session& session);
// One step, of a few seconds. Its thread must be the job's only one.
void use_workers(Session& session);

}  // namespace promise
