// What one process can see of one start of its agent.
#pragma once

#include <absl/functional/function_ref.h>

#include "cache/cache_reader.h"
#include "cache/row_reader.h"
#include "protocol/region.h"
#include "protocol/request_buffers.h"

namespace ff {

struct AgentView {
  const RequestBuffers* request_buffers = nullptr;
  const LeaseTable* leases = nullptr;
  const RowCache* rows = nullptr;
  const CacheReader* blocks = nullptr;
  MemberId member = 0;

  // See RequestBuffers::take.
  [[nodiscard]] virtual std::uint32_t take_request_buffer(std::uint32_t usual) const = 0;
  // Gives the pages of a request buffer's room back to the system.
  virtual void discard(std::span<std::byte> room) const = 0;
  // Calls `write`, unless the cache has gone with its agent.
  virtual void write_cache(absl::FunctionRef<void()> write) const = 0;
  // Whether it has stopped, or has sent this process away. It may make a system call.
  [[nodiscard]] virtual bool has_hung_up() const = 0;
  // See RowWriter::take_request.
  virtual void ask_for_pages() const = 0;

  // Only the simulator has blocks that are shorter than kBlockBytes.
  [[nodiscard]] std::size_t block_bytes() const { return rows->layout.page_bytes(); }
  [[nodiscard]] std::size_t cache_bytes() const { return rows->layout.capacity() * kBlockBytes; }
  [[nodiscard]] Piece whole_block(std::uint32_t block) const {
    return {block, 0, static_cast<std::uint16_t>(block_bytes())};
  }
  // Whether the cache may be read.
  [[nodiscard]] bool has_permit(Nanos now) const { return leases->has_permit(now); }
  // What a read would probably find. It changes nothing.
  [[nodiscard]] RowPlace peek(RegionId region, bool is_leased, Piece piece) const {
    RowPlace place;
    RowLookup(*rows, region, is_leased).find({&piece, 1}, &place, RowLookup::Purpose::kPeek);
    return place;
  }
  [[nodiscard]] RowPlace peek(const RegionInfo& region, Piece piece) const {
    return peek(region.id, region.sealed_epoch == 0, piece);
  }
  // Whether the whole block is cached, or on its way.
  [[nodiscard]] bool has_block(BlockKey key) const {
    return !blocks->is_empty() &&
           (blocks->intake().is_marked(key) || blocks->find(key) != kNoEntry);
  }

 protected:
  ~AgentView() = default;
};

}  // namespace ff
