#include "predict/columns.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "predict/hashed_table.h"

namespace ff {
namespace {

constexpr std::size_t kMostVisits = 64;
constexpr std::size_t kCacheBlocksPerVisit = 64;
// The latest visits are unfinished, one for each of an engine's threads. The median of twice as
// many is whole, and still follows a new query after a few files.
constexpr std::size_t kMostExamples = 16;
constexpr std::size_t kLeastExamples = 3;
// The stride source is quick enough for fewer.
constexpr std::int64_t kLeastBlocks = 16;

}  // namespace

Columns::Columns(std::size_t cache_blocks)
    : most_blocks_(std::min<std::size_t>(cache_blocks / kCacheBlocksPerVisit, 1024)),
      visits_(std::bit_floor(std::clamp<std::size_t>(most_blocks_ / 4, 1, kMostVisits))) {}

void Columns::Visit::add(std::int64_t block) {
  Run* continued = nullptr;
  for (Run& run : std::span(places).first(count)) {
    if (block >= run.begin && block < run.end) return;
    if (block == run.end) continued = &run;
  }
  if (continued != nullptr) {
    ++continued->end;
  } else if (count < places.size()) {
    places[count++] = {block, block + 1};
  }
}

std::int64_t Columns::Visit::blocks_shared_with(const Visit& other) const {
  std::int64_t blocks = 0;
  for (const Run& one : runs()) {
    for (const Run& two : other.runs()) {
      blocks +=
          std::max<std::int64_t>(std::min(one.end, two.end) - std::max(one.begin, two.begin), 0);
    }
  }
  return blocks;
}

// Each of a job's processes has its own high bits.
Columns::Visit& Columns::visit_of(std::uint32_t stream) {
  return visits_[(stream + hash_of(stream >> 16)) & (visits_.size() - 1)];
}

bool Columns::note(const Access& access) {
  Visit& visit = visit_of(access.stream);
  const bool is_new = visit.count == 0 || visit.stream != access.stream;
  if (is_new) {
    // An engine that begins with the footer then asks for all its columns at once, or for none.
    const bool is_at_footer = access.region_blocks - access.key.block <= kExtentBlocks;
    visit = {access.stream, access.key, is_at_footer ? 0 : ++last_number_};
  }
  if (visit.first.region == access.key.region) {
    visit.add(std::int64_t{access.key.block} - visit.first.block);
  }
  return is_new && visit.number != 0;
}

void Columns::observe(const Access& access, float price, std::vector<BlockKey>& proposals) {
  if (!note(access)) return;
  const Visit& visit = visit_of(access.stream);
  absl::InlinedVector<const Visit*, kMostVisits> examples;
  for (const Visit& each : visits_) {
    if (each.number != 0 && &each != &visit) examples.push_back(&each);
  }
  if (examples.size() < kLeastExamples) return;
  std::ranges::sort(examples, std::greater(), &Visit::number);
  examples.resize(std::min(examples.size(), kMostExamples));
  const auto blocks_of = [](const Visit* each) { return each->blocks_shared_with(*each); };
  std::ranges::stable_sort(examples, {}, blocks_of);

  // The guess is the median visit. Its chance is the part of it that the larger ones read too.
  const auto larger = std::span(examples).subspan(examples.size() / 2 + 1);
  const Visit* model = examples[examples.size() / 2];
  std::int64_t right = 0;
  for (const Visit* each : larger) right += model->blocks_shared_with(*each);
  const std::int64_t wrong = std::ssize(larger) * blocks_of(model) - right;
  if (blocks_of(model) < kLeastBlocks ||
      static_cast<float>(right) <= static_cast<float>(wrong) * price)
    return;

  const std::size_t most = proposals.size() + most_blocks_;
  for (const Run& run : model->runs()) {
    const std::int64_t end =
        std::min<std::int64_t>(access.key.block + run.end, access.region_blocks);
    for (auto block = std::max<std::int64_t>(access.key.block + run.begin, 0);
         block < end && proposals.size() < most; ++block) {
      if (block != access.key.block)
        proposals.push_back({access.key.region, static_cast<std::uint32_t>(block)});
    }
  }
}

}  // namespace ff
