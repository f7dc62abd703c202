#include "bench/row_flooder.h"

#include "bench/loader.h"
#include "bench/row_replay.h"
#include "client/c_api.h"
#include "client/row_reads.h"
#include "workload/content.h"

namespace ff {

RowFlooder::RowFlooder(const ReaderSpec& spec, const RegionSpec& table, double accuracy)
    : key_region_(spec.region + 1),
      row_bytes_(table.row_bytes),
      job_({.directory = spec.directory.c_str(),
            .node = spec.node,
            .credential = spec.credential.c_str(),
            .name = spec.name.c_str(),
            .cache_blocks = spec.cache_blocks,
            .prefetch = FF_PREFETCH_OFF}),
      table_(job_.open(loaded_region_name(spec.region, spec.owner))),
      flood_(table, spec.cache_blocks, accuracy) {}

// ff_peek knows only whole blocks, which the library fetches where they pay.
bool RowFlooder::is_cached(std::uint32_t row) const {
  const AgentView& agent = job_.get()->client.cursor().rows().agent();
  bool has_all = true;
  for_each_piece(covering(row * row_bytes_, row_bytes_), [&](Piece piece) {
    has_all = has_all && (agent.peek(table_.get()->handle->info(), piece).is_found() ||
                          ff_peek(table_.get(), piece.block, nullptr) == FF_OK);
  });
  return has_all;
}

void RowFlooder::step(Nanos now) {
  flood_.step(
      now, [this](std::uint32_t row) { return is_cached(row); }, reads_, hints_);
  bytes_.resize(reads_.size() * row_bytes_);
  const bool has_read = ff_gather(table_.get(), offsets_of(reads_, row_bytes_).data(),
                                  reads_.size(), row_bytes_, bytes_.data()) == FF_OK;
  for (std::size_t i = 0; has_read && i < reads_.size(); ++i) {
    const Bytes row = std::span(bytes_).subspan(i * row_bytes_, row_bytes_);
    if (version_of(row, {key_region_, reads_[i]}) != 0) ++wrong_reads_;
  }
  if (!hints_.empty()) table_.hint(offsets_of(hints_, row_bytes_), row_bytes_);
}

}  // namespace ff
