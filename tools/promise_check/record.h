// What the client writes into blocks, and what it writes down. record.py reads the latter.
#pragma once

#include <fairfetch/fairfetch.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <ctime>
#include <span>
#include <string>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

namespace promise {

using Block = std::array<std::uint64_t, FF_BLOCK_SIZE / sizeof(std::uint64_t)>;

// A register is a block in a space. Each private region has a space of its own, above these.
inline constexpr std::uint32_t kShared = 0;
inline constexpr std::uint32_t kSealed = 1;
inline constexpr std::uint32_t kNames = 2;     // A name's value is that of the region it leads to.
inline constexpr std::uint32_t kFresh = 3;     // Blocks of new regions, which nobody has written.
inline constexpr std::uint32_t kRows = 4;      // In these two, `block` is the offset of a cell.
inline constexpr std::uint32_t kCounters = 5;  // A write's value is what it adds.
// The client knows what these two must hold, and a right read has the value kSealedValue.
inline constexpr std::uint32_t kModel = 6;  // A private region of byte ranges.
inline constexpr std::uint32_t kKept = 7;   // A sealed region that has been replaced.
// In these four, `block` is a table's number and a row's: see row_entry.
inline constexpr std::uint32_t kStepped = 8;    // A write's value is the amount of its gradient.
inline constexpr std::uint32_t kStates = 9;     // The states of those rows, which are only read.
inline constexpr std::uint32_t kRestored = 10;  // A restore writes an earlier value again.
inline constexpr std::uint32_t kRestoredStates = 11;
inline constexpr std::uint32_t kSealedSums = 12;  // As kModel, for the bags of a sealed table.
inline constexpr std::uint32_t kFirstPrivate = 13;

inline constexpr std::uint64_t kSealedValue = 1;
inline constexpr std::uint64_t kGarbage = ~std::uint64_t{0};

// Every word depends on the place and the value, so a torn or misplaced block shows.
inline Block content(std::uint32_t space, std::uint64_t block, std::uint64_t value) {
  Block words{};
  if (value == 0) return words;
  std::uint64_t state = value ^ (((std::uint64_t{space} << 32) | block) * 0x9e3779b97f4a7c15);
  for (std::uint64_t& word : words) word = state = state * 6364136223846793005 + 1;
  words[0] = value;
  return words;
}

inline std::uint64_t value_of(std::uint32_t space, std::uint64_t block, const Block& words) {
  return words == content(space, block, words[0]) ? words[0] : kGarbage;
}

enum class Kind : std::uint8_t {
  kRead = 1,
  kWrite = 2,
  kAudit = 3,  // A read after all faults have ended.
  kCall = 4,   // A hint, or a batch as a whole. It may take `block` more timeouts than one.
  kTick = 5,   // The process ran at `start` and at `end`, and perhaps not between them.
  kStats = 6,  // The job has fetched `value` blocks since the last, `count` of them as prefetches.
  kControl = 7,     // A call that needs a controller.
  kHinted = 8,      // A run of hinted blocks has arrived with no read.
  kWorker = 9,      // A forked worker has ended, with the wait status `value`.
  kSharedHit = 10,  // A worker found a block in the cache that its parent had read.
  kInBag = 11,      // A row of the next pooled sum.
  kPooled = 12,     // The sum of the `count` rows before it.
  kTwins = 13,      // By how much a row differs from its twin in a snapshot.
  kSnapshot = 14,   // These three calls take as long as they make progress.
  kCheckpoint = 15,
  kRestore = 16,
};

struct Entry {
  std::int64_t start_ns = 0;
  std::int64_t end_ns = 0;  // 0 until the call returns.
  std::uint64_t value = 0;
  std::uint32_t space = 0;
  std::uint32_t block = 0;
  std::uint32_t count = 1;  // Above 1, this many reads or writes whose bytes the client knows.
  Kind kind{};
  std::uint8_t status = FF_PENDING;
  std::uint16_t unused = 0;
};
static_assert(sizeof(Entry) == 40);

inline Entry row_entry(Kind kind, std::uint32_t space, std::size_t table, std::uint64_t row,
                       std::uint64_t value) {
  return {0, 0, value, space, static_cast<std::uint32_t>(table << 20 | row), 1, kind};
}

inline std::vector<Entry> with_outcome(std::vector<Entry> entries, ff_status status,
                                       std::int64_t start_ns, std::int64_t end_ns) {
  for (Entry& entry : entries) {
    entry.start_ns = start_ns;
    entry.end_ns = end_ns;
    entry.status = static_cast<std::uint8_t>(status);
  }
  return entries;
}

inline std::int64_t now_ns() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Thread-safe. A call is in the file before it is made, so killing the process hides no write.
class Record {
 public:
  struct Open {
    Entry entry;
    off_t offset;
  };

  struct Batch {
    std::vector<Entry> entries;
    off_t offset;
  };

  explicit Record(const std::string& path)
      : path_(path), file_(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)) {
    if (file_ < 0) throw std::system_error(errno, std::generic_category(), path);
  }
  ~Record() { close(file_); }
  Record(const Record&) = delete;
  Record& operator=(const Record&) = delete;

  [[nodiscard]] const std::string& path() const { return path_; }

  void add(const Entry& entry) { put({entry, reserve(1)}); }
  void add(std::span<const Entry> entries) { put(entries, reserve(entries.size())); }
  off_t reserve(std::size_t entries) {
    return size_.fetch_add(static_cast<off_t>(entries * sizeof(Entry)));
  }

  Open begin(Kind kind, std::uint32_t space = 0, std::uint64_t block = 0, std::uint64_t value = 0) {
    Open call{{now_ns(), 0, value, space, static_cast<std::uint32_t>(block), 1, kind}, reserve(1)};
    put(call);
    call.entry.start_ns = now_ns();
    return call;
  }

  void end(Open call, ff_status status, std::int64_t end_ns = now_ns()) {
    call.entry.status = static_cast<std::uint8_t>(status);
    call.entry.end_ns = end_ns;
    put(call);
  }

  Batch begin(std::vector<Entry> entries) {
    const off_t offset = reserve(entries.size());
    for (const std::int64_t start_ns = now_ns(); Entry & entry : entries) entry.start_ns = start_ns;
    put(entries, offset);
    return {std::move(entries), offset};
  }

  void end(Batch batch, ff_status status, std::int64_t end_ns) {
    for (Entry& entry : batch.entries) {
      entry.status = static_cast<std::uint8_t>(status);
      entry.end_ns = end_ns;
    }
    put(batch.entries, batch.offset);
  }

 private:
  void put(const Open& call) const { put({&call.entry, 1}, call.offset); }
  void put(std::span<const Entry> entries, off_t offset) const {
    if (std::cmp_not_equal(pwrite(file_, entries.data(), entries.size_bytes(), offset),
                           entries.size_bytes())) {
      throw std::system_error(errno, std::generic_category(), "the record");
    }
  }

  std::string path_;
  int file_;
  std::atomic<off_t> size_ = 0;
};

// Lets the checker tell a call that hung from a process that was paused.
inline void record_ticks(const std::stop_token& stop, Record& record) {
  for (std::int64_t last_ns = now_ns(); !stop.stop_requested();) {
    std::this_thread::sleep_for(std::chrono::milliseconds(250));
    const std::int64_t next_ns = now_ns();
    record.add({std::exchange(last_ns, next_ns), next_ns, 0, 0, 0, 0, Kind::kTick, FF_OK});
  }
}

}  // namespace promise
