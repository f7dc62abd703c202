// Whatever a program writes to its request buffers, and wherever it stops, the I/O workers ask only
// for what its job may read, write only to that job's rooms, and go on serving a neighbour. The
// input is a script of sound requests, garbage over any part of the shared memory, and the server's
// answers.
#include <fuzzer/FuzzedDataProvider.h>

#include "agent/io_worker_rig.h"
#include "fuzz/require.h"

namespace ff {
namespace {

constexpr TenantId kHostile = 1;
constexpr TenantId kNeighbour = 2;
constexpr RegionId kForeign = 3;  // Only the neighbour has it open.
constexpr std::uint8_t kSecret = 7;
constexpr std::uint32_t kRequestBuffers = 2;
constexpr std::uint32_t kRequests = 32;

class Script : IoWorkerRig {
 public:
  explicit Script(FuzzedDataProvider& input) : input_(input) {
    io_workers.tell_all(notice::Entitled{2, kForeign, {FF_OK, 1, kBlocks}});
    job_.request_buffers.take(1);
  }

  void step() {
    const std::uint32_t request_buffer = below(kRequestBuffers);
    const std::uint32_t request = below(kRequests);
    switch (below(12)) {
      case 0:
      case 1:
      case 2:
        write(job_, request, 1 + below(kForeign), Urgency(below(3)), 1U << below(13),
              request_buffer);
        return job_.request_buffers.post(request_buffer, request);
      case 3:
      case 4:
        return scribble(job_.request_buffers[request_buffer], request);
      case 5:
        return job_.request_buffers.hand_to(below(3), request_buffer, request);
      case 6:
        if (!job_.request_buffers.promote(request_buffer, request))
          job_.request_buffers.cancel(request_buffer, below(kRequests));
        return;
      case 7:
        return disturb();
      case 8:
        return sent.empty() ? void() : serve(take_sent());
      default:
        return run(Nanos{1} << below(30));
    }
  }

  void finish() {
    io_workers.tell_all(notice::Session{0, kSession});
    has_room = true;
    for (const Urgency urgency : {Urgency::kSingle, Urgency::kBatch, Urgency::kPrefetch}) {
      const Request& request = post(neighbour_, 0, kForeign, urgency);
      for (int left = 1000; !request.has_ended(); run(kMillisecond)) {
        require(--left > 0);
        while (!sent.empty()) serve(take_sent());
      }
      std::byte& first = neighbour_.request_buffers[0].room[request.head.answer_at];
      require(request.end.status == FF_OK && std::exchange(first, {}) == std::byte{kSecret});
    }
    io_workers.tell_all(notice::Detached{1});
    run(kSecond);
  }

 private:
  std::uint32_t below(std::size_t end) {
    return input_.ConsumeIntegralInRange<std::uint32_t>(0, end - 1);
  }

  void scribble(RequestBuffer& request_buffer, std::uint32_t request) {
    const auto bytes_of = [](auto& part) -> std::span<std::byte> {
      return std::as_writable_bytes(std::span(&part, 1));
    };
    RequestBufferIndex& index = job_.request_buffers.index();
    const std::array places{bytes_of(request_buffer.requests[request]),
                            bytes_of(request_buffer.requests[request].head),
                            bytes_of(request_buffer.submissions[below(3)].requests),
                            bytes_of(request_buffer.endings),
                            bytes_of(request_buffer.posts),
                            bytes_of(request_buffer.room).first(kRequests * sizeof(RequestPart)),
                            bytes_of(index.request_buffers_used),
                            bytes_of(index.counts),
                            bytes_of(index.mailboxes[below(3)])};
    std::span<std::byte> place = places[below(places.size())];
    place = place.subspan(below(place.size()));
    input_.ConsumeData(place.data(), std::min<std::size_t>(1 + below(4), place.size()));
  }

  void disturb() {
    switch (below(4)) {
      case 0:
        return io_workers.tell_all(notice::Session{0, below(2) * kSession});
      case 1:
        return io_workers.tell_all(notice::Entitled{
            1, kWritable, {input_.PickValueInArray({FF_OK, FF_DENIED, FF_NOT_FOUND}), 0, kBlocks}});
      case 2:
        return job_.abandon_all_of(1);
      default:
        has_room = !has_room;
    }
  }

  // A server that is sent garbage may answer with anything.
  void serve(const Sent& message) {
    const Gather& gather = message.gather;
    if (gather.tenant == kNeighbour) return answer(message, message.whole(), kSecret);
    require(gather.tenant == kHostile && gather.answer_bytes <= most_answer_bytes(gather.urgency));
    std::uint64_t pieces = 0;
    for (const GatherPart& part : gather.parts) {
      require(part.region == (part.sealed_epoch == 0 ? kWritable : kSealed) &&
              part.blocks == kBlocks);
      pieces += part.pieces;
    }
    require(pieces == message.pieces && pieces != 0 && pieces <= kMostGatherPieces);
    AnswerRange range = message.whole();
    if (below(8) == 7) input_.ConsumeData(&range, sizeof range);
    if (below(4) == 3 || range.bytes > gather.answer_bytes) {
      return deliver(message, Gap{gather.id, range, below(3), Reason(below(10))});
    }
    answer(message, range, 1);
  }

  FuzzedDataProvider& input_;
  JobRequestBuffers& job_ = attach(kHostile);
  JobRequestBuffers& neighbour_ = attach(kNeighbour);
};

}  // namespace
}  // namespace ff

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  ff::Script script(input);
  while (input.remaining_bytes() > 0) script.step();
  script.finish();
  return 0;
}
