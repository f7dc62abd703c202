#include "workers.h"

#include <numeric>
#include <thread>

#include "rows.h"

namespace promise {
namespace {

constexpr std::uint32_t kNameCount = 3;
constexpr std::uint32_t kDeletedName = kNameCount;  // One more, which is also deleted now and then.
constexpr std::uint64_t kNamedBlocks = 96;
constexpr std::uint64_t kPrivateBlocks = 4096;
constexpr std::uint64_t kLoneBlocks = 1024;
constexpr std::uint64_t kKeptReads = 100;
constexpr std::uint64_t kRunBlocks = 256;
constexpr std::uint64_t kReadsPerSample = 8;
constexpr std::size_t kFloodHints = 512;
constexpr double kArrivalGapNs = 80e6;
constexpr std::size_t kWideBlocks = 96;
constexpr std::uint64_t kEpochBlocks = 1024;
constexpr std::int64_t kHintPatienceNs = 500'000'000;
constexpr std::uint64_t kCrowdBlocks = 64;
constexpr std::chrono::milliseconds kBeat(200);

std::string name_text(std::uint32_t name) { return "name-" + std::to_string(name); }

std::vector<std::uint64_t> run_of(std::uint64_t first, std::uint64_t limit) {
  std::vector<std::uint64_t> blocks(std::min(kRunBlocks, limit - first));
  std::iota(blocks.begin(), blocks.end(), first);
  return blocks;
}

// Makes nodes act together, by their wall clocks. Returns the beat's number.
std::uint64_t wait_for_beat(std::chrono::milliseconds offset) {
  const auto beat = (std::chrono::system_clock::now().time_since_epoch() - offset) / kBeat + 1;
  std::this_thread::sleep_for(beat * kBeat + offset -
                              std::chrono::system_clock::now().time_since_epoch());
  return beat;
}

// Right reads of the sealed region are folded into one entry, to keep a large cluster's record
// small.
Entry no_right_reads() { return {now_ns(), 0, kSealedValue, kSealed, 0, 0, Kind::kRead, FF_OK}; }

void add_right_reads(Record& record, Entry right) {
  right.end_ns = now_ns();
  if (right.count > 0) record.add(right);
}

}  // namespace

const std::map<std::string, Worker::Step>& Worker::steps() {
  static const std::map<std::string, Step> kSteps{{"mix", &Worker::mix},
                                                  {"peek", &Worker::peek_shared},
                                                  {"scan", &Worker::scan_shared},
                                                  {"sealed", &Worker::scan_sealed},
                                                  {"probe", &Worker::probe_sealed},
                                                  {"arrivals", &Worker::probe_when_due},
                                                  {"stream", &Worker::stream_sealed},
                                                  {"incast", &Worker::stream_from_start},
                                                  {"flood", &Worker::flood},
                                                  {"wide", &Worker::read_widely},
                                                  {"pass", &Worker::pass_hints},
                                                  {"epochs", &Worker::read_epochs},
                                                  {"private", &Worker::use_private},
                                                  {"lone", &Worker::write_alone},
                                                  {"names", &Worker::use_names},
                                                  {"batches", &Worker::write_widely},
                                                  {"crowd", &Worker::crowd_sealed},
                                                  {"openers", &Worker::crowd_names},
                                                  {"editions", &Worker::change_edition},
                                                  {"keeper", &Worker::keep_version}};
  return kSteps;
}

std::vector<std::uint64_t> Worker::distinct(const Region& region, std::size_t most) {
  std::vector<std::uint64_t> blocks(most);
  for (std::uint64_t& block : blocks) block = skewed(region);
  std::ranges::sort(blocks);
  blocks.erase(std::unique(blocks.begin(), blocks.end()), blocks.end());
  return blocks;
}

void Worker::finish(Record::Open call, ff_status status, const Block& data, std::int64_t end_ns) {
  if (status == FF_OK && call.entry.kind != Kind::kWrite) {
    call.entry.value = value_of(call.entry.space, call.entry.block, data);
  }
  session_.record.end(call, status, end_ns);
}

template <typename Fetch>
void Worker::read_with(const Region& region, Blocks blocks, Kind kind, const Fetch& fetch) {
  // A call that claims success and leaves the buffer alone must not pass for a read of zeros.
  std::vector<Block> data(blocks.size(), Block{kGarbage});
  std::vector<Record::Open> calls;
  for (const std::uint64_t block : blocks) {
    calls.push_back(session_.record.begin(kind, region.space, block));
  }
  const ff_status status = fetch(data.data());
  const std::int64_t end_ns = now_ns();
  for (std::size_t i = 0; i < calls.size(); ++i) finish(calls[i], status, data[i], end_ns);
}

void Worker::read(const Region& region, Blocks blocks, Kind kind) {
  read_with(region, blocks, kind, [&](Block* out) {
    return blocks.size() == 1 ? ff_read(region.handle, blocks[0], out)
                              : ff_read_batch(region.handle, blocks.data(), blocks.size(), out);
  });
}

// Sealed blocks may come as neighbouring ranges. A write could fall between those of other blocks.
void Worker::gather(const Region& region, Blocks blocks) {
  const std::size_t length = FF_BLOCK_SIZE >> (region.space == kSealed ? below(4) : 0);
  std::vector<std::uint64_t> offsets;
  for (const std::uint64_t block : blocks) {
    for (std::size_t at = 0; at < FF_BLOCK_SIZE; at += length) {
      offsets.push_back(block * FF_BLOCK_SIZE + at);
    }
  }
  read_with(region, blocks, Kind::kRead, [&](Block* out) {
    return ff_gather(region.handle, offsets.data(), offsets.size(), length, out);
  });
}

void Worker::write(const Region& region, Blocks blocks) {
  std::vector<Block> data;
  std::vector<Record::Open> calls;
  for (const std::uint64_t block : blocks) {
    const std::uint64_t value = dice_.new_value();
    data.push_back(content(region.space, block, value));
    calls.push_back(session_.record.begin(Kind::kWrite, region.space, block, value));
  }
  const ff_status status =
      blocks.size() == 1 ? ff_write(region.handle, blocks[0], data.data())
                         : ff_write_batch(region.handle, blocks.data(), blocks.size(), data.data());
  const std::int64_t end_ns = now_ns();
  for (std::size_t i = 0; i < calls.size(); ++i) finish(calls[i], status, data[i], end_ns);
}

// Starts a read, a write and another read of each block, and only then waits for them.
void Worker::use_async(const Region& region, Blocks blocks) {
  struct Started {
    Record::Open call;
    ff_ticket ticket;
    Block data;
  };
  std::vector<Started> started;
  started.reserve(3 * blocks.size());
  for (std::size_t i = 0; i < 3 * blocks.size(); ++i) {
    const std::uint64_t block = blocks[i / 3];
    const bool writes = i % 3 == 1;
    const std::uint64_t value = writes ? dice_.new_value() : 0;
    started.push_back(
        {session_.record.begin(writes ? Kind::kWrite : Kind::kRead, region.space, block, value), 0,
         writes ? content(region.space, block, value) : Block{kGarbage}});
    auto& [call, ticket, data] = started.back();
    const ff_status status = writes ? ff_write_start(region.handle, block, &data, &ticket)
                                    : ff_read_start(region.handle, block, &data, &ticket);
    if (status == FF_PENDING) continue;
    finish(call, status, data, now_ns());
    started.pop_back();
    // Each further start might wait out a deadline of its own, which the others would be blamed
    // for.
    if (status == FF_TIMEOUT) break;
  }
  for (const auto& [call, ticket, data] : started) {
    const ff_status status = ff_wait(session_.job, ticket);
    finish(call, status, data, now_ns());
  }
}

void Worker::mix() {
  const Region& region = session_.shared;
  const std::uint64_t choice = below(100);
  if (choice < 74) {
    read(region, skewed(region));
  } else if (choice < 90) {
    write(region, distinct(region, 1));
  } else if (choice < 93) {
    read(region, distinct(region, 8));
  } else if (choice < 95) {
    write(region, distinct(region, 4));
  } else if (choice < 97) {
    use_async(region, distinct(region, 2));
  } else {
    const std::vector<std::uint64_t> blocks = distinct(region, 16);
    session_.call([&] { return ff_hint(region.handle, blocks.data(), blocks.size()); },
                  Kind::kCall);
  }
}

ff_status Worker::peek(const Region& region, std::uint64_t block) {
  Block data{kGarbage};
  const std::int64_t start_ns = now_ns();
  if (const ff_status status = ff_peek(region.handle, block, &data); status != FF_OK) return status;
  const std::int64_t end_ns = now_ns();
  session_.record.add({start_ns, end_ns, value_of(region.space, block, data), region.space,
                       static_cast<std::uint32_t>(block), 1, Kind::kRead, FF_OK});
  return FF_OK;
}

// Never waits, so it goes on looking at cached and prefetched copies while the node is cut off.
void Worker::peek_shared() {
  const Region& region = session_.shared;
  peek(region,
       below(4) == 0 ? (session_.scan_position + below(64)) % region.blocks : skewed(region));
}

// More reads at once than may use the demand lane, of blocks that others are writing too.
void Worker::read_widely() {
  const Region& region = below(3) == 0 ? session_.sealed : session_.shared;
  std::vector<std::uint64_t> blocks(9 + below(kWideBlocks));
  for (std::uint64_t& block : blocks) block = below(2) == 0 ? skewed(region) : below(region.blocks);
  const std::uint64_t choice = below(8);
  if (choice == 0) return use_async(session_.shared, distinct(session_.shared, FF_MAX_PENDING / 3));
  if (choice < 3) return gather(region, blocks);
  read(region, blocks);
}

// More writes in one batch than travel at once.
void Worker::write_widely() {
  const Region& region = session_.shared;
  write(region, run_of(below(region.blocks), region.blocks));
}

// Every node reads the same two extents at once. On half the beats, all do it in the same way.
void Worker::crowd_sealed() {
  const Region& region = session_.sealed;
  const std::uint64_t beat = wait_for_beat({});
  const std::uint64_t first = beat * 7919 % (region.blocks / kCrowdBlocks) * kCrowdBlocks;
  std::vector<std::uint64_t> blocks = run_of(first, first + kCrowdBlocks);
  const std::uint64_t way = beat % 2 == 0 ? beat / 2 % 5 : below(5);
  if (way == 0) return read(region, blocks);
  if (way == 1) return gather(region, blocks);
  if (way == 2) ff_hint(region.handle, blocks.data(), blocks.size());
  if (way == 3) std::ranges::shuffle(blocks, dice_);  // A scattered crowd.
  for (const std::uint64_t block : blocks) read(region, block);
}

// As a pager does: hints a run, and copies each block when it has come, with no read.
void Worker::pass_hints() {
  const Region& region = below(2) == 0 ? session_.sealed : session_.shared;
  const std::vector<std::uint64_t> blocks = run_of(below(region.blocks), region.blocks);
  const std::int64_t start_ns = now_ns();
  const auto move_on = below(4) == 0 ? ff_touch : ff_pass;
  ff_hint(region.handle, blocks.data(), blocks.size());
  for (const std::uint64_t block : blocks) {
    const std::int64_t since_ns = now_ns();
    for (ff_status status{}; (status = peek(region, block)) != FF_OK;) {
      if (status != FF_PENDING) {
        return finish(session_.record.begin(Kind::kRead, region.space, block), status, {},
                      now_ns());
      }
      if (now_ns() - since_ns > kHintPatienceNs) return;
      std::this_thread::sleep_for(std::chrono::microseconds(500));
    }
    move_on(region.handle, block);
  }
  session_.record.add({start_ns, now_ns(), 0, 0, 0, 1, Kind::kHinted, FF_OK});
}

// Epochs in a new order each, for which the cache keeps and refetches the blocks that are due.
void Worker::read_epochs() {
  if (epoch_.empty()) {
    epoch_.resize(kEpochBlocks);
    std::iota(epoch_.begin(), epoch_.end(), 0);
    std::ranges::shuffle(epoch_, dice_);
  }
  read(session_.shared, epoch_.back());
  epoch_.pop_back();
}

// Now and then it writes a block that has probably just been prefetched, here or elsewhere.
void Worker::scan_shared() {
  const Region& region = session_.shared;
  read(region, ++position_ % region.blocks);
  session_.scan_position = position_;
  if (below(32) == 0) write(region, std::array{(position_ + below(16)) % region.blocks});
}

void Worker::scan_sealed() { read(session_.sealed, (position_ += 3) % session_.sealed.blocks); }

void Worker::probe_sealed() { read(session_.sealed, below(session_.sealed.blocks)); }

// Open loop: a read is timed from when it was due, however late the last one made it.
void Worker::probe_when_due() {
  due_ns_ += static_cast<std::int64_t>(std::exponential_distribution(1 / kArrivalGapNs)(dice_));
  std::this_thread::sleep_for(std::chrono::nanoseconds(due_ns_ - now_ns()));
  const std::uint64_t block = below(session_.sealed.blocks);
  Block data{kGarbage};
  const ff_status status = ff_read(session_.sealed.handle, block, &data);
  session_.record.add({due_ns_, now_ns(), value_of(kSealed, block, data), kSealed,
                       static_cast<std::uint32_t>(block), 1, Kind::kRead,
                       static_cast<std::uint8_t>(status)});
}

void Worker::read_checked(std::uint64_t block, Entry& right) {
  Block data{kGarbage};
  const std::int64_t start_ns = now_ns();
  const ff_status status = ff_read(session_.sealed.handle, block, &data);
  const std::uint64_t value = value_of(kSealed, block, data);
  if (status == FF_OK && value == kSealedValue) {
    ++right.count;
    return;
  }
  session_.record.add({start_ns, now_ns(), value, kSealed, static_cast<std::uint32_t>(block), 1,
                       Kind::kRead, static_cast<std::uint8_t>(status)});
}

// A sample of the reads that miss gets entries of its own, with their times.
void Worker::read_sampled(std::uint64_t block, std::uint64_t one_in, Entry& right) {
  if (below(one_in) == 0 && ff_peek(session_.sealed.handle, block, nullptr) != FF_OK) {
    read(session_.sealed, block);
  } else {
    read_checked(block, right);
  }
}

// A scan at full speed.
void Worker::stream(std::uint64_t& position) {
  Entry right = no_right_reads();
  while (right.count < kRunBlocks && !session_.over) {
    read_sampled(position++ % session_.sealed.blocks, kReadsPerSample, right);
  }
  add_right_reads(session_.record, right);
}

void Worker::compute_on(Blocks blocks, std::chrono::microseconds think) {
  Entry right = no_right_reads();
  for (const std::uint64_t block : blocks) {
    read_sampled(block, 1, right);
    std::this_thread::sleep_for(think);
  }
  add_right_reads(session_.record, right);
}

void Worker::stream_sealed() { stream(position_); }

void Worker::stream_from_start() { stream(streamed_); }

// Always has more hints out than it is given, and reads a set part of those that arrive.
void Worker::flood() {
  const Region& region = session_.sealed;
  Entry right = no_right_reads();
  std::erase_if(hinted_, [&](std::uint64_t block) {
    if (ff_peek(region.handle, block, nullptr) != FF_OK) return false;
    for (reads_owed_ += session_.accuracy; reads_owed_ >= 1; --reads_owed_) {
      read_checked(block, right);
    }
    return true;
  });
  add_right_reads(session_.record, right);
  if (session_.cycle_ms != 0 &&
      (now_ns() - began_ns_) / 1'000'000 % session_.cycle_ms >= session_.flood_ms) {
    return;
  }
  while (hinted_.size() < kFloodHints) hinted_.push_back(position_++ % region.blocks);
  ff_hint(region.handle, hinted_.data(), hinted_.size());
}

void Worker::use_private() {
  Region& own = session_.own;
  if (own.handle == nullptr) {
    own = session_.create_private(dice_() | kFirstPrivate, kPrivateBlocks);
  } else if (below(4) == 0) {
    write(own, std::array{below(own.blocks)});
  } else {
    read(own, ++position_ % own.blocks);
  }
}

// In a tenant of its own, every write ends on its copies' receipts. Each is read back a lap later.
void Worker::write_alone() {
  Region& own = session_.own;
  if (own.handle == nullptr) {
    own = session_.create_private(dice_() | kFirstPrivate, kLoneBlocks);
    return;
  }
  const std::uint64_t block = Dice::spread(++position_, own.blocks);
  read(own, block);
  write(own, std::array{block});
}

void Worker::use_names() {
  const auto name = static_cast<std::uint32_t>(below(kNameCount));
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  if (below(8) != 0) return read_name(name);
  write_name(name);
}

// Every node opens the same name, and reads it half a beat later.
void Worker::crowd_names() { read_name(wait_for_beat({}) % (kNameCount + 1), true); }

void Worker::change_edition() {
  if (below(3) != 0) {
    write_name(kDeletedName);
    return;
  }
  const std::string name = name_text(kDeletedName);
  const ff_status status = session_.call([&] { return ff_delete(session_.job, name.c_str()); });
  if (status == FF_UNAVAILABLE) session_.over = true;  // So it detaches during an outage.
}

// Replaces a name that it has open, and goes on reading the old version for seconds.
void Worker::keep_version() {
  const auto name = static_cast<std::uint32_t>(below(kNameCount));
  Region kept{nullptr, kNames, kNamedBlocks};
  Block first{};
  ff_status status =
      session_.call([&] { return ff_open(session_.job, name_text(name).c_str(), &kept.handle); });
  if (status == FF_OK) status = ff_read(kept.handle, 0, &first);
  if (write_name(name) == FF_OK && status == FF_OK) {
    RowWorker reader(session_);
    for (std::uint64_t i = 0; i < kKeptReads && !session_.over; ++i) {
      reader.check_ranges(kept, first[0], kKept);
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  }
  if (kept.handle != nullptr) ff_close(kept.handle);
}

ff_status Worker::write_name(std::uint32_t name) {
  const std::uint64_t value = dice_.new_value();
  const Record::Open call = session_.record.begin(Kind::kWrite, kNames, name, value);
  const ff_status status = publish(name_text(name), {nullptr, kNames, kNamedBlocks}, value);
  session_.record.end(call, status == FF_UNAVAILABLE ? FF_WRITE_UNKNOWN : status);
  return status;
}

// The region must be one whole edition. It may be replaced or deleted while it is read.
void Worker::read_name(std::uint32_t name, bool on_the_beat) {
  Record::Open call = session_.record.begin(Kind::kRead, kNames, name);
  ff_region* region = nullptr;
  ff_status status = ff_open(session_.job, name_text(name).c_str(), &region);
  const std::int64_t end_ns = now_ns();
  if (status != FF_OK) {
    const bool was_never_written = status == FF_NOT_FOUND && name != kDeletedName;
    return session_.record.end(call, was_never_written ? FF_OK : status, end_ns);
  }
  if (on_the_beat) wait_for_beat(kBeat / 2);
  const std::vector<std::uint64_t> blocks = run_of(0, kNamedBlocks);
  std::vector<Block> data(blocks.size(), Block{kGarbage});
  status = session_.call(
      [&] { return ff_read_batch(region, blocks.data(), blocks.size(), data.data()); },
      Kind::kCall);
  ff_close(region);
  const auto matches = [&](std::uint64_t block) {
    return value_of(kNames, block, data[block]) == data[0][0];
  };
  call.entry.value =
      data[0][0] != 0 && std::ranges::all_of(blocks, matches) ? data[0][0] : kGarbage;
  session_.record.end(call, status, end_ns);
}

ff_status Worker::load(const Region& region, std::uint64_t value) {
  for (std::uint64_t first = 0; first < region.blocks; first += kRunBlocks) {
    const std::vector<std::uint64_t> blocks = run_of(first, region.blocks);
    std::vector<Block> data;
    data.reserve(blocks.size());
    for (const std::uint64_t block : blocks) data.push_back(content(region.space, block, value));
    const ff_status status = session_.call(
        [&] { return ff_write_batch(region.handle, blocks.data(), blocks.size(), data.data()); },
        Kind::kCall);
    if (status != FF_OK) return status;
  }
  return FF_OK;
}

ff_status Worker::publish(const std::string& name, Region region, std::uint64_t value,
                          ff_region_options options) {
  options.size_bytes = region.blocks * FF_BLOCK_SIZE;
  options.replace = 1;
  ff_status status = session_.call(
      [&] { return ff_create(session_.job, name.c_str(), &options, &region.handle); });
  if (status != FF_OK) return status;
  read({region.handle, kFresh, region.blocks}, below(region.blocks));
  status = load(region, value);
  const auto finish_loading = options.kind == FF_REGION_SEALED ? ff_seal : ff_publish;
  if (status == FF_OK) status = session_.call([&] { return finish_loading(region.handle); });
  ff_close(region.handle);
  return status;
}

void Worker::audit(const Region& region) {
  for (std::uint64_t first = 0; first < region.blocks; first += kRunBlocks) {
    read(region, run_of(first, region.blocks), Kind::kAudit);
  }
}

}  // namespace promise
