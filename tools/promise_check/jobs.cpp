#include "jobs.h"

namespace promise {
namespace {

constexpr std::uint64_t kColumns = 4;
constexpr std::uint64_t kGroupBlocks = 16;  // Of one column.
constexpr std::uint64_t kStepEdgeBlocks = 8;
constexpr std::uint64_t kRanksPerEdgeBlock = 3;
constexpr std::chrono::microseconds kBlockThink(2000);
constexpr std::size_t kBatchRows = 32;
constexpr std::size_t kVertexBytes = 128;
constexpr std::size_t kEmbeddingBytes = 256;

}  // namespace

const std::map<std::string, JobWorker::Step>& JobWorker::steps() {
  static const std::map<std::string, Step> kSteps{{"columns", &JobWorker::scan_columns},
                                                  {"rank", &JobWorker::rank_vertices},
                                                  {"sample", &JobWorker::sample_neighbours},
                                                  {"lookups", &JobWorker::look_up},
                                                  {"hinted", &JobWorker::look_up_with_hints}};
  return kSteps;
}

// One row group of a table whose columns lie one after another. It reads two of them in step.
void JobWorker::scan_columns() {
  const std::uint64_t column_blocks = session_.sealed.blocks / kColumns;
  std::vector<std::uint64_t> blocks;
  for (std::uint64_t i = 0; i < kGroupBlocks; ++i) {
    const std::uint64_t block = position_++ % column_blocks;
    blocks.insert(blocks.end(), {block, 2 * column_blocks + block});
  }
  blocks_.compute_on(blocks, kBlockThink);
}

// As PageRank does: the edges in order, and the ranks of the vertices that they name. Those are
// skewed, and the same on every pass.
void JobWorker::rank_vertices() {
  const std::uint64_t half = session_.sealed.blocks / 2;
  std::vector<std::uint64_t> blocks;
  for (std::uint64_t i = 0; i < kStepEdgeBlocks; ++i) {
    blocks.push_back(position_++ % half);
    dice_.seed(blocks.back());
    for (std::uint64_t j = 0; j < kRanksPerEdgeBlock; ++j) {
      blocks.push_back(half + dice_.skewed(half));
    }
  }
  blocks_.compute_on(blocks, kBlockThink);
}

Ranges JobWorker::draw_rows(std::size_t row_bytes) {
  const std::uint64_t rows = session_.sealed.blocks * FF_BLOCK_SIZE / row_bytes;
  std::vector<std::uint64_t> offsets(kBatchRows);
  for (std::uint64_t& offset : offsets) offset = dice_.skewed(rows) * row_bytes;
  return {offsets, row_bytes};
}

// Each batch follows from the last, so none can be hinted.
void JobWorker::sample_neighbours() { rows_.read_sealed(draw_rows(kVertexBytes)); }

void JobWorker::look_up() {
  if (next_batch_.offsets.empty()) next_batch_ = draw_rows(kEmbeddingBytes);
  rows_.read_sealed(std::exchange(next_batch_, draw_rows(kEmbeddingBytes)));
}

void JobWorker::look_up_with_hints() {
  look_up();
  ff_hint_ranges(session_.sealed.handle, next_batch_.offsets.data(), kBatchRows, kEmbeddingBytes);
}

}  // namespace promise
