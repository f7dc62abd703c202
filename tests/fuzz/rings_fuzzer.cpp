// Whatever a program writes to its rings, and whenever, the agent stays within them and within its
// limits. The input is a script of scribbles and of the agent's own steps.
#include <fuzzer/FuzzedDataProvider.h>

#include "agent_daemon/ring_reader.h"
#include "base/pack.h"
#include "protocol/job_control.h"

namespace ff {
namespace {

constexpr Nanos kNow = kSecond;
constexpr std::size_t kEventLimit = 8;

void require(bool condition) {
  if (!condition) std::abort();
}

// Where the agent is about to look, or else nearly every scribble would go unread.
void scribble(ChannelTable& channels, FuzzedDataProvider& script) {
  JobRings& rings = channels.rings();
  const auto put = [&](auto& target) { script.ConsumeData(&target, sizeof target); };
  const auto number = script.PickValueInArray({0U, 1U, kWatchedChannels, kMaxChannels - 1});
  Channel& channel = channels[number];
  const auto index = script.ConsumeIntegral<std::uint8_t>();
  switch (script.ConsumeIntegralInRange(0, 6)) {
    case 0:
      return put(rings.channels_used);
    case 1:
      return put(channel.requests[index % kTickets]);
    case 2:
      return put(channel.events[index]);
    case 3:
      rings.events.add(number);
      return rings.requests.add(number);
    case 4:
      return put(rings.owners[number]);
    case 5:
      return put(channel.events_taken);
    default:
      return put(channel.tickets[index % kTickets]);
  }
}

std::size_t count_runs(std::span<const Access> accesses) {
  std::size_t runs = accesses.size();
  for (std::size_t at = 1; at < accesses.size(); ++at) {
    BlockKey next = accesses[at - 1].key;
    ++next.block;
    if (accesses[at].key == next || accesses[at].key.bits() == accesses[at - 1].key.bits() + 1)
      --runs;
  }
  return runs;
}

void serve(RingReader& reader, const ChannelTable& channels) {
  const bool had_request = reader.has_request();
  const auto request = reader.take_request();
  require(request.has_value() == had_request);
  if (request) {
    require(request->token < kMaxChannels * kTickets && request->data.size() == kBlockBytes);
    // Its data must be its own ticket's block, as the program sees that.
    auto& block = channels[request->token / kTickets].blocks[request->token % kTickets];
    std::ranges::fill(block, ~request->data[0]);
    require(std::ranges::equal(request->data, block));
    reader.complete(request->token, FF_OK, std::array<std::byte, kBlockBytes>{});
  }
  RingEvents events;
  if (!reader.take_events(kEventLimit, kNow, events)) return;
  // A run's first access counts twice, and each further one a quarter. The last is taken whole.
  const std::size_t runs = count_runs(events.accesses);
  const std::size_t others = events.hints.size() + events.passed.size() + events.withdrawn.size();
  require(2 * runs + others <= kEventLimit + 1);
  require(events.accesses.size() + 7 * runs + 4 * others < 4 * kEventLimit + 7 + kExtentBlocks);
  for (const Access& access : events.accesses) require(access.time >= 0 && access.time < 2 * kNow);
  reader.release_events();
}

template <typename Call>
void parse(std::string_view packet) {
  try {
    unpack<Call>(packet);
  } catch (const Error& error) {
    require(error.status() == FF_INVALID);
  }
}

}  // namespace
}  // namespace ff

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view packet(reinterpret_cast<const char*>(data), size);
  ff::parse<ff::AttachCall>(packet);
  ff::parse<ff::JobCall>(packet);

  const ff::FileDescriptor file = ff::ChannelTable::make_file();
  ff::ChannelTable channels(file.get());
  channels.cover(ff::kMaxChannels);
  ff::RingReader reader(file.get());
  for (FuzzedDataProvider script(data, size); script.remaining_bytes() > 0;) {
    ff::scribble(channels, script);
    if (script.ConsumeBool()) ff::serve(reader, channels);
  }
  reader.vacate(1);
  return 0;
}
