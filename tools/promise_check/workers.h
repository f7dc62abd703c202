// The steps that use whole blocks and names. A thread repeats one until its session ends.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "session.h"

namespace promise {

class Worker {
 public:
  using Step = void (Worker::*)();
  static const std::map<std::string, Step>& steps();

  explicit Worker(Session& session) : session_(session) {}

  // Creates, loads and publishes a region, in place of any of that name.
  ff_status publish(const std::string& name, Region region, std::uint64_t value,
                    ff_region_options options = {.kind = FF_REGION_SEALED});
  void audit(const Region& region);
  // Reads these blocks of the sealed region, and computes after each.
  void compute_on(std::span<const std::uint64_t> blocks, std::chrono::microseconds think);

 private:
  using Blocks = std::span<const std::uint64_t>;

  void mix();
  void peek_shared();
  void scan_shared();
  void scan_sealed();
  void probe_sealed();
  void probe_when_due();
  void stream_sealed();
  void stream_from_start();
  void flood();
  void read_widely();
  void pass_hints();
  void read_epochs();
  void use_private();
  void write_alone();
  void use_names();
  void write_widely();
  void crowd_sealed();
  void crowd_names();
  void change_edition();
  void keep_version();

  void stream(std::uint64_t& position);
  ff_status peek(const Region& region, std::uint64_t block);
  void gather(const Region& region, Blocks blocks);
  void read_checked(std::uint64_t block, Entry& right);
  void read_sampled(std::uint64_t block, std::uint64_t one_in, Entry& right);
  void read_name(std::uint32_t name, bool on_the_beat = false);
  ff_status write_name(std::uint32_t name);
  ff_status load(const Region& region, std::uint64_t value);
  void read(const Region& region, Blocks blocks, Kind kind = Kind::kRead);
  void read(const Region& region, std::uint64_t block) { read(region, Blocks(&block, 1)); }
  template <typename Fetch>
  void read_with(const Region& region, Blocks blocks, Kind kind, const Fetch& fetch);
  void write(const Region& region, Blocks blocks);
  void use_async(const Region& region, Blocks blocks);
  void finish(Record::Open call, ff_status status, const Block& data, std::int64_t end_ns);

  std::uint64_t below(std::uint64_t limit) { return dice_.below(limit); }
  std::uint64_t skewed(const Region& region) { return dice_.skewed(region.blocks); }
  std::vector<std::uint64_t> distinct(const Region& region, std::size_t most);

  Session& session_;
  Dice dice_;
  std::uint64_t position_ = dice_() >> 32;
  std::uint64_t streamed_ = 0;
  std::vector<std::uint64_t> hinted_;  // And not yet seen in the cache.
  std::vector<std::uint64_t> epoch_;   // The blocks that it has yet to read.
  double reads_owed_ = 0;
  std::int64_t began_ns_ = now_ns();
  std::int64_t due_ns_ = began_ns_;
};

}  // namespace promise
