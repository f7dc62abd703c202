#include "workload/content.h"

#include <array>
#include <cstring>

// Word 0 is the version. Word i is seed + i * kStep, where the seed is a hash of key and version.

namespace ff {
namespace {

using Word = std::uint64_t;
using Lanes = Word __attribute__((vector_size(32)));
constexpr std::size_t kLanes = sizeof(Lanes) / sizeof(Word);
constexpr Word kStep = 0x9e3779b97f4a7c15;

Word seed_of(BlockKey key, Word version) { return mix(mix(key.bits()) + version); }

Word load_word(Bytes block, std::size_t index) {
  Word word = 0;
  std::memcpy(&word, block.data() + index * sizeof(Word), sizeof(Word));
  return word;
}

// Every read of a benchmark comes through here, and its time is added to every policy's.
[[gnu::always_inline]] inline bool follows(Bytes block, Word seed) {
  const std::size_t words = block.size() / sizeof(Word);
  Lanes expected = {seed + kStep, seed + 2 * kStep, seed + 3 * kStep, seed + 4 * kStep};
  Lanes wrong = {};
  std::size_t i = 1;
  for (; i + kLanes <= words; i += kLanes, expected += kLanes * kStep) {
    Lanes actual;
    std::memcpy(&actual, block.data() + i * sizeof(Word), sizeof(Lanes));
    wrong |= actual ^ expected;
  }
  Word any_wrong = wrong[0] | wrong[1] | wrong[2] | wrong[3];
  for (; i < words; ++i) any_wrong |= load_word(block, i) ^ (seed + i * kStep);
  return any_wrong == 0;
}

#ifdef __x86_64__
[[gnu::target("avx2")]] bool follows_avx2(Bytes block, Word seed) { return follows(block, seed); }

bool follows_fastest(Bytes block, Word seed) {
  return __builtin_cpu_supports("avx2") ? follows_avx2(block, seed) : follows(block, seed);
}
#else
bool follows_fastest(Bytes block, Word seed) { return follows(block, seed); }
#endif

}  // namespace

void fill_block(std::span<std::byte> block, BlockKey key, std::uint64_t version) {
  Word word = seed_of(key, version);
  for (std::size_t at = 0; at < block.size(); at += sizeof(Word), word += kStep) {
    std::memcpy(block.data() + at, &word, sizeof(Word));
  }
  std::memcpy(block.data(), &version, sizeof(Word));
}

void fill_loaded(std::span<std::byte> block, BlockKey key, std::size_t row_bytes) {
  if (row_bytes == 0) return fill_block(block, key, 0);
  std::array<std::byte, kBlockBytes> row;
  for (std::uint64_t at = std::uint64_t{key.block} * kBlockBytes; !block.empty();) {
    const std::size_t skip = at % row_bytes;
    const std::size_t size = std::min(row_bytes - skip, block.size());
    fill_block(std::span(row).first(row_bytes),
               {key.region, static_cast<std::uint32_t>(at / row_bytes)}, 0);
    std::memcpy(block.data(), &row[skip], size);
    block = block.subspan(size);
    at += size;
  }
}

std::optional<std::uint64_t> version_of(Bytes block, BlockKey key) {
  const Word version = load_word(block, 0);
  if (!follows_fastest(block, seed_of(key, version))) return std::nullopt;
  return version;
}

}  // namespace ff
