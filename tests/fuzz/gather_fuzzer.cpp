// Whatever pieces a tenant writes, their answer is as long as was admitted and has only bytes of
// the regions that the agent named, and the store does not grow.
#include <fuzzer/FuzzedDataProvider.h>

#include "server/lone_server.h"

namespace ff {
namespace {

constexpr RegionId kRegions = 3;
constexpr std::uint32_t kBlocks = 100;

void require(bool holds) {
  if (!holds) std::abort();
}

// Mostly `sound`, or nothing would get past the first check.
template <typename T>
T mostly(FuzzedDataProvider& script, std::size_t sound) {
  return script.ConsumeIntegral<std::uint8_t>() == 255 ? script.ConsumeIntegral<T>()
                                                       : static_cast<T>(sound);
}

RoutedPiece draw_piece(FuzzedDataProvider& script) {
  const auto block = script.ConsumeIntegralInRange<std::uint32_t>(0, kBlocks - 1);
  const bool is_whole = script.ConsumeBool();
  const auto offset = is_whole ? 0 : script.ConsumeIntegralInRange<std::size_t>(0, kBlockBytes - 1);
  const auto length =
      is_whole ? kBlockBytes : script.ConsumeIntegralInRange<std::size_t>(1, kBlockBytes - offset);
  return {mostly<std::uint32_t>(script, block), mostly<std::uint16_t>(script, offset),
          mostly<std::uint16_t>(script, length), mostly<ShardId>(script, shard_of(block))};
}

Gather draw_gather(FuzzedDataProvider& script, std::uint64_t session,
                   std::vector<RoutedPiece>& pieces) {
  Gather gather{.session = mostly<std::uint64_t>(script, session),
                .epoch = mostly<Epoch>(script, 1),
                .map_epoch = mostly<Epoch>(script, 1),
                .patience_us = mostly<std::uint16_t>(script, 1000),
                .urgency = static_cast<Urgency>(script.ConsumeIntegralInRange(0, 2)),
                .checks = script.ConsumeBool()};
  for (int parts = script.ConsumeIntegralInRange(1, 3); parts > 0; --parts) {
    const auto count = script.ConsumeIntegralInRange<std::size_t>(0, 24);
    for (std::size_t at = 0; at < count; ++at) {
      gather.answer_bytes += pieces.emplace_back(draw_piece(script)).length;
    }
    gather.parts.push_back({script.ConsumeIntegralInRange<RegionId>(1, kRegions + 1),
                            script.ConsumeIntegralInRange<Epoch>(0, 1), kBlocks,
                            mostly<std::uint32_t>(script, count)});
  }
  gather.answer_bytes = mostly<std::uint32_t>(script, gather.answer_bytes);
  gather.pieces = as_payload(pieces);
  return gather;
}

// Each region's bytes are its id. Past its end they are something else.
void check(const Answer& answer) {
  require(answer.is_complete() && answer.are_sums_right);
  std::size_t offset = 0;
  for (std::size_t at = 0; at < answer.pieces.size(); offset += answer.pieces[at++].length) {
    if (!answer.has(at)) continue;
    const RoutedPiece piece = answer.pieces[at];
    const Bytes bytes = Bytes(answer.bytes).subspan(offset, piece.length);
    require(piece.block < kBlocks &&
            std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
    require(bytes[0] == std::byte{0} || bytes[0] == static_cast<std::byte>(answer.regions[at]));
  }
}

void run(FuzzedDataProvider script) {
  LoneServer lone;
  for (RegionId region = 1; region <= kRegions; ++region) {
    for (const std::uint32_t block : {0, 1, 2, 31, 32, 99}) lone.write({region, block}, region);
    lone.write({region, kBlocks}, 0xff);
  }
  const std::size_t bookkeeping = lone.server.store().bookkeeping_bytes();
  while (script.remaining_bytes() != 0) {
    std::vector<RoutedPiece> pieces;
    const Answer& answer = lone.ask(draw_gather(script, lone.session, pieces));
    if (script.ConsumeBool()) {
      lone.tell(LoneServer::kReadLink,
                Expedite{0, script.ConsumeBool(), mostly<std::uint32_t>(script, 1),
                         mostly<std::uint32_t>(script, 4)});
    }
    lone.run_for();
    check(answer);
  }
  require(lone.server.store().bookkeeping_bytes() == bookkeeping);
}

}  // namespace
}  // namespace ff

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ff::run({data, size});
  return 0;
}
