#include "client/row_call.h"

#include "client/refusals.h"

namespace ff {

void RowCall::name_parts(std::span<const RowPart> parts, const RegionHandle* const* handles) {
  parts_ = parts;
  handles_ = handles;
  // If this agent has refused a region, its id may be another's by now.
  for (std::uint32_t part = 0; part < parts.size(); ++part) {
    if (handles[part]->refusal != FF_OK) fail_with({FF_NOT_FOUND, part});
  }
}

void RowCall::start(std::span<const RowPart> parts, const RegionHandle* const* handles,
                    bool is_awaited) {
  name_parts(parts, handles);
  reading_.start(site_.request_buffer(), parts, is_awaited);
}

void RowCall::restart() { start(parts_, handles_, reading_.is_awaited()); }

std::optional<ReadSite::Pause> RowCall::step(ReadingDriver& driver, RowSink& sink) {
  auto pause = site_.step([&] {
    const Nanos due = reading_.advance(driver, sink);
    return reading_.is_done() ? 0 : due;
  });
  if (reading_.failure().status != FF_OK) fail_with(reading_.failure());
  return pause;
}

std::optional<ReadSite::Pause> RowCall::advance(ReadingDriver& driver, RowSink& sink) {
  while (!reading_.is_done()) {
    if (auto pause = step(driver, sink)) return pause;
  }
  return std::nullopt;
}

bool RowCall::may_wait(ReadPatience& patience) {
  using enum ReadPatience::Verdict;
  const ReadPatience::Verdict verdict = patience.judge(site_, reading_.arrived_bytes());
  // Other tenants' demand may keep a prefetch waiting for any time, which is no reason to fail.
  if (verdict == kTimedOut && !reading_.is_awaited()) {
    reading_.promote();
    patience = ReadPatience();
    return false;
  }
  if (verdict == kTimedOut) fail_with(reading_.lacking(FF_TIMEOUT));
  if (verdict == kNoAgent) fail_with(reading_.lacking(FF_UNAVAILABLE));
  if (verdict == kMoved) restart();
  return verdict == kWait;
}

void RowCall::fail_with(const ReadFailure& failure) {
  const RegionHandle& region = *handles_[failure.tag];
  const bool names_block = failure.status == FF_DATA_LOST || failure.status == FF_CORRUPT;
  fail_operation({.region = region,
                  .block = names_block ? std::optional(failure.block) : std::nullopt,
                  .lacks_permit = !site_.request_buffer().agent().has_permit(site_.now())},
                 failure.status);
}

}  // namespace ff
