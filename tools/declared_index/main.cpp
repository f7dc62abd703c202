// Times programs that follow row numbers from one region into another: from history alone, with
// the index declared, and with the program's own hints. Real processes, 10 us each way, 25% local.
#include "base/clock.h"
#include "base/error.h"
#include "cluster/local_cluster.h"
#include "workload/generators/popularity.h"

namespace ff {
namespace {

constexpr std::size_t kRows = 1 << 19;
constexpr std::size_t kRowBytes = 512;
constexpr std::size_t kRowWords = kRowBytes / sizeof(std::uint32_t);
constexpr std::size_t kIds = 1 << 22;
constexpr std::size_t kLookups = 60'000;
constexpr Nanos kThinkNs = kMicrosecond;

enum class Mode : std::uint8_t { kHistory, kDeclared, kHints };

// Reads lists of `length` ids, one after another or at random, and the row that each id names.
struct Program {
  const char* name;
  std::size_t length;
  bool in_order;
};

void store(const fairfetch::Job& job, const char* name, const Ids& words) {
  const auto bytes = std::as_bytes(std::span(words));
  const auto region = job.create(name, {.size_bytes = bytes.size(), .kind = FF_REGION_SEALED});
  std::vector<std::uint64_t> blocks(bytes.size() / kBlockBytes);
  std::iota(blocks.begin(), blocks.end(), 0);
  region.write(blocks, bytes);
  region.seal();
}

Ids read_words(const fairfetch::Region& region, std::uint64_t first, std::size_t count) {
  Ids words(count);
  const std::uint64_t offset = first * sizeof(std::uint32_t);
  const auto out = std::as_writable_bytes(std::span(words));
  region.gather({&offset, 1}, out.size(), out);
  return words;
}

void run(const ff_job_options& options, const Program& program, Mode mode) {
  const fairfetch::Job job(options);
  const auto index = job.open("ids");
  const auto table = job.open("rows");
  if (mode == Mode::kDeclared) index.declare_index(sizeof(std::uint32_t), table, kRowBytes);
  Random random(2);
  const Nanos start = clock_now();
  for (std::size_t done = 0; done < kLookups; done += program.length) {
    const std::uint64_t first = program.in_order ? done : random.below(kIds - program.length);
    const Ids ids = read_words(index, first, program.length);
    if (mode == Mode::kHints) {
      std::vector<std::uint64_t> blocks(ids.begin(), ids.end());
      for (std::uint64_t& block : blocks) block = block * kRowBytes / kBlockBytes;
      table.hint(blocks);
    }
    for (const std::uint32_t id : ids) {
      if (read_words(table, id * kRowWords, kRowWords) != Ids(kRowWords, id)) {
        fail(FF_CORRUPT, "row {} is wrong", id);
      }
      for (const Nanos until = clock_now() + kThinkNs; clock_now() < until;) {
      }
    }
  }
  fmt::print("{:>9.3f} {:>8}", static_cast<double>(clock_now() - start) / kSecond,
             job.stats().fetched_blocks);
}

void compare() {
  const LocalCluster cluster(
      {.servers = 4, .nodes = 1, .emulate = true, .delay_ns = 10 * kMicrosecond});
  const ff_job_options options{.directory = cluster.directory().c_str(),
                               .cache_blocks = kRows * kRowBytes / kBlockBytes / 4};
  Random random(1);
  Ids rows(kRows * kRowWords);
  for (std::size_t at = 0; at < rows.size(); ++at) rows[at] = at / kRowWords;
  store(fairfetch::Job(options), "rows", rows);
  store(fairfetch::Job(options), "ids", Popularity(kRows, 0.8, random).draw(kIds, random));

  fmt::print("{:<28}{:>18}{:>18}{:>18}\n", "seconds, blocks fetched", "history", "declared",
             "hints");
  for (const Program& program : {Program{"embedding batches of 512", 512, true},
                                 Program{"edge lists of 16, in order", 16, true},
                                 Program{"edge lists of 16, at random", 16, false}}) {
    fmt::print("{:<28}", program.name);
    for (const Mode mode : {Mode::kHistory, Mode::kDeclared, Mode::kHints})
      run(options, program, mode);
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace ff

int main() try { ff::compare(); } catch (const std::exception& error) {
  fmt::print(stderr, "declared_index: {}\n", error.what());
  return 1;
}
